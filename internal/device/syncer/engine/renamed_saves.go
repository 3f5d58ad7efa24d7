package engine

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// A user can save a buffer under another name, and delete the original, in either order. Only the bytes connect the two.
// So the later step compares the file with the last statedb.MaxCandidateCount opposite steps on its file type.

// getFileType returns the extension of the file node. For a member, it is that of the package and the relative path.
func getFileType(side tree.Side, node *tree.Node) string {
	if root := tree.FindPackage(side, node); root != nil {
		return path.Join(path.Ext(root.GetPath(side)), tree.GetRelativePath(side, root, node))
	}
	return path.Ext(node.GetPath(side))
}

func appendCandidate[T any](candidates []T, candidate T) []T {
	return append(candidates[max(0, len(candidates)+1-statedb.MaxCandidateCount):], candidate)
}

// compareRenamedSave returns the completed classification if the local file node was made from one of its versions, and otherwise nil.
// It returns errPostponed until a job has completed it.
func (c *saveClassifier) compareRenamedSave(ctx context.Context, node *tree.Node, classification *transfer.Classification) (*transfer.Classification, error) {
	save, isCompared := c.renamedSaves[node][classification.Revision]
	switch {
	case isCompared && save.contentID == node.Local.ID && save.IsRelated:
		return save.Classification, nil
	case isCompared && save.contentID == node.Local.ID, !isCompared && len(c.renamedSaves[node]) >= statedb.MaxCandidateCount:
		return nil, nil
	case c.failureCounts[node] >= maxFailedComparisonCount || node.NeedsHash():
		return nil, nil
	}
	renamed := *classification
	renamed.Device, renamed.IsRenamed = c.remote.identity.Device, true
	_ = c.startJob(ctx, node, &renamed) // If its lane is full, a later pass starts it.
	return nil, errPostponed
}

// findDeletedOriginal takes an entry that is new at its path. It returns the comparison with the deleted file that node was made from, or nil.
func (c *saveClassifier) findDeletedOriginal(ctx context.Context, node *tree.Node) (*transfer.Classification, error) {
	if node.Kind != localfs.KindFile || names.IsGitObject(node.GetPath(tree.Local)) {
		return nil, nil
	}
	fileType, database := getFileType(tree.Local, node), c.config.Database
	if node.Remote != nil && getFileType(tree.Remote, node) == fileType {
		return nil, nil
	}
	if creations := database.FindCreations(fileType); !slices.Contains(creations, node.ID) {
		database.SetCreations(fileType, appendCandidate(creations, node.ID))
	}
	deletions := database.FindDeletions(fileType)
	for index, deletion := range slices.Backward(deletions) {
		if !slices.Contains(deletion.CandidateIDs, node.ID) {
			if len(deletion.CandidateIDs) >= statedb.MaxCandidateCount {
				continue
			}
			deletions[index].CandidateIDs = append(deletion.CandidateIDs, node.ID)
			database.SetDeletions(fileType, deletions)
		}
		if classification := c.predecessors.describeDeparture(deletion.Path); classification != nil && classification.Revision.FileID == deletion.FileID {
			if evidence, err := c.compareRenamedSave(ctx, node, classification); evidence != nil || err != nil {
				return evidence, err
			}
		}
	}
	return nil, nil
}

// forgetDeletedOriginal runs when the save of node is acknowledged. A deleted file has one successor.
func (c *saveClassifier) forgetDeletedOriginal(node *tree.Node) {
	if save := c.saves[node]; save.Classification != nil && save.IsRenamed && node.Local != nil {
		fileType, database := getFileType(tree.Local, node), c.config.Database
		database.SetDeletions(fileType, slices.DeleteFunc(database.FindDeletions(fileType), func(deletion statedb.Deletion) bool { return deletion.FileID == save.Revision.FileID }))
	}
}

// findRenamedSuccessor precedes the deletion of the remote file node from formerPath. It returns a file that was made from one of
// its versions and may lack its change, or nil. If no file was made from them yet, it records the deletion for findDeletedOriginal.
func (u *uploader) findRenamedSuccessor(ctx context.Context, node *tree.Node, formerPath string) (successor *tree.Node, postponement error) {
	classification := u.predecessors.describeDeparture(formerPath)
	if classification == nil || classification.Revision.FileID != node.FileID || names.IsGitObject(formerPath) || u.trees.FindByPath(tree.Local, formerPath) != nil {
		return nil, nil
	}
	fileType, database, revisionSeq := getFileType(tree.Remote, node), u.config.Database, classification.Revision.Seq
	if len(classification.Predecessors) == 0 {
		revisionSeq = classification.Handover.Revision.Seq
	}
	for _, nodeID := range database.FindCreations(fileType) {
		candidate := u.trees.FindByID(nodeID)
		if candidate == nil || candidate.Kind != localfs.KindFile || !candidate.IsInLocalTree() {
			continue
		}
		if u.commits.isBatched(candidate) {
			postponement = errPostponed
			continue
		}
		if candidate.Remote == nil || candidate.Revision < revisionSeq || !candidate.HasFlag(tree.AuthoredHere) {
			continue // If it is not committed yet, it will be compared with the recorded deletion.
		}
		switch evidence, err := u.classifier.compareRenamedSave(ctx, candidate, classification); {
		case errors.Is(err, errPostponed):
			postponement = err
		case evidence != nil && evidence.Verdict == descent.Contains:
			return nil, nil
		case evidence != nil:
			successor = candidate
		}
	}
	deletions := database.FindDeletions(fileType)
	if successor == nil && postponement == nil && !slices.ContainsFunc(deletions, func(deletion statedb.Deletion) bool { return deletion.FileID == node.FileID }) {
		database.SetDeletions(fileType, appendCandidate(deletions, statedb.Deletion{FileID: node.FileID, Path: formerPath}))
	}
	return successor, postponement
}
