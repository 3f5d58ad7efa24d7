package transfer

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// ReadCache is the part of *readcache.Cache that keeps a download from fetching what was read through a stub. It makes no request.
type ReadCache interface {
	FindCachedBlockList(namespace api.NamespaceID, file api.FileInfo) (list block.List, isFound bool)
	ReadCachedBlock(namespace api.NamespaceID, fileID api.FileID, ref block.Ref, buffer []byte) bool
	EvictFile(namespace api.NamespaceID, fileID api.FileID)
}

// EvictPurgedFiles deletes what was read of fileIDs through their stubs.
func (m *Manager) EvictPurgedFiles(fileIDs ...api.FileID) {
	if m.ReadCache != nil {
		for _, fileID := range fileIDs {
			m.ReadCache.EvictFile(m.Namespace, fileID)
		}
	}
}
