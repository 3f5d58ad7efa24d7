//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func evictPageCache(vfs.File) {}

func openDirect(vfs.FS, string) vfs.File { return nil }
