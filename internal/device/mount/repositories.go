package mount

import (
	"io"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/gitindex"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

// The callers of the functions in this file do not hold the mutex.

func newIndexVersion(file *content.File) gitindex.Version {
	return gitindex.Version{Size: file.GetSummary().Size, Read: func() ([]byte, bool, error) {
		snapshot := file.TakeSnapshot()
		defer snapshot.Release()
		data, err := io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.Size))
		return data, true, err
	}}
}

// isCacheRefresh is gitindex.IsRefresh for the file changed, which replaces base. An absent base is zero.
func (f *Filesystem) isCacheRefresh(id api.NamespaceID, name string, base listings.Entry, changed *content.File) (bool, error) {
	if changed == nil {
		return false, nil
	}
	return gitindex.IsRefresh(name, newIndexVersion(f.store.NewFile(content.NewSource(id, base))), newIndexVersion(changed))
}

// isRemoteCacheRefresh reports whether the cache fileID is a refresh, as of seq, of what it was at baseSeq.
func (f *Filesystem) isRemoteCacheRefresh(id api.NamespaceID, fileID api.FileID, baseSeq, seq api.Seq) (bool, error) {
	var files [2]api.FileInfo
	for index, seq := range [...]api.Seq{baseSeq, seq} {
		var err error
		if files[index], err = f.statEntry(id, client.Query{FileID: fileID, Seq: max(seq, 1)}); err != nil {
			return false, err
		}
	}
	changed := listings.NewEntry(files[1])
	if changed.Kind != api.KindFile {
		return false, nil
	}
	return f.isCacheRefresh(id, changed.Name, listings.NewEntry(files[0]), f.store.NewFile(content.NewSource(id, changed)))
}

// dropCacheChanges resolves the conflict of g, which has changed only caches, unless it was modified after the operation number.
func (ns *namespace) dropCacheChanges(g *group, number uint64) error {
	f := ns.filesystem
	for _, c := range g.members {
		var changed *content.File
		f.mutex.Lock()
		id, name, base := ns.Info.ID, c.Name, c.Remote
		if c.node != nil {
			changed = c.node.file
		}
		f.mutex.Unlock()
		if isRefresh, err := f.isCacheRefresh(id, name, base, changed); err != nil {
			return err
		} else if !isRefresh {
			return ns.splitGroup(g, number)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, c := range g.members {
		if !c.isDropped && c.lastNumber <= number {
			c.drop()
		}
	}
	return nil
}
