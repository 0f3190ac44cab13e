package datapath

// AddConnections takes encoded connections from the VM's previous host, which may have missed a verdict.
func (attached *Attachment) AddConnections(encoded []byte) error {
	attached.mutex.Lock()
	previousCount, previousFenceCount := attached.connections.Len(), attached.connections.CountUnverifiedFences()
	err := attached.connections.AddUnverified(encoded)
	hasNewConnection := attached.connections.Len() > previousCount || attached.connections.CountUnverifiedFences() > previousFenceCount
	attached.mutex.Unlock()
	if err == nil && hasNewConnection {
		attached.plane.State.AddConnections(attached.vm.ID, encoded)
		attached.plane.HandleVerdict()
	}
	return err
}
