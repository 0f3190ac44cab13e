package store

// GetChecksumRevisions returns the store's revision, and the last ones that have a checksum in memory and in the file.
func (s *Store) GetChecksumRevisions() (current, recorded, saved int64, err error) {
	etcd := s.node.etcd.Load()
	checksums := etcd.recorder.getChecksums()
	savedChecksums, err := readChecksums(etcd.replicaPath)
	if len(savedChecksums) > 0 {
		saved = savedChecksums[len(savedChecksums)-1].Revision
	}
	return etcd.server.KV().Rev(), checksums[len(checksums)-1].Revision, saved, err
}
