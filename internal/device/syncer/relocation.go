package syncer

import "github.com/gofrs/flock"

// findRelocation reports whether a symlink in Directory.GivenPath now leads to a moved or copied root that no
// process syncs. It then sets s.relocation, and sync continues there as it would after a restart.
func (s *supervisor) findRelocation() bool {
	givenPath := s.directory.GivenPath
	// A path without symlinks gets one only after its directory has gone missing.
	if s.config.IsOnce || givenPath == "" || givenPath == s.directory.Path && s.sessionError.Load() == nil {
		return false
	}
	path, err := ResolvePath(givenPath)
	if err != nil || path == s.directory.Path {
		return false
	}
	binding, err := ReadBinding(path)
	if err != nil || binding.Namespace != s.directory.Namespace || binding.RootID != s.directory.RootID {
		return false
	}
	lock := flock.New(getStatePath(path, processLockName))
	defer lock.Close()
	if isLocked, _ := lock.TryLock(); !isLocked {
		return false
	}
	s.logger.Info("the directory has another location", "path", path)
	s.relocation = &Directory{Path: path, GivenPath: givenPath, Binding: binding, CheckTarget: s.directory.CheckTarget, MustExist: s.directory.MustExist, Settings: s.directory.Settings}
	return true
}
