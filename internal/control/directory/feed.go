package directory

import (
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
)

// DescribeForFeed returns what a committed change means to gateways and hosts, and false if nothing.
func (change Change) DescribeForFeed() (feed.Change, bool) {
	if node := change.Current.Record.GetNode(); node != nil && proto.Equal(node.Signed, change.Previous.Record.GetNode().GetSigned()) {
		return feed.Change{}, false
	}
	if change.Current.Record != nil {
		record := newFeedRecord(change.Current)
		return feed.Change{Key: change.Key, Record: record, Revision: change.Current.Revision}, record != nil
	}
	deletion := feed.Change{Key: change.Key, Deleted: true}
	switch body := change.Previous.Record.GetBody().(type) {
	case *ovgatev1.Record_Tenant:
		deletion.Record = &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Tenant{Tenant: &ovgatev1.TenantRecord{Name: body.Tenant.Name, Deleted: true}}}
	case *ovgatev1.Record_Overlay:
		deletion.Record = feed.NewOverlayDeletion(body.Overlay.Vni)
	case *ovgatev1.Record_ReleasedPort:
		deletion.Record = &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_QuarantineEnd{QuarantineEnd: body.ReleasedPort.Port}}
	case *ovgatev1.Record_Node:
		if registration := body.Node.Registration; registration.Role == ovgatev1.Role_ROLE_HOST {
			deletion.Record = feed.NewHostRemoval(registration.Name)
		}
	}
	return deletion, true
}

func newFeedRecord(entry Entry) *ovgatev1.FeedRecord {
	switch body := entry.Record.Body.(type) {
	case *ovgatev1.Record_Tenant:
		tenant := &ovgatev1.TenantRecord{
			Name: body.Tenant.Name, Id: getTenantID(body.Tenant), MaxSessions: body.Tenant.MaxSessions, MaxMbit: body.Tenant.MaxMbit, Suspended: body.Tenant.Suspended,
			CreatedUnixUs: body.Tenant.CreatedUnixUs,
		}
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Tenant{Tenant: tenant}}
	case *ovgatev1.Record_Overlay:
		overlay := &ovgatev1.OverlayRecord{Vni: body.Overlay.Vni, Tenant: body.Overlay.Tenant, Cidr: body.Overlay.Cidr, Revision: entry.Revision, AdmissionHint: entry.Record.AdmissionHint}
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Overlay{Overlay: overlay}}
	case *ovgatev1.Record_Vm:
		if body.Vm.Location.State != ovgatev1.State_STATE_UNSPECIFIED {
			return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Location{Location: body.Vm.Location}}
		}
	case *ovgatev1.Record_TokenRevocation:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_TokenRevocation{TokenRevocation: body.TokenRevocation.Name}}
	case *ovgatev1.Record_SessionRevocation:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_SessionRevocation{SessionRevocation: body.SessionRevocation}}
	case *ovgatev1.Record_LastRevocationUnixUs:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_LastRevocationUnixUs{LastRevocationUnixUs: body.LastRevocationUnixUs}}
	case *ovgatev1.Record_Authorities:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Rotation{Rotation: body.Authorities}}
	case *ovgatev1.Record_Tombstone:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Location{Location: body.Tombstone}}
	case *ovgatev1.Record_Node:
		return newNodeRecord(body.Node.Registration, body.Node.Signed)
	case *ovgatev1.Record_Gateway:
		if body.Gateway.Verdict != nil {
			return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Verdict{Verdict: body.Gateway.Verdict}}
		}
		return newNodeRecord(body.Gateway.Registration, body.Gateway.Signed)
	case *ovgatev1.Record_Revocation:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Revocation{Revocation: body.Revocation}}
	case *ovgatev1.Record_ReleasedPort:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_ReleasedPort{ReleasedPort: body.ReleasedPort}}
	case *ovgatev1.Record_ExpiredPortUseUnixMs:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_ExpiredPortUseUnixMs{ExpiredPortUseUnixMs: body.ExpiredPortUseUnixMs}}
	case *ovgatev1.Record_Drain:
		return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Drain{Drain: entry.getDrain()}}
	}
	return nil
}

func newNodeRecord(registration *ovgatev1.Registration, signed *ovgatev1.Signed) *ovgatev1.FeedRecord {
	node := &ovgatev1.NodeRecord{Role: registration.Role, Name: registration.Name, Registration: signed}
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Node{Node: node}}
}
