package engine

import (
	"context"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A backup that is copied over a directory without its mtimes rewrites every file that it has, also with the same bytes.
// A deliberate revert leaves the other files alone, but a repeated render does not.

// copyEvidence summarizes the synced files beneath a directory.
type copyEvidence struct {
	// hasRecopiedFile means that one has its synced bytes and a new mtime.
	hasRecopiedFile bool
	// startTime is the earliest of those mtimes.
	startTime int64
	// oldestUntouchedRevision is 0 if every file was written.
	oldestUntouchedRevision api.Seq
}

func (r *restoreDetector) collectCopyEvidence() map[*tree.Node]copyEvidence {
	directories := map[*tree.Node]copyEvidence{}
	for node := range r.trees.All() {
		if node.Local == nil || node.Remote == nil || !hasSyncedData(node) {
			continue
		}
		for ancestor := node; ancestor.ID != tree.RootID; {
			ancestor = ancestor.Local.Parent
			evidence := directories[ancestor]
			if node.Local.ModifiedTime > node.Synced.ModifiedTime {
				if !evidence.hasRecopiedFile || node.Local.ModifiedTime < evidence.startTime {
					evidence.hasRecopiedFile, evidence.startTime = true, node.Local.ModifiedTime
				}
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

// findRecopiedReverts returns the files that such a copy may have set to a past revision, if one of them would supersede another device's.
// Reverts of revisions that were read here are deliberate if they follow an edit, which the copy would have overwritten.
func (r *restoreDetector) findRecopiedReverts(ctx context.Context) (reverted []*tree.Node, _ error) {
	directories, firstEditTime := r.collectCopyEvidence(), int64(math.MaxInt64)
	evidence := directories[r.trees.Root()]
	for node := range r.trees.All() {
		if !evidence.hasRecopiedFile || !isRewritten(node) || r.watchedEdits[node] == node.Fingerprint || !r.predatesTracking(node) {
			continue
		}
		switch version, err := r.findRevertedVersion(ctx, node); {
		case err != nil:
			return nil, err
		case version == nil && names.IsRepositoryCache(node.GetPath(tree.Local)):
			return nil, nil // git has run, and two checkouts also rewrite files with the same bytes.
		case version == nil:
			firstEditTime = min(firstEditTime, node.Local.ModifiedTime)
		case isInRecopiedDirectory(directories, node, version.revision):
			reverted = append(reverted, node)
		}
	}
	if !slices.ContainsFunc(reverted, func(node *tree.Node) bool {
		isDeliberate := firstEditTime <= min(evidence.startTime, node.Local.ModifiedTime) && findDocument(node).Base == readbase.Current
		return !node.HasFlag(tree.AuthoredHere) && !isDeliberate
	}) {
		return nil, nil
	}
	return reverted, nil
}
