package engine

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
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// uncommittedSeq makes a created file a candidate for every deletion.
const uncommittedSeq = math.MaxInt64

// renamedSaves pairs a file that was saved under another name with its deleted original. The steps come in either order, and only the bytes connect them.
// Each deleted file with another device's change enters an index of sketches. Its deletion waits until the files that were created here
// have been looked up in that index, and each later file is looked up before its commit. The most similar pairs are then compared in full.
type renamedSaves struct {
	*syncedDirectory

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

func newRenamedSaves(directory *syncedDirectory) *renamedSaves {
	return &renamedSaves{
		syncedDirectory: directory, files: map[*tree.Node]*createdFile{}, searches: map[*tree.Node]*successorSearch{},
		hasDeletions: directory.config.Database.HasDeletions(),
	}
}

// getFileType returns the extension of the file node. For a member, it is that of the package and the relative path.
func getFileType(side tree.Side, node *tree.Node) string {
	if root := tree.FindPackage(side, node); root != nil {
		return path.Join(path.Ext(root.GetPath(side)), tree.GetRelativePath(side, root, node))
	}
	return path.Ext(node.GetPath(side))
}

// trackNode ends a search with its deletion. A deleted file has one successor, so it then leaves the index.
func (r *renamedSaves) trackNode(node *tree.Node) {
	if search := r.searches[node]; search != nil && !node.IsDeletedLocally() {
		if delete(r.searches, node); search.hasSuccessor {
			r.config.Database.RemoveDeletion(search.Classification.Revision.FileID)
		}
	}
	if node.Kind == localfs.KindFile && node.Local == nil && node.Remote == nil {
		r.config.Database.DeleteCreation(node.ID)
	}
}

// recordSave runs when a put of node is acknowledged.
func (r *renamedSaves) recordSave(node *tree.Node) {
	if r.files[node] != nil && r.files[node].isRecorded || r.config.Database.HasCreation(node.ID) {
		r.config.Database.SetCreation(node.ID, r.state.CommittedSeq)
	}
	if save := r.classifier.saves[node]; save.Classification != nil && save.IsRenamed {
		r.config.Database.RemoveDeletion(save.Revision.FileID)
		if search := r.searches[r.trees.FindByFileID(save.Revision.FileID)]; search != nil {
			search.isSettled = true
		}
	}
}

// getCreatedFile drops the evidence about an earlier content of node.
func (r *renamedSaves) getCreatedFile(node *tree.Node) *createdFile {
	if file := r.files[node]; file == nil || file.contentID != node.Local.ID {
		r.files[node] = &createdFile{contentID: node.Local.ID}
	}
	return r.files[node]
}

func (r *renamedSaves) completeComparison(node *tree.Node, result *transfer.File) {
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

// requestJob returns errPostponed, or nil if no job can read node.
func (r *renamedSaves) requestJob(ctx context.Context, node *tree.Node, classification transfer.Classification) error {
	if r.classifier.failureCounts[node] >= maxFailedComparisonCount || node.NeedsHash() {
		return nil
	}
	_ = r.classifier.startJob(ctx, node, &classification) // If its lane is full, a later pass starts it.
	return errPostponed
}

// compareRenamedSave returns the completed classification if the local file node was made from one of its versions, and otherwise nil.
// It returns errPostponed until a job has completed it.
func (r *renamedSaves) compareRenamedSave(ctx context.Context, node *tree.Node, classification transfer.Classification) (*transfer.Classification, error) {
	evidence := r.getCreatedFile(node).comparisons[classification.Revision]
	if evidence == nil {
		classification.Device, classification.IsRenamed = r.remote.identity.Device, true
		return nil, r.requestJob(ctx, node, classification)
	}
	if !evidence.IsRelated {
		return nil, nil
	}
	return evidence, nil
}

// findDeletedOriginal takes an entry that is new at its path. It returns the comparison with the deleted file that node was made from, or nil.
func (r *renamedSaves) findDeletedOriginal(ctx context.Context, node *tree.Node) (*transfer.Classification, error) {
	if node.Kind != localfs.KindFile || names.IsGitObject(node.GetPath(tree.Local)) || node.Remote != nil && getFileType(tree.Remote, node) == getFileType(tree.Local, node) {
		return nil, nil
	}
	file, database := r.getCreatedFile(node), r.config.Database
	if !file.isRecorded {
		file.isRecorded = true
		database.SetCreation(node.ID, uncommittedSeq)
	}
	if r.hasDeletions && !file.isSearched {
		return nil, r.requestJob(ctx, node, transfer.Classification{IsSearch: true})
	}
	for _, match := range file.originals {
		deletion, isFound := database.FindDeletion(match.ID)
		classification := r.predecessors.describeDeparture(deletion.Path)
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

// launchSearches starts one job for all requests.
func (r *renamedSaves) launchSearches(ctx context.Context) {
	if r.isRunning || len(r.requests) == 0 {
		return
	}
	searches, inputs := r.requests, make([]*transfer.SuccessorSearch, len(r.requests))
	for index, search := range searches {
		inputs[index] = &search.SuccessorSearch
	}
	r.requests, r.isRunning, r.hasDeletions = nil, true, true
	newJobStarter(r.config, r.Inbox)(func() { r.transfers.SearchSuccessors(ctx, inputs) }, func() {
		r.isRunning, r.queue.hasProgress = false, true
		for _, search := range searches {
			search.isComplete = true
			for _, match := range search.Matches {
				if node := r.trees.FindByID(match.ID); node != nil && node.Local != nil { // Its own lookup may have preceded the index entry.
					file := r.getCreatedFile(node)
					file.originals = statedb.AddMatch(file.originals, statedb.Match[api.FileID]{ID: search.Classification.Revision.FileID, Similarity: match.Similarity})
				}
			}
		}
	})
}

// requireSearch returns errPostponed until a job has completed the search for the deleted file node.
func (r *renamedSaves) requireSearch(node *tree.Node, formerPath string, classification transfer.Classification) (*successorSearch, error) {
	search := r.searches[node]
	if search == nil || search.Classification.Revision != classification.Revision || search.Path != formerPath {
		classification.Device = r.remote.identity.Device
		search = &successorSearch{SuccessorSearch: transfer.SuccessorSearch{Path: formerPath, Classification: &classification}}
		r.searches[node], r.requests = search, append(r.requests, search)
	}
	if !search.isComplete {
		return nil, errPostponed
	}
	if search.Err != nil {
		delete(r.searches, node)
	}
	return search, search.Err
}

// findRenamedSuccessor precedes the deletion of the remote file node from formerPath. It returns a file that was made from one of
// its versions and may lack its change, or nil. If no file was made from them yet, node stays in the index for findDeletedOriginal.
func (u *uploader) findRenamedSuccessor(ctx context.Context, node *tree.Node, formerPath string) (successor *tree.Node, postponement error) {
	classification, renamed := u.predecessors.describeDeparture(formerPath), u.classifier.renamedSaves
	if classification == nil || classification.Revision.FileID != node.FileID || names.IsGitObject(formerPath) || u.trees.FindByPath(tree.Local, formerPath) != nil {
		return nil, nil
	}
	search, err := renamed.requireSearch(node, formerPath, *classification)
	if err != nil || search.isSettled {
		return nil, err
	}
	for _, match := range slices.Backward(search.Matches) {
		candidate := u.trees.FindByID(match.ID)
		if candidate == nil || candidate.Kind != localfs.KindFile || !candidate.IsInLocalTree() {
			continue
		}
		if u.commits.isBatched(candidate) || u.isReserved(candidate.FindDocument()) {
			postponement = errPostponed
			continue
		}
		if candidate.Remote == nil || candidate.Revision < classification.GetForeignSeq() || !candidate.HasFlag(tree.AuthoredHere) {
			continue // If it is not committed yet, it will be compared with the indexed deletion.
		}
		switch evidence, err := renamed.compareRenamedSave(ctx, candidate, *classification); {
		case errors.Is(err, errPostponed):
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
