// Package classifier compares a save with the other device's revision that it replaces.
// The save is clean only with evidence that it contains that revision's change. Doubt gives a mark.
package classifier

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/predecessors"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// outcome is how a save over another device's revision is committed.
type outcome uint8

const (
	CleanSave outcome = iota
	markedSave
	CopiedSave
)

// readState is what events show about the revision that a save replaces.
type readState uint8

const (
	PossiblyRead readState = iota
	// CertainlyUnread means that an earlier version of the document was used here, and that the revision was never opened.
	CertainlyUnread
	CertainlyRead
)

// classifiedSave is the evidence about one local content of a file.
type classifiedSave struct {
	*transfer.Classification
	contentID block.Hash
	isMarked  bool
}

// Config holds the dependencies of a Classifier.
type Config struct {
	Trees        *tree.Tree
	State        *statedb.State
	LostChanges  *fork.Tracker
	Predecessors *predecessors.Log
	Comparer     *Comparer
	Renames      *RenameMatcher
	Links        *LinkChecker
	Session      interface {
		GetIdentity() api.Identity
		HasMarks(ctx context.Context) (bool, error)
	}
}

// Classifier decides whether a save replaces another device's revision silently, with a supersession mark, or not at all.
// Only evidence that the save contains the revision's change makes it silent.
type Classifier struct {
	Config
	saves map[*tree.Node]classifiedSave
	// markedRevisions have had their mark acknowledged in this run, by an operation of its own.
	markedRevisions map[statedb.Revision]bool
}

// NewClassifier returns a Classifier that tracks no node yet.
func NewClassifier(config Config) *Classifier {
	return &Classifier{Config: config, saves: map[*tree.Node]classifiedSave{}, markedRevisions: map[statedb.Revision]bool{}}
}

// TrackNode follows every change of node.
func (c *Classifier) TrackNode(node *tree.Node) {
	if c.Renames.trackNode(node); node.Local == nil {
		c.forgetNode(node)
	}
}

func (c *Classifier) forgetNode(node *tree.Node) {
	delete(c.saves, node)
	c.Comparer.forgetNode(node)
	c.Renames.forgetNode(node)
	c.Links.forgetNode(node)
}

// ApplyEffect runs when operation is acknowledged, before saved becomes the synced entry of node.
// A resubmitted version is no save by an application here, and leaves the predecessors.
func (c *Classifier) ApplyEffect(operation api.Operation, node *tree.Node, saved *tree.Entry, isResubmitted bool) {
	switch {
	case operation.Op == api.OpPut:
		c.Renames.recordSave(node, c.saves[node].Classification)
		if c.forgetNode(node); !isResubmitted {
			c.Predecessors.RecordSave(node, saved)
		}
	case operation.Op == api.OpMove && len(c.saves) > 0:
		for _, moved := range c.Trees.ListSubtree(tree.Local, node) {
			if c.saves[moved].Classification != nil && c.saves[moved].Revision.FileID != moved.FileID {
				c.forgetNode(moved)
			}
		}
	}
}

// requireEvidence returns workqueue.ErrPostponed until a job has completed classification for the local content of node.
func (c *Classifier) requireEvidence(ctx context.Context, node *tree.Node, classification *transfer.Classification) (*transfer.Classification, error) {
	if save := c.saves[node]; save.Classification != nil && save.contentID == node.Local.ID && save.Revision == classification.Revision {
		return save.Classification, nil
	}
	if !c.Comparer.canCompare(node) {
		classification.Verdict = descent.Overlaps
		c.storeEvidence(node, node.Local.ID, classification)
		return classification, nil
	}
	classification.Device = c.Session.GetIdentity().Device
	return nil, c.Comparer.startComparison(ctx, node, classification, func(node *tree.Node, file *transfer.File) {
		c.storeEvidence(node, file.Content.ID, file.Classification)
	})
}

// storeEvidence makes the next handover durable with the pending commit, whose result may arrive only after a restart.
func (c *Classifier) storeEvidence(node *tree.Node, contentID block.Hash, evidence *transfer.Classification) {
	c.saves[node] = classifiedSave{Classification: evidence, contentID: contentID}
	c.Predecessors.SetHandovers(node, statedb.Handovers{Current: evidence.Handover, Next: evidence.NextHandover, SaveID: contentID})
}

