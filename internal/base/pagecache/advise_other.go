//go:build !linux

package pagecache

func adviseEviction(uintptr, int64, int64) {}
