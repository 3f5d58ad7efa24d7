package classifier

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// uncommittedSeq makes a created file a candidate for every deletion.
const uncommittedSeq = math.MaxInt64

// RenameMatcherConfig holds the dependencies of a RenameMatcher.
type RenameMatcherConfig struct {
	Trees        *tree.Tree
	State        *statedb.State
	Transfers    *transfer.Manager
	Database     *statedb.Database
	Comparer     *Comparer
	RunJob       inbox.JobRunner
	Queue        interface{ ReportProgress() }
	Session      interface{ GetIdentity() api.Identity }
	Predecessors interface {
		DescribeDeparture(formerPath string) *transfer.Classification
	}
}

// RenameMatcher pairs a file that was saved under another name with its deleted original. The steps come in either order, and only the bytes connect them.
// Each deleted file with another device's change enters an index of sketches. Its deletion waits until the files that were created here
// have been looked up in that index, and each later file is looked up before its commit. The most similar pairs are then compared in full.
type RenameMatcher struct {
	RenameMatcherConfig
	files    map[*tree.Node]*createdFile
	searches map[*tree.Node]*successorSearch // By deleted file.
	// requests wait for the next job.
	requests  []*successorSearch
	isRunning bool
	// hasDeletions is false while the index is known to be empty and no job fills it. New files then need no job.
	hasDeletions bool
}

// createdFile is the evidence about one content of a file that was created here.
type createdFile struct {
	contentID              block.Hash
	isRecorded, isSearched bool
	originals              []statedb.Match[api.FileID]
	comparisons            map[statedb.Revision]*transfer.Classification
}

type successorSearch struct {
	// SuccessorSearch belongs to a job until isComplete.
	transfer.SuccessorSearch
	isComplete bool
	// hasSuccessor means that the deletion marks a file or needs no mark. isSettled means that a later commit has done so.
	hasSuccessor, isSettled bool
}

// NewRenameMatcher returns a RenameMatcher that tracks no node yet.
func NewRenameMatcher(config RenameMatcherConfig) *RenameMatcher {
	return &RenameMatcher{
		RenameMatcherConfig: config, files: map[*tree.Node]*createdFile{}, searches: map[*tree.Node]*successorSearch{}, hasDeletions: config.Database.HasDeletions(),
	}
}

// IsSearching reports whether a job is running.
func (r *RenameMatcher) IsSearching() bool { return r.isRunning }

func (r *RenameMatcher) forgetNode(node *tree.Node) { delete(r.files, node) }

// getFileType returns the extension of the file node. For a member, it is that of the package and the relative path.
func getFileType(side tree.Side, node *tree.Node) string {
	if root := tree.FindPackage(side, node); root != nil {
		return path.Join(path.Ext(root.GetPath(side)), tree.GetRelativePath(side, root, node))
	}
	return path.Ext(node.GetPath(side))
}

// trackNode ends a search with its deletion. A deleted file has one successor, so it then leaves the index.
func (r *RenameMatcher) trackNode(node *tree.Node) {
	if search := r.searches[node]; search != nil && !node.IsDeletedLocally() {
		if delete(r.searches, node); search.hasSuccessor {
			r.Database.RemoveDeletion(search.Classification.Revision.FileID)
		}
	}
	if node.Kind == localfs.KindFile && node.Local == nil && node.Remote == nil {
		r.Database.DeleteCreation(node.ID)
	}
}

// recordSave runs when a put of node is acknowledged. evidence is its last comparison, or nil.
func (r *RenameMatcher) recordSave(node *tree.Node, evidence *transfer.Classification) {
	if r.files[node] != nil && r.files[node].isRecorded || r.Database.HasCreation(node.ID) {
		r.Database.SetCreation(node.ID, r.State.CommittedSeq)
	}
	if evidence != nil && evidence.IsRenamed {
		r.Database.RemoveDeletion(evidence.Revision.FileID)
		if search := r.searches[r.Trees.FindByFileID(evidence.Revision.FileID)]; search != nil {
			search.isSettled = true
		}
	}
}

// getCreatedFile drops the evidence about an earlier content of node.
func (r *RenameMatcher) getCreatedFile(node *tree.Node) *createdFile {
	if file := r.files[node]; file == nil || file.contentID != node.Local.ID {
		r.files[node] = &createdFile{contentID: node.Local.ID}
	}
	return r.files[node]
}

func (r *RenameMatcher) completeComparison(node *tree.Node, result *transfer.File) {
	file, classification := r.getCreatedFile(node), result.Classification
	switch {
	case file.contentID != result.Content.ID:
	case classification.IsSearch:
		file.isSearched = true
		for _, match := range classification.Originals {
			file.originals = statedb.AddMatch(file.originals, match)
		}
	case file.comparisons == nil:
		file.comparisons = map[statedb.Revision]*transfer.Classification{classification.Revision: classification}
	default:
		file.comparisons[classification.Revision] = classification
	}
}

// requestJob returns workqueue.ErrPostponed, or nil if no job can read node.
func (r *RenameMatcher) requestJob(ctx context.Context, node *tree.Node, classification transfer.Classification) error {
	if !r.Comparer.canCompare(node) {
		return nil
	}
	return r.Comparer.startComparison(ctx, node, &classification, r.completeComparison)
}

