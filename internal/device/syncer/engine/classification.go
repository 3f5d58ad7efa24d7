package engine

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// outcome is how a save over another device's revision is committed.
type outcome uint8

const (
	cleanSave outcome = iota
	markedSave
	copiedSave
)

const (
	// maxFailedComparisonCount ends the attempts for a file that changes faster than it is read, or whose earlier versions are unavailable.
	maxFailedComparisonCount = 3
	// clusterVersionLifetime is how long the server's answer decides between a mark and a conflict copy.
	clusterVersionLifetime = 10 * time.Second
)

// readState is what events show about the revision that a save replaces.
type readState uint8

const (
	possiblyRead readState = iota
	// certainlyUnread means that an earlier version of the document was used here, and that the revision was never opened.
	certainlyUnread
	certainlyRead
)

// classifiedSave is the evidence about one local content of a file.
type classifiedSave struct {
	*transfer.Classification
	contentID block.Hash
	isMarked  bool
}

// saveClassifier decides whether a save replaces another device's revision silently, with a supersession mark, or not at all.
// Only evidence that the save contains the revision's change makes it silent.
type saveClassifier struct {
	config       *Config
	trees        *tree.Tree
	remote       *remoteState
	predecessors *predecessorLog
	lostChanges  *fork.Tracker
	// startJob hands a comparison to a job, whose result goes to completeComparison.
	startJob func(ctx context.Context, node *tree.Node, classification *transfer.Classification) error

	saves         map[*tree.Node]classifiedSave
	failureCounts map[*tree.Node]int
	renamedSaves  *renamedSaves
	links         *externalLinks
	// markedRevisions have had their mark acknowledged in this run, by an operation of its own.
	markedRevisions    map[statedb.Revision]bool
	clusterVersion     uint32
	clusterVersionTime time.Time
}

func newSaveClassifier(config *Config, trees *tree.Tree, remote *remoteState, predecessors *predecessorLog, lostChanges *fork.Tracker) *saveClassifier {
	return &saveClassifier{
		config: config, trees: trees, remote: remote, predecessors: predecessors, lostChanges: lostChanges,
		saves: map[*tree.Node]classifiedSave{}, failureCounts: map[*tree.Node]int{}, markedRevisions: map[statedb.Revision]bool{},
	}
}

func (c *saveClassifier) trackNode(node *tree.Node) {
	if c.renamedSaves.trackNode(node); node.Local == nil {
		c.forgetNode(node)
	}
}

func (c *saveClassifier) forgetNode(node *tree.Node) {
	delete(c.saves, node)
	delete(c.failureCounts, node)
	delete(c.renamedSaves.files, node)
	delete(c.links.checks, node)
}

// applyEffect runs when operation is acknowledged, before saved becomes the synced entry of node.
// A resubmitted version is no save by an application here, and leaves the predecessors.
func (c *saveClassifier) applyEffect(operation api.Operation, node *tree.Node, saved *tree.Entry, isResubmitted bool) {
	switch {
	case operation.Op == api.OpPut:
		c.renamedSaves.recordSave(node)
		if c.forgetNode(node); !isResubmitted {
			c.predecessors.recordSave(node, saved)
		}
	case operation.Op == api.OpMove && len(c.saves) > 0:
		for _, moved := range c.trees.ListSubtree(tree.Local, node) {
			if c.saves[moved].Classification != nil && c.saves[moved].Revision.FileID != moved.FileID {
				c.forgetNode(moved)
			}
		}
	}
}

// requireEvidence returns errPostponed until a job has completed classification for the local content of node.
func (c *saveClassifier) requireEvidence(ctx context.Context, node *tree.Node, classification *transfer.Classification) (*transfer.Classification, error) {
	if save := c.saves[node]; save.Classification != nil && save.contentID == node.Local.ID && save.Revision == classification.Revision {
		return save.Classification, nil
	}
	if c.failureCounts[node] >= maxFailedComparisonCount || node.NeedsHash() {
		classification.Verdict = descent.Overlaps
		c.storeEvidence(node, node.Local.ID, classification)
		return classification, nil
	}
	classification.Device = c.remote.identity.Device
	_ = c.startJob(ctx, node, classification) // If its lane is full, a later pass starts it.
	return nil, errPostponed
}

func (c *saveClassifier) completeComparison(node *tree.Node, file *transfer.File) {
	if file.Err != nil {
		c.failureCounts[node]++
		return
	}
	if err := file.Classification.Err; err != nil {
		c.config.Logger.Info("cannot compare a save with the revision that it replaces", "path", file.Path, "error", err)
	}
	if file.Classification.IsRenamed || file.Classification.IsSearch {
		c.renamedSaves.completeComparison(node, file)
	} else {
		c.storeEvidence(node, file.Content.ID, file.Classification)
	}
}

