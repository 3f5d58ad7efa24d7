//go:build !linux

package segment

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func getInode(fs.FileInfo) uint64 { return 0 }

func releasePreallocation(vfs.File, int64) {}

func setDirectIO(vfs.File, bool) error { return errors.ErrUnsupported }

func mapAlignedMemory(int) []byte { return nil }

func unmapAlignedMemory([]byte) {}

func readCachedAt(vfs.File, []byte, uint32) bool { return false }

func deallocateRange(vfs.File, int64, int64) error { return errors.ErrUnsupported }
