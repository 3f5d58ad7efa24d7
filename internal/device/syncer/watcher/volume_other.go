//go:build !linux

package watcher

// isOnSharedVolume detects nothing on this platform, where such volumes need --poll.
func isOnSharedVolume(string) bool { return false }
