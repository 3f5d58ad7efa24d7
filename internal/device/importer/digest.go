package importer

import (
	"context"
	"hash/maphash"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// digestTree summarizes the paths and metadata of the entries to import beneath directoryPath, in any order.
// A walk passes each directory once, so only equal digests before and after it show that it has missed nothing.
func (r *run) digestTree(ctx context.Context, seed maphash.Seed, directoryPath string) (digest uint64) {
	type record struct {
		path  string
		stamp uint64
	}
	entries, _ := r.Source.ReadDirectory(directoryPath) // The walk reports the error.
	for _, info := range entries {
		entryPath := localfs.JoinPath(directoryPath, info.Name)
		if ctx.Err() != nil || r.isIgnored(entryPath, info, false) {
			continue
		}
		if digest += maphash.Comparable(seed, record{entryPath, info.Fingerprint().Stamp}); info.Kind == localfs.KindDirectory {
			digest += r.digestTree(ctx, seed, entryPath)
		}
	}
	return digest
}
