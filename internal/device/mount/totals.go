package mount

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/masschange"
)

// fileCount is the result of counting a namespace's files on the server, as they were before the recent deletions.
// The count stops once it is so large that the pending changes cannot be most of the namespace.
type fileCount struct {
	masschange.Totals
	isRunning, isComplete bool
	retryTime             time.Time
}

func (c *fileCount) decides(required masschange.Totals) bool {
	return c.isComplete || c.FileCount >= required.FileCount && c.Bytes >= required.Bytes
}

// checkFileCount reports whether ns.fileCount decides the hold of guard. Otherwise it counts further in the background.
func (s *survey) checkFileCount(guard *masschange.Guard[api.FileID]) bool {
	ns, f, count, required := s.ns, s.ns.filesystem, s.ns.fileCount, guard.GetDecisiveTotals(s.now)
	if count.decides(required) {
		return true
	} else if count.isRunning || s.waitUntil(count.retryTime) {
		return false
	}
	count.isRunning = true
	id, seq, result := ns.Info.ID, max(ns.tree.Seq(), ns.acknowledgedSeq), fileCount{Totals: ns.deletions.GetCommitted()}
	// The margin serves a deletion that is still growing.
	limit := masschange.Totals{FileCount: max(count.FileCount, 2*required.FileCount), Bytes: max(count.Bytes, 2*required.Bytes)}
	f.startTask(func() {
		err := f.countFiles(id, seq, limit, &result)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if *count = result; err != nil {
			*count = fileCount{retryTime: time.Now().Add(f.config.RetryDelay)}
		}
		ns.wakeCommitter()
	})
	return false
}

// countFiles adds the files at seq to count, until that reaches limit.
func (f *Filesystem) countFiles(id api.NamespaceID, seq api.Seq, limit masschange.Totals, count *fileCount) error {
	for query := (client.Query{FileID: api.RootID, Seq: seq, Limit: api.MaxListLimit}); !count.decides(limit); {
		page, err := f.config.Server.ListPage(f.ctx, id, client.Tree, query)
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			if file.Kind == api.KindFile {
				count.FileCount, count.Bytes = count.FileCount+1, count.Bytes+file.Size
			}
		}
		query.PageToken, count.isComplete = page.NextPageToken, page.NextPageToken == ""
	}
	return nil
}