// ClassifySave takes a file with new content or attributes.
func (c *Classifier) ClassifySave(ctx context.Context, node *tree.Node, reading readState) (outcome, error) {
	classification, isUnread := c.Predecessors.DescribeSave(node), reading == CertainlyUnread
	if len(classification.Predecessors) == 0 && !node.HasFlag(tree.AuthoredHere) && node.IsRewritten() {
		if isTarget, err := c.Links.checkTarget(node); err != nil {
			return CleanSave, err
		} else if isTarget {
			c.Predecessors.RecordUnrelatedVersion(node)
			classification = c.Predecessors.DescribeSave(node)
		}
	}
	if c.isCoveredByReflog(node) {
		classification.Predecessors, classification.Handover = nil, nil
	}
	hasPredecessor := len(classification.Predecessors) > 0
	if !node.IsRewritten() || !classification.HasComparison() && !isUnread {
		return CleanSave, nil
	}
	evidence, err := c.requireEvidence(ctx, node, classification)
	if err != nil {
		return CleanSave, err
	}
	result := markedSave
	switch {
	case evidence.Verdict == descent.Contains && (hasPredecessor || !isUnread || evidence.IsAppend):
		if result = CleanSave; evidence.IsAppend && (hasPredecessor || isUnread) {
			c.Predecessors.RecordAppend(node, node.Local.ID)
		}
	case isUnread && evidence.IsRewrite, evidence.Verdict == descent.Reverts && !evidence.IsPastRevision && reading != CertainlyRead && !c.mayRevertDeliberately(node):
		return CopiedSave, nil
	}
	return c.setMark(ctx, node, result)
}

// ClassifyReplacement takes a file, symlink or package that is new at its path. Its mark applies once the file that had the path is deleted.
func (c *Classifier) ClassifyReplacement(ctx context.Context, node *tree.Node) (outcome, error) {
	if node.ConflictOf != 0 || c.isCoveredByReflog(node) {
		return CleanSave, nil
	}
	superseded, result := c.Predecessors.FindDroppedRevision(node), markedSave
	if superseded.Seq != 0 {
		c.saves[node] = classifiedSave{Classification: &transfer.Classification{Revision: superseded}, contentID: node.Local.ID}
	} else if evidence, err := c.compareReplacement(ctx, node); evidence == nil {
		return CleanSave, err
	} else if superseded = evidence.Revision; evidence.Verdict == descent.Contains {
		return c.setMark(ctx, node, CleanSave)
	}
	if replaced := c.Trees.FindByFileID(superseded.FileID); replaced != nil && replaced.Local != nil {
		c.Predecessors.RecordSuccessor(superseded.FileID, node)
		result = CleanSave
	}
	return c.setMark(ctx, node, result)
}

// compareReplacement returns the comparison of node with the file that had its path or that it was made from, or nil.
func (c *Classifier) compareReplacement(ctx context.Context, node *tree.Node) (*transfer.Classification, error) {
	if classification := c.Predecessors.DescribeDeparture(node.GetPath(tree.Local)); node.Kind == localfs.KindFile && classification != nil && classification.Revision.FileID != node.FileID {
		return c.requireEvidence(ctx, node, classification)
	}
	evidence, err := c.Renames.findDeletedOriginal(ctx, node)
	if evidence != nil {
		c.storeEvidence(node, node.Local.ID, evidence)
	}
	return evidence, err
}

// RepeatMark marks superseded with the local content of node, without a comparison.
func (c *Classifier) RepeatMark(ctx context.Context, node *tree.Node, superseded statedb.Revision) (outcome, error) {
	c.saves[node] = classifiedSave{Classification: &transfer.Classification{Revision: superseded}, contentID: node.Local.ID}
	return c.setMark(ctx, node, markedSave)
}

// setMark returns CopiedSave instead of markedSave if the cluster has no marks.
func (c *Classifier) setMark(ctx context.Context, node *tree.Node, result outcome) (_ outcome, err error) {
	if result == markedSave {
		result, err = c.SelectMarkOrCopy(ctx)
	}
	save := c.saves[node]
	save.isMarked = result == markedSave
	c.saves[node] = save
	return result, err
}

// SelectMarkOrCopy returns markedSave, or CopiedSave if the cluster has no marks.
func (c *Classifier) SelectMarkOrCopy(ctx context.Context) (outcome, error) {
	if hasMarks, err := c.Session.HasMarks(ctx); hasMarks || err != nil {
		return markedSave, err
	}
	return CopiedSave, nil
}

// IsAppend reports whether the local content of node is known to start with the revision that it replaces.
func (c *Classifier) IsAppend(node *tree.Node) bool {
	save := c.saves[node]
	return save.Classification != nil && save.contentID == node.Local.ID && save.IsAppend
}

// HasEvidence reports whether any uncommitted save has been compared.
func (c *Classifier) HasEvidence() bool { return len(c.saves) > 0 }

// GetComparedFileID returns the file whose revision node was last classified against.
func (c *Classifier) GetComparedFileID(node *tree.Node) api.FileID {
	return c.saves[node].Revision.FileID
}

