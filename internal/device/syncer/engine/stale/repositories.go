package stale

import (
	"context"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/gitindex"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// stagedChange is a version of git's index whose entries differ from those of base.
type stagedChange struct{ base, changed tree.Content }

func newStagedChange(node *tree.Node, changed *tree.Entry) stagedChange {
	if node.Synced == nil {
		return stagedChange{changed: changed.Content}
	}
	return stagedChange{node.Synced.Content, changed.Content}
}

// DropCacheChange executes planner.DropCacheChange.
func (c *Checker) DropCacheChange(ctx context.Context, node *tree.Node, changed *tree.Entry) error {
	isRefresh, err := c.isCacheRefresh(ctx, node, changed)
	if err != nil {
		return err
	}
	if isRefresh {
		c.SetSyncedEntry(node, changed)
		return nil
	}
	if c.stagedChanges[node] == nil {
		c.stagedChanges[node] = map[bool]stagedChange{}
	}
	c.stagedChanges[node][changed == node.Local] = newStagedChange(node, changed)
	c.Queue.ReportProgress()
	return nil
}

// HasStagedChange reports whether DropCacheChange has refused changed.
func (c *Checker) HasStagedChange(node *tree.Node, changed *tree.Entry) bool {
	return c.stagedChanges[node][changed == node.Local] == newStagedChange(node, changed)
}

// ForgetNode takes a node that is in sync.
func (c *Checker) ForgetNode(node *tree.Node) { delete(c.stagedChanges, node) }

// isCacheRefresh reports whether changed, the local or remote entry of node, is certain to stage what the synced entry does.
func (c *Checker) isCacheRefresh(ctx context.Context, node *tree.Node, changed *tree.Entry) (bool, error) {
	if node.Kind != localfs.KindFile {
		return false, nil
	}
	describe := func(entry *tree.Entry) gitindex.Version {
		if entry == nil {
			return gitindex.Version{}
		}
		return gitindex.Version{Size: entry.Size, Read: func() ([]byte, bool, error) {
			if entry != node.Local || node.IsStub() {
				return c.Transfers.ReadVersion(ctx, transfer.Version{Content: entry.Content, FileID: node.FileID, NodeID: node.ID})
			}
			data, err := c.Volumes.ReadLocalFile(node)
			return data, true, err
		}}
	}
	return gitindex.IsRefresh(changed.Name, describe(node.Synced), describe(changed))
}

// maxPackedRefsSize bounds the time for which keepsPackedTags blocks a step.
const maxPackedRefsSize = 1 << 20

// keepsPackedTags reports whether node is git's packed-refs, and has each tag of its remote version. Reflogs stand for its branches.
func (c *Checker) keepsPackedTags(ctx context.Context, node *tree.Node) bool {
	if !names.IsPackedRefs(node.GetPath(tree.Local)) || max(node.Local.Size, node.Remote.Size) > maxPackedRefsSize ||
		c.Trees.FindChild(tree.Remote, tree.Location{Parent: node.Remote.Parent, Name: names.ReflogDirectory}) == nil {
		return false
	}
	saved, err := c.Volumes.ReadLocalFile(node)
	replaced, isFound, _ := c.Transfers.ReadVersion(ctx, transfer.Version{Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision, NodeID: node.ID})
	isSaved := map[string]bool{}
	for line := range strings.Lines(string(saved)) {
		isSaved[line] = true
	}
	isLost := func(line string) bool { return strings.Contains(line, " refs/tags/") && !isSaved[line] }
	return err == nil && isFound && !slices.ContainsFunc(slices.Collect(strings.Lines(string(replaced))), isLost)
}
