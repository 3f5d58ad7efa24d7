package memfs

// GetParentIdentity returns the identity of the directory of entryPath, or 0 if entryPath is absent. Only OnChange may call it.
func (v *Volume) GetParentIdentity(entryPath string) uint64 {
	if target, err := v.resolvePath(entryPath); err == nil && target.directory != nil && target.inode != nil {
		return target.directory.info.Identity
	}
	return 0
}
