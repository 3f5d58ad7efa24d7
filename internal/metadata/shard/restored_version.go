package shard

// GetHighestFormatVersion returns the highest format version in the state of this node's replicas, or 0 without any.
func (s *Service) GetHighestFormatVersion() (version uint32) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, local := range s.replicas {
		version = max(version, local.getFormatVersion())
	}
	return version
}