// FindMark returns the revision that the commit of the content contentID of node must mark, or the zero value.
func (c *Classifier) FindMark(node *tree.Node, contentID block.Hash) statedb.Revision {
	if save := c.saves[node]; save.isMarked && save.contentID == contentID && save.Revision.HistoryID == c.State.HistoryID {
		return save.Revision
	}
	return c.findLostMark(node)
}

// findLostMark returns the revision that a lost save of one of nodes had marked, or the zero value.
func (c *Classifier) findLostMark(nodes ...*tree.Node) statedb.Revision {
	mark := c.LostChanges.FindMark(nodes...)
	return statedb.Revision{FileID: mark.FileID, Seq: mark.Revision}
}

// FindMoveMark is FindMark for the move of the file or symlink node to the path of another document.
func (c *Classifier) FindMoveMark(node *tree.Node) statedb.Revision {
	if superseded := c.FindMark(node, node.Local.ID); superseded.FileID != node.FileID && !node.IsDirectory() {
		return superseded
	}
	return statedb.Revision{}
}

// ApplyGuard takes each acknowledged operation that has no effect on a node.
func (c *Classifier) ApplyGuard(operation api.Operation) {
	if operation.SupersededRevision != 0 {
		c.markedRevisions[statedb.Revision{HistoryID: c.State.HistoryID, FileID: operation.SupersededFileID, Seq: operation.SupersededRevision}] = true
	}
}

// IsMarked reports whether a guard has committed a mark on superseded in this run.
func (c *Classifier) IsMarked(superseded statedb.Revision) bool {
	superseded.ContentID = block.Hash{}
	return c.markedRevisions[superseded]
}

// FindDocumentMark returns the mark for a commit of the changed members of a package or group, or the zero value.
// Only a save that writes a member can have dropped another one from a stale buffer.
func (c *Classifier) FindDocumentMark(members []*tree.Node) statedb.Revision {
	for _, member := range members {
		if member.Local != nil {
			if superseded := c.FindMark(member, member.Local.ID); superseded.Seq != 0 {
				return superseded
			}
		}
	}
	if superseded := c.findLostMark(members...); superseded.Seq != 0 || c.LostChanges.AreResubmitted(members) {
		return superseded
	}
	if !slices.ContainsFunc(members, (*tree.Node).IsWrittenFile) {
		return statedb.Revision{}
	}
	return c.FindDeletedRevision(members)
}

// FindDeletedRevision returns the first revision among the locally deleted nodes whose change no save here is known to contain, or the zero value.
func (c *Classifier) FindDeletedRevision(nodes []*tree.Node) statedb.Revision {
	for _, node := range nodes {
		if !node.IsDeletedLocally() || !c.Predecessors.HasPredecessor(node) || names.IsGitObject(node.GetPath(tree.Remote)) || c.isCoveredByReflog(node) {
			continue
		}
		record, _ := c.Predecessors.FindFileRecord(node)
		return record.Revision
	}
	return statedb.Revision{}
}

// AddMark makes operation mark superseded, unless it has a mark.
func AddMark(operation *api.Operation, superseded statedb.Revision) {
	if operation.SupersededRevision == 0 {
		operation.SupersededFileID, operation.SupersededRevision = superseded.FileID, superseded.Seq
	}
}

// mayRevertDeliberately reports whether a user or a checkout explains a save that undoes a revision. Each attempt would otherwise be a conflict copy.
func (c *Classifier) mayRevertDeliberately(node *tree.Node) bool {
	for directory := node; directory.ID != tree.RootID; {
		directory = directory.Local.Parent
		for _, name := range names.RepositoryNames {
			if c.Trees.FindChild(tree.Local, tree.Location{Parent: directory, Name: name}) != nil {
				return true
			}
		}
	}
	return node.HasFlag(tree.OverwrittenByMove) || slices.ContainsFunc(c.Trees.ListChildren(tree.Local, node.Local.Parent), func(sibling *tree.Node) bool {
		return sibling.ConflictOf == node.FileID && sibling != node && sibling.Local.HasSameData(node.Local.Content)
	})
}

// isCoveredByReflog reports whether node is a file that git rewrites in each command, in a repository whose
// reflogs are only appended to. A stale copy of that repository lacks their last lines, so they stand for the rest.
func (c *Classifier) isCoveredByReflog(node *tree.Node) bool {
	side := tree.Local
	if node.Local == nil {
		side = tree.Remote
	}
	root := tree.FindPackage(side, node)
	return root != nil && names.IsRewrittenByGit(node.GetPath(side)) && c.Trees.FindChild(tree.Remote, tree.Location{Parent: root, Name: names.ReflogDirectory}) != nil
}
