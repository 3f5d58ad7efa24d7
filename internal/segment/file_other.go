//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func evictPageCache(vfs.File) {}

func releasePreallocation(vfs.File, int64) {}