// compareRenamedSave returns the completed classification if the local file node was made from one of its versions, and otherwise nil.
// It returns workqueue.ErrPostponed until a job has completed it.
func (r *RenameMatcher) compareRenamedSave(ctx context.Context, node *tree.Node, classification transfer.Classification) (*transfer.Classification, error) {
	evidence := r.getCreatedFile(node).comparisons[classification.Revision]
	if evidence == nil {
		classification.Device, classification.IsRenamed = r.Session.GetIdentity().Device, true
		return nil, r.requestJob(ctx, node, classification)
	}
	if !evidence.IsRelated {
		return nil, nil
	}
	return evidence, nil
}

// findDeletedOriginal takes an entry that is new at its path. It returns the comparison with the deleted file that node was made from, or nil.
func (r *RenameMatcher) findDeletedOriginal(ctx context.Context, node *tree.Node) (*transfer.Classification, error) {
	if node.Kind != localfs.KindFile || names.IsGitObject(node.GetPath(tree.Local)) || node.Remote != nil && getFileType(tree.Remote, node) == getFileType(tree.Local, node) {
		return nil, nil
	}
	file, database := r.getCreatedFile(node), r.Database
	if !file.isRecorded {
		file.isRecorded = true
		database.SetCreation(node.ID, uncommittedSeq)
	}
	if r.hasDeletions && !file.isSearched {
		return nil, r.requestJob(ctx, node, transfer.Classification{IsSearch: true})
	}
	for _, match := range file.originals {
		deletion, isFound := database.FindDeletion(match.ID)
		classification := r.Predecessors.DescribeDeparture(deletion.Path)
		if !isFound || classification == nil || classification.Revision.FileID != match.ID {
			// Another file has become its successor, so the index may offer further ones.
			database.RemoveDeletion(match.ID)
			file.isSearched, file.originals = !isFound, slices.DeleteFunc(file.originals, func(other statedb.Match[api.FileID]) bool { return other == match })
			return r.findDeletedOriginal(ctx, node)
		}
		if evidence, err := r.compareRenamedSave(ctx, node, *classification); evidence != nil || err != nil {
			return evidence, err
		}
	}
	return nil, nil
}

// LaunchSearches starts one job for all requests.
func (r *RenameMatcher) LaunchSearches(ctx context.Context) {
	if r.isRunning || len(r.requests) == 0 {
		return
	}
	searches, inputs := r.requests, make([]*transfer.SuccessorSearch, len(r.requests))
	for index, search := range searches {
		inputs[index] = &search.SuccessorSearch
	}
	r.requests, r.isRunning, r.hasDeletions = nil, true, true
	r.RunJob(func() { r.Transfers.SearchSuccessors(ctx, inputs) }, func() {
		r.isRunning = false
		r.Queue.ReportProgress()
		for _, search := range searches {
			search.isComplete = true
			for _, match := range search.Matches {
				if node := r.Trees.FindByID(match.ID); node != nil && node.Local != nil { // Its own lookup may have preceded the index entry.
					file := r.getCreatedFile(node)
					file.originals = statedb.AddMatch(file.originals, statedb.Match[api.FileID]{ID: search.Classification.Revision.FileID, Similarity: match.Similarity})
				}
			}
		}
	})
}

// requireSearch returns workqueue.ErrPostponed until a job has completed the search for the deleted file node.
func (r *RenameMatcher) requireSearch(node *tree.Node, formerPath string, classification transfer.Classification) (*successorSearch, error) {
	search := r.searches[node]
	if search == nil || search.Classification.Revision != classification.Revision || search.Path != formerPath {
		classification.Device = r.Session.GetIdentity().Device
		search = &successorSearch{SuccessorSearch: transfer.SuccessorSearch{Path: formerPath, Classification: &classification}}
		r.searches[node], r.requests = search, append(r.requests, search)
	}
	if !search.isComplete {
		return nil, workqueue.ErrPostponed
	}
	if search.Err != nil {
		delete(r.searches, node)
	}
	return search, search.Err
}

// FindRenamedSuccessor precedes the deletion of the remote file node from formerPath. It returns a file that was made from one of
// its versions and may lack its change, or nil. If no file was made from them yet, node stays in the index for findDeletedOriginal.
// isCommitting reports whether the commit of a file is being prepared.
func (r *RenameMatcher) FindRenamedSuccessor(ctx context.Context, node *tree.Node, formerPath string, isCommitting func(*tree.Node) bool) (successor *tree.Node, postponement error) {
	classification := r.Predecessors.DescribeDeparture(formerPath)
	if classification == nil || classification.Revision.FileID != node.FileID || names.IsGitObject(formerPath) || r.Trees.FindByPath(tree.Local, formerPath) != nil {
		return nil, nil
	}
	search, err := r.requireSearch(node, formerPath, *classification)
	if err != nil || search.isSettled {
		return nil, err
	}
	for _, match := range slices.Backward(search.Matches) {
		candidate := r.Trees.FindByID(match.ID)
		if candidate == nil || candidate.Kind != localfs.KindFile || !candidate.IsInLocalTree() {
			continue
		}
		if isCommitting(candidate) {
			postponement = workqueue.ErrPostponed
			continue
		}
		if candidate.Remote == nil || candidate.Revision < classification.GetForeignSeq() || !candidate.HasFlag(tree.AuthoredHere) {
			continue // If it is not committed yet, it will be compared with the indexed deletion.
		}
		switch evidence, err := r.compareRenamedSave(ctx, candidate, *classification); {
		case errors.Is(err, workqueue.ErrPostponed):
			postponement = err
		case evidence != nil && evidence.Verdict == descent.Contains:
			search.hasSuccessor = true
			return nil, nil
		case evidence != nil:
			successor = candidate
		}
	}
	search.hasSuccessor = successor != nil
	return successor, postponement
}