// storeEvidence makes the next handover durable with the pending commit, whose result may arrive only after a restart.
func (c *saveClassifier) storeEvidence(node *tree.Node, contentID block.Hash, evidence *transfer.Classification) {
	c.saves[node] = classifiedSave{Classification: evidence, contentID: contentID}
	c.predecessors.setHandovers(node, statedb.Handovers{Current: evidence.Handover, Next: evidence.NextHandover, SaveID: contentID})
}

// classifySave takes a file with new content or attributes.
func (c *saveClassifier) classifySave(ctx context.Context, node *tree.Node, reading readState) (outcome, error) {
	classification, isUnread := c.predecessors.describeSave(node), reading == certainlyUnread
	if len(classification.Predecessors) == 0 && !node.HasFlag(tree.AuthoredHere) && node.IsRewritten() {
		if isTarget, err := c.links.checkTarget(node); err != nil {
			return cleanSave, err
		} else if isTarget {
			c.predecessors.recordUnrelatedVersion(node)
			classification = c.predecessors.describeSave(node)
		}
	}
	if c.isCoveredByReflog(node) {
		classification.Predecessors, classification.Handover = nil, nil
	}
	hasPredecessor := len(classification.Predecessors) > 0
	if !node.IsRewritten() || !classification.HasComparison() && !isUnread {
		return cleanSave, nil
	}
	evidence, err := c.requireEvidence(ctx, node, classification)
	if err != nil {
		return cleanSave, err
	}
	result := markedSave
	switch {
	case evidence.Verdict == descent.Contains && (hasPredecessor || !isUnread || evidence.IsAppend):
		if result = cleanSave; evidence.IsAppend && (hasPredecessor || isUnread) {
			c.predecessors.recordAppend(node, node.Local.ID)
		}
	case isUnread && evidence.IsRewrite, evidence.Verdict == descent.Reverts && !evidence.IsPastRevision && reading != certainlyRead && !c.mayRevertDeliberately(node):
		return copiedSave, nil
	}
	return c.setMark(ctx, node, result)
}

// classifyReplacement takes a file, symlink or package that is new at its path. Its mark applies once the file that had the path is deleted.
func (c *saveClassifier) classifyReplacement(ctx context.Context, node *tree.Node) (outcome, error) {
	if node.ConflictOf != 0 || c.isCoveredByReflog(node) {
		return cleanSave, nil
	}
	superseded, result := c.predecessors.findDroppedRevision(node), markedSave
	if superseded.Seq != 0 {
		c.saves[node] = classifiedSave{Classification: &transfer.Classification{Revision: superseded}, contentID: node.Local.ID}
	} else if evidence, err := c.compareReplacement(ctx, node); evidence == nil {
		return cleanSave, err
	} else if superseded = evidence.Revision; evidence.Verdict == descent.Contains {
		return c.setMark(ctx, node, cleanSave)
	}
	if replaced := c.trees.FindByFileID(superseded.FileID); replaced != nil && replaced.Local != nil {
		c.predecessors.recordSuccessor(superseded.FileID, node)
		result = cleanSave
	}
	return c.setMark(ctx, node, result)
}

// compareReplacement returns the comparison of node with the file that had its path or that it was made from, or nil.
func (c *saveClassifier) compareReplacement(ctx context.Context, node *tree.Node) (*transfer.Classification, error) {
	if classification := c.predecessors.describeDeparture(node.GetPath(tree.Local)); node.Kind == localfs.KindFile && classification != nil && classification.Revision.FileID != node.FileID {
		return c.requireEvidence(ctx, node, classification)
	}
	evidence, err := c.renamedSaves.findDeletedOriginal(ctx, node)
	if evidence != nil {
		c.storeEvidence(node, node.Local.ID, evidence)
	}
	return evidence, err
}

// repeatMark marks superseded with the local content of node, without a comparison.
func (c *saveClassifier) repeatMark(ctx context.Context, node *tree.Node, superseded statedb.Revision) (outcome, error) {
	c.saves[node] = classifiedSave{Classification: &transfer.Classification{Revision: superseded}, contentID: node.Local.ID}
	return c.setMark(ctx, node, markedSave)
}

// setMark returns copiedSave instead of markedSave if the cluster has no marks.
func (c *saveClassifier) setMark(ctx context.Context, node *tree.Node, result outcome) (_ outcome, err error) {
	if result == markedSave {
		result, err = c.selectMarkOrCopy(ctx)
	}
	save := c.saves[node]
	save.isMarked = result == markedSave
	c.saves[node] = save
	return result, err
}

func (c *saveClassifier) selectMarkOrCopy(ctx context.Context) (outcome, error) {
	if c.config.Now().Sub(c.clusterVersionTime).Abs() >= clusterVersionLifetime {
		identity, err := c.config.Server.GetIdentity(ctx)
		if err != nil {
			return markedSave, err
		}
		c.clusterVersion, c.clusterVersionTime = identity.ClusterVersion, c.config.Now()
	}
	if c.clusterVersion < api.MarksClusterVersion {
		return copiedSave, nil
	}
	return markedSave, nil
}

