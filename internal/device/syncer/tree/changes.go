package tree

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// IsNew reports whether n has only a local entry.
func (n *Node) IsNew() bool {
	return n.Local != nil && n.Synced == nil && n.Remote == nil
}

// HasNewData reports whether the local file or symlink n has other data than its base, and is on the server.
func (n *Node) HasNewData() bool {
	return n.Local != nil && n.Synced != nil && n.Remote != nil && !n.Local.HasSameData(n.Synced.Content)
}

// IsRewritten is HasNewData for files.
func (n *Node) IsRewritten() bool {
	return n.Kind == localfs.KindFile && n.Local != nil && n.Synced != nil && n.Remote != nil && !n.Local.HasSameData(n.Synced.Content)
}

// IsWrittenFile reports whether the local file n is new, or has new data or attributes.
func (n *Node) IsWrittenFile() bool {
	return n.Kind == localfs.KindFile && n.Local != nil && (n.Synced == nil || n.Local.Content != n.Synced.Content)
}

// HasSyncedData reports whether the local file n had the synced bytes at its last hash, and no known writer since.
func (n *Node) HasSyncedData() bool {
	return n.Kind == localfs.KindFile && !n.NeedsHash() && !n.HasFlag(HashedWhileOpen) && n.Synced != nil && n.Local.HasSameData(n.Synced.Content)
}

// HasSyncedMetadata reports whether size and modifiedTime are those of the synced entry.
func (n *Node) HasSyncedMetadata(size, modifiedTime int64) bool {
	return n.Synced != nil && size == n.Synced.Size && (modifiedTime == n.Synced.ModifiedTime || IsRoundedTime(modifiedTime, n.Synced.ModifiedTime))
}

// HasUnreadRevision reports whether an earlier version of the document n was used here, and its synced one was never opened.
func (n *Node) HasUnreadRevision() bool {
	return n.Synced != nil && n.Base.IsStale(n.Synced.ID)
}

// IsVerificationDue reports whether the local file n must be read although its fingerprint matches.
func (n *Node) IsVerificationDue() bool {
	return n.Local != nil && n.Verification == VerificationDue
}

// IsRoundedTime reports whether a volume with coarser timestamps may have turned exact into stored.
func IsRoundedTime(stored, exact int64) bool {
	for _, granularity := range [...]time.Duration{2 * time.Second, time.Second, 10 * time.Millisecond, time.Microsecond, 100 * time.Nanosecond} {
		if stored%int64(granularity) == 0 {
			return time.Unix(0, stored).Sub(time.Unix(0, exact)).Abs() < granularity
		}
	}
	return false
}

// State is a node at one moment, such as the start of a job.
type State struct {
	Local, Synced, Remote *Entry
	FileID                api.FileID
	Revision              api.Seq
}

// CaptureState returns the current entries and revision of n.
func (n *Node) CaptureState() State { return State{n.Local, n.Synced, n.Remote, n.FileID, n.Revision} }

// ClearContentID has the local file of node hashed again.
func (t *Tree) ClearContentID(node *Node) {
	content := node.Local.Content
	content.ID = block.Hash{}
	t.SetLocal(node, node.Local.WithContent(content))
}

// PresumeUnwritten runs when the engine itself causes node to be hashed again, as by changing its ctime.
func (t *Tree) PresumeUnwritten(node *Node) {
	if node.HasSyncedData() {
		node.SetFlag(PresumedUnwritten, true)
		t.MarkChanged(node)
	}
}

// DiscardContentID is ClearContentID for a file without a known write.
func (t *Tree) DiscardContentID(node *Node) {
	t.PresumeUnwritten(node)
	t.ClearContentID(node)
}

// HasRemoteChange reports whether the server has changed an entry of the remote subtree root that is not excluded.
func (t *Tree) HasRemoteChange(root *Node, isExcluded func(*Node) bool) bool {
	return slices.ContainsFunc(t.ListSubtree(Remote, root), func(member *Node) bool { return member.Remote.DiffersFrom(member.Synced) && !isExcluded(member) })
}

// ConvertContent returns the content of file. Without an mtime, it keeps that of previous, which may be nil, for the same data.
func ConvertContent(file api.FileInfo, previous *Entry) Content {
	switch file.Kind {
	case api.KindDirectory:
		return Content{}
	case api.KindSymlink:
		return Content{Target: file.Target}
	}
	content := Content{ID: file.ContentID, Size: file.Size, IsExecutable: file.IsExecutable}
	switch {
	case !file.ModifiedTime.IsZero():
		content.ModifiedTime = localfs.ConvertTime(file.ModifiedTime)
	case previous != nil && previous.HasSameData(content):
		content.ModifiedTime = previous.ModifiedTime
	default:
		content.ModifiedTime = localfs.ConvertTime(file.Time)
	}
	return content
}

// IsRemovedDirectory reports whether the server has deleted the unchanged local directory n, or moved it to an excluded path.
func (n *Node) IsRemovedDirectory(isExcluded func(*Node) bool) bool {
	return n.IsDirectory() && n.ID != RootID && n.Local != nil && n.Local == n.Synced && (n.Remote == nil || isExcluded(n))
}
