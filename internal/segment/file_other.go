//go:build !linux

package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func releasePreallocation(vfs.File, int64) {}

func setDirectIO(vfs.File, bool) error { return errors.ErrUnsupported }

func mapAlignedMemory(int) []byte { return nil }

func unmapAlignedMemory([]byte) {}

func readCachedAt(vfs.File, []byte, uint32) bool { return false }