// isAppend reports whether the local content of node is known to start with the revision that it replaces.
func (c *saveClassifier) isAppend(node *tree.Node) bool {
	save := c.saves[node]
	return save.Classification != nil && save.contentID == node.Local.ID && save.IsAppend
}

// findMark returns the revision that the commit of the content contentID of node must mark, or the zero value.
func (c *saveClassifier) findMark(node *tree.Node, contentID block.Hash) statedb.Revision {
	if save := c.saves[node]; save.isMarked && save.contentID == contentID && save.Revision.HistoryID == c.predecessors.state.HistoryID {
		return save.Revision
	}
	return c.findLostMark(node)
}

// findLostMark returns the revision that a lost save of one of nodes had marked, or the zero value.
func (c *saveClassifier) findLostMark(nodes ...*tree.Node) statedb.Revision {
	mark := c.lostChanges.FindMark(nodes...)
	return statedb.Revision{FileID: mark.FileID, Seq: mark.Revision}
}

// findMoveMark is findMark for the move of the file or symlink node to the path of another document.
func (c *saveClassifier) findMoveMark(node *tree.Node) statedb.Revision {
	if superseded := c.findMark(node, node.Local.ID); superseded.FileID != node.FileID && !node.IsDirectory() {
		return superseded
	}
	return statedb.Revision{}
}

// applyGuard takes each acknowledged operation that has no effect on a node.
func (c *saveClassifier) applyGuard(operation api.Operation) {
	if operation.SupersededRevision != 0 {
		c.markedRevisions[statedb.Revision{HistoryID: c.predecessors.state.HistoryID, FileID: operation.SupersededFileID, Seq: operation.SupersededRevision}] = true
	}
}

func (c *saveClassifier) isMarked(superseded statedb.Revision) bool {
	superseded.ContentID = block.Hash{}
	return c.markedRevisions[superseded]
}

// findDocumentMark returns the mark for a commit of the changed members of a package or group, or the zero value.
// Only a save that writes a member can have dropped another one from a stale buffer.
func (c *saveClassifier) findDocumentMark(members []*tree.Node) statedb.Revision {
	for _, member := range members {
		if member.Local != nil {
			if superseded := c.findMark(member, member.Local.ID); superseded.Seq != 0 {
				return superseded
			}
		}
	}
	if superseded := c.findLostMark(members...); superseded.Seq != 0 || c.lostChanges.AreResubmitted(members) {
		return superseded
	}
	if !slices.ContainsFunc(members, (*tree.Node).IsWrittenFile) {
		return statedb.Revision{}
	}
	return c.findDeletedRevision(members)
}

// findDeletedRevision returns the first revision among the locally deleted nodes whose change no save here is known to contain, or the zero value.
func (c *saveClassifier) findDeletedRevision(nodes []*tree.Node) statedb.Revision {
	for _, node := range nodes {
		if !node.IsDeletedLocally() || !c.predecessors.hasPredecessor(node) || names.IsGitObject(node.GetPath(tree.Remote)) || c.isCoveredByReflog(node) {
			continue
		}
		record, _ := c.predecessors.findFileRecord(node)
		return record.Revision
	}
	return statedb.Revision{}
}

func addMark(operation *api.Operation, superseded statedb.Revision) {
	if operation.SupersededRevision == 0 {
		operation.SupersededFileID, operation.SupersededRevision = superseded.FileID, superseded.Seq
	}
}

// mayRevertDeliberately reports whether a user or a checkout explains a save that undoes a revision. Each attempt would otherwise be a conflict copy.
func (c *saveClassifier) mayRevertDeliberately(node *tree.Node) bool {
	for directory := node; directory.ID != tree.RootID; {
		directory = directory.Local.Parent
		for _, name := range names.RepositoryNames {
			if c.trees.FindChild(tree.Local, tree.Location{Parent: directory, Name: name}) != nil {
				return true
			}
		}
	}
	return node.HasFlag(tree.OverwrittenByMove) || slices.ContainsFunc(c.trees.ListChildren(tree.Local, node.Local.Parent), func(sibling *tree.Node) bool {
		return sibling.ConflictOf == node.FileID && sibling != node && sibling.Local.HasSameData(node.Local.Content)
	})
}

// isCoveredByReflog reports whether node is a file that git rewrites in each command, in a repository whose
// reflogs are only appended to. A stale copy of that repository lacks their last lines, so they stand for the rest.
func (c *saveClassifier) isCoveredByReflog(node *tree.Node) bool {
	side := tree.Local
	if node.Local == nil {
		side = tree.Remote
	}
	root := tree.FindPackage(side, node)
	return root != nil && names.IsRewrittenByGit(node.GetPath(side)) && c.trees.FindChild(tree.Remote, tree.Location{Parent: root, Name: names.ReflogDirectory}) != nil
}
