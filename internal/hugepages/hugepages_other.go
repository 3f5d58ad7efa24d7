//go:build !linux

package hugepages

// EnableForHeap does nothing on this platform.
func EnableForHeap() error { return nil }
