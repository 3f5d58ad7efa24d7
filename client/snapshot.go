package client

import (
	"cmp"
	"context"
	"iter"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// Snapshot is an entry and its descendants as of one Seq.
type Snapshot struct {
	Namespace api.NamespaceID
	HistoryID string
	// Seq is 0 if the namespace has no commit.
	Seq  api.Seq
	Root api.FileInfo
}

// OpenSnapshot resolves location as StatRevision does. A zero location.Seq selects the namespace's current Seq.
func (c *Client) OpenSnapshot(ctx context.Context, location Location) (Snapshot, error) {
	namespace, err := c.GetNamespace(ctx, location.Namespace)
	if err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{Namespace: location.Namespace, HistoryID: namespace.HistoryID, Seq: cmp.Or(location.Seq, namespace.Seq)}
	if location.Seq != 0 {
		snapshot.Root, err = c.StatRevision(ctx, location)
	} else {
		snapshot.Root, err = c.statLocation(ctx, Location{Namespace: location.Namespace, Path: location.Path, Seq: snapshot.Seq})
	}
	return snapshot, err
}

// ListSnapshot yields the descendants of snapshot.Root depth first, or Root itself if it is not a directory.
// It ends after the first error, and with one if the cluster was restored after OpenSnapshot.
func (c *Client) ListSnapshot(ctx context.Context, snapshot Snapshot) iter.Seq2[api.FileInfo, error] {
	return func(yield func(api.FileInfo, error) bool) {
		if snapshot.Root.Kind != api.KindDirectory {
			yield(snapshot.Root, nil)
			return
		}
		if snapshot.Seq == 0 {
			return
		}
		for file, err := range c.List(ctx, snapshot.Namespace, Tree, Query{FileID: snapshot.Root.FileID, Seq: snapshot.Seq, Limit: api.MaxListLimit}) {
			if !yield(file, err) || err != nil {
				return
			}
		}
		namespace, err := c.GetNamespace(ctx, snapshot.Namespace)
		if err == nil && namespace.HistoryID != snapshot.HistoryID {
			err = api.NewProblem(api.CodeInvalidState, "the history ID changed from %s to %s during the listing", snapshot.HistoryID, namespace.HistoryID)
		}
		if err != nil {
			yield(api.FileInfo{}, err)
		}
	}
}

// GetRelativePath returns the path of file, a result of ListSnapshot, within Root. For Root it returns the name.
func (s Snapshot) GetRelativePath(file api.FileInfo) string {
	if file.FileID == s.Root.FileID {
		return path.Base(file.Path)
	}
	return strings.TrimPrefix(file.Path, s.Root.Path+"/")
}
