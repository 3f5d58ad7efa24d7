package mount

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

func (ns *namespace) isHolding() bool { return ns.HeldDeletionCount+ns.HeldRewriteCount > 0 }

func (ns *namespace) recordChange(now time.Time) {
	ns.monitor.RecordChange(max(ns.tree.Seq(), ns.acknowledgedSeq), now)
}

// prepareExamination returns a function that passes the finished upload to the monitor of the namespace. It runs without the mutex.
func (c *change) prepareExamination(u *upload) func(context.Context) {
	ns, original, entryPath := c.ns, c.Remote, c.getPath()
	for name := range masschange.ListOriginalNames(c.Name) {
		if original.Kind == "" {
			original, _ = ns.tree.GetChild(c.ParentKey, name)
		}
	}
	if original.Kind != api.KindFile || c.IsConfirmed || ns.IsAlarmed() || names.IsRepositoryInternal(entryPath) {
		return func(context.Context) {}
	}
	ns.recordChange(time.Now())
	f, id := ns.filesystem, ns.Info.ID
	return func(ctx context.Context) {
		if u.contentID == original.ContentID {
			return
		}
		ns.monitor.ExamineRewrite(masschange.Rewrite{
			Path: entryPath, PreviousName: original.Name, Size: u.snapshot.Size, PreviousSize: original.Size,
			ReadSample: func() (masschange.Sample, bool) {
				previous, _ := f.store.GetBlockList(content.NewSource(id, original)) // Without a list there is no sample, and the save proceeds.
				return transfer.ReadRewriteSample(ctx, previous, u.list, u.snapshot, client.NewFetchFunc(f.config.Server, id))
			},
		}, time.Now())
	}
}
