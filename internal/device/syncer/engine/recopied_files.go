package engine

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A backup that is copied over a directory without its mtimes rewrites every file that it has, also with the same bytes.
// A deliberate revert leaves the other files alone, but a repeated render does not.

// copyEvidence summarizes the synced files beneath a directory.
type copyEvidence struct {
	// hasRecopiedFile means that one has its synced bytes and a new mtime.
	hasRecopiedFile bool
	// oldestUntouchedRevision is 0 if every file was written.
	oldestUntouchedRevision api.Seq
}

func (r *restoreDetector) collectCopyEvidence() map[*tree.Node]copyEvidence {
	directories := map[*tree.Node]copyEvidence{}
	for node := range r.trees.All() {
		if node.Local == nil || node.Remote == nil || !node.HasSyncedData() {
			continue
		}
		for ancestor := node; ancestor.ID != tree.RootID; {
			ancestor = ancestor.Local.Parent
			evidence := directories[ancestor]
			if node.Local.ModifiedTime > node.Synced.ModifiedTime {
				evidence.hasRecopiedFile = true
			} else if evidence.oldestUntouchedRevision == 0 || node.Revision < evidence.oldestUntouchedRevision {
				evidence.oldestUntouchedRevision = node.Revision
			}
			if evidence == directories[ancestor] {
				break
			}
			directories[ancestor] = evidence
		}
	}
	return directories
}

// isInRecopiedDirectory reports whether a directory above node has a recopied file, and no untouched one that existed at revision.
func isInRecopiedDirectory(directories map[*tree.Node]copyEvidence, node *tree.Node, revision api.Seq) bool {
	for node.ID != tree.RootID && !directories[node].hasRecopiedFile {
		node = node.Local.Parent
	}
	evidence := directories[node]
	return evidence.hasRecopiedFile && (evidence.oldestUntouchedRevision == 0 || evidence.oldestUntouchedRevision > revision)
}

// findRecopiedEdits returns every edit that was made while the client was stopped, if such a copy may have replaced
// another device's revision with a past one. The other edits may come from the same backup, or be based on it.
func (r *restoreDetector) findRecopiedEdits(ctx context.Context) (edited []*tree.Node, _ error) {
	directories, hasForeignRevert := r.collectCopyEvidence(), false
	for node := range r.trees.All() {
		if !directories[r.trees.Root()].hasRecopiedFile || !node.HasNewData() || r.watchedEdits[node] == node.Fingerprint || !r.predatesTracking(node) {
			continue
		}
		if edited = append(edited, node); !node.IsRewritten() {
			continue
		}
		switch version, err := r.findRevertedVersion(ctx, node); {
		case err != nil:
			return nil, err
		case version == nil && names.IsRepositoryCache(node.GetPath(tree.Local)):
			return nil, nil // git has run, and two checkouts also rewrite files with the same bytes.
		case version != nil && isInRecopiedDirectory(directories, node, version.revision):
			hasForeignRevert = hasForeignRevert || !node.HasFlag(tree.AuthoredHere)
		}
	}
	if !hasForeignRevert {
		return nil, nil
	}
	return edited, nil
}
