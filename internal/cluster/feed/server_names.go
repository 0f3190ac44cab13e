package feed

import ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"

// NewNamedPublicationDeletion returns the record that deletes the publication with a TLS mode and the given DNS name.
func NewNamedPublicationDeletion(dnsName string) *ovgatev1.FeedRecord {
	record := &ovgatev1.PublicationRecord{Publication: &ovgatev1.Publication{DnsName: dnsName}, Deleted: true}
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_NamedPublication{NamedPublication: record}}
}

// GetNameSequence returns the Publication.NameSequence up to which the handler has every publication.
// Like OverlayRevision, it may decrease with a new snapshot.
func (subscription *Subscription) GetNameSequence() int64 { return subscription.nameSequence.Load() }

func (receiver *streamReceiver) applyNamedPublication(record *ovgatev1.PublicationRecord) {
	name := record.Publication.GetDnsName()
	if receiver.serverNames[name] = receiver.number; record.Deleted {
		delete(receiver.serverNames, name)
	}
	receiver.maxNameSequence = max(receiver.maxNameSequence, record.Publication.GetNameSequence())
	callHandler(receiver.handler.Publication, record)
}

func (receiver *streamReceiver) removeAbsentNames() {
	for name, number := range receiver.serverNames {
		if number != receiver.number {
			receiver.applyRecord(NewNamedPublicationDeletion(name))
		}
	}
}

// publishNameSequence needs a complete snapshot, which is not in the order of the sequence.
func (receiver *streamReceiver) publishNameSequence() {
	if receiver.nameSequence.Swap(receiver.maxNameSequence) != receiver.maxNameSequence && receiver.handler.NameSequenceChanged != nil {
		receiver.handler.NameSequenceChanged()
	}
}
