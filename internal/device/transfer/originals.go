package transfer

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// SuccessorSearch finds the files created here that may have been made from a deleted file.
type SuccessorSearch struct {
	// Path and Classification describe the deleted file.
	Path           string
	Classification *Classification

	// Matches has the most similar files that were saved since the other device's revision.
	Matches []statedb.Match[tree.NodeID]
	// Err is set only if another attempt may succeed.
	Err error
}

// GetForeignSeq returns the seq of the newest revision by another device that the save must contain.
func (c *Classification) GetForeignSeq() api.Seq {
	if len(c.Predecessors) == 0 {
		return c.Handover.Revision.Seq
	}
	return c.Revision.Seq
}

// SearchSuccessors indexes the deleted files, and only then visits the created files, once for all searches.
// The engine records a created file before it queries the index. So at least one of the two sides finds each pair.
func (m *Manager) SearchSuccessors(ctx context.Context, searches []*SuccessorSearch) {
	byFileID, isIndexed, minSeq := map[api.FileID]*SuccessorSearch{}, map[uint64]bool{}, api.Seq(math.MaxInt64)
	for _, search := range searches {
		var deletion statedb.Deletion
		if deletion, search.Err = m.indexDeletion(ctx, search); search.Err == nil {
			byFileID[deletion.Revision.FileID], minSeq = search, min(minSeq, search.Classification.GetForeignSeq())
			for _, hash := range slices.Concat(deletion.Sketches...) {
				isIndexed[hash] = true
			}
		}
	}
	if len(isIndexed) == 0 {
		return
	}
	err := m.Database.VisitCreations(func(nodeID tree.NodeID, seq api.Seq) error {
		if seq < minSeq {
			return nil
		}
		sketches := m.findLocalSketches(nodeID)
		if !slices.ContainsFunc(slices.Concat(sketches...), func(hash uint64) bool { return isIndexed[hash] }) {
			return ctx.Err()
		}
		matches, err := m.Database.FindSimilarDeletions(sketches, func(fileID api.FileID) bool {
			return byFileID[fileID] != nil && byFileID[fileID].Classification.GetForeignSeq() <= seq
		})
		for _, match := range matches {
			search := byFileID[match.ID]
			search.Matches = statedb.AddMatch(search.Matches, statedb.Match[tree.NodeID]{ID: nodeID, Similarity: match.Similarity})
		}
		return errors.Join(err, ctx.Err())
	})
	for _, search := range byFileID {
		search.Err = err
	}
}

// indexDeletion takes the sketches of the versions that decide Classification.IsRelated, as far as the server has them.
func (m *Manager) indexDeletion(ctx context.Context, search *SuccessorSearch) (statedb.Deletion, error) {
	classification := *search.Classification
	deletion, _ := m.Database.FindDeletion(classification.Revision.FileID)
	if deletion.Revision == classification.Revision && deletion.Path == search.Path {
		return deletion, nil
	}
	deletion = statedb.Deletion{Revision: classification.Revision, Path: search.Path}
	run := m.newClassificationRun(&classification, descent.Version{})
	addVersion := func(fileID api.FileID, contentID block.Hash) (descent.Version, error) {
		version, err := run.openVersion(ctx, fileID, contentID)
		if err != nil {
			return version, err
		}
		sketches, err := descent.ComputeSketches(version)
		deletion.Sketches = append(deletion.Sketches, sketches...)
		return version, err
	}
	var earlier []statedb.Predecessor
	revision, err := addVersion(run.Revision.FileID, run.Revision.ContentID)
	if err == nil {
		earlier, err = run.resolvePredecessors(ctx, revision)
	}
	if len(earlier) == 0 && run.Handover != nil {
		earlier = run.Handover.Versions
	}
	if err == nil && len(earlier) > 0 && earlier[0].FileID != 0 {
		_, err = addVersion(earlier[0].FileID, earlier[0].ContentID)
	}
	if err != nil && !isPermanentFailure(err) {
		return deletion, err
	}
	m.Database.AddDeletion(deletion)
	return deletion, nil
}

// findLocalSketches returns nil for a file that cannot be read, and so cannot be compared either.
func (m *Manager) findLocalSketches(nodeID tree.NodeID) []descent.Sketch {
	list, _ := m.Database.FindBlockList(nodeID, tree.Local, block.Hash{})
	contentID := list.ContentID()
	if sketches, isFound := m.Database.FindSketches(nodeID, contentID); isFound {
		return sketches
	}
	filePath := m.LookupPath(nodeID)
	if filePath == "" {
		return nil
	}
	source, err := m.Filesystem.Open(filePath)
	if err != nil {
		return nil
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return nil
	}
	isHashed := info.Size == list.Size()
	if !isHashed {
		list = block.List{{Size: uint32(min(info.Size, math.MaxUint32))}}
	}
	sketches, err := descent.ComputeSketches(descent.Version{Blocks: list, Source: source})
	if err == nil && isHashed {
		m.Database.SetSketches(nodeID, contentID, sketches)
	}
	return sketches
}

// findOriginals completes a Classification with IsSearch.
func (r *classificationRun) findOriginals() error {
	sketches, err := descent.ComputeSketches(r.save)
	if err == nil {
		r.Originals, err = r.transfers.Database.FindSimilarDeletions(sketches, func(api.FileID) bool { return true })
	}
	return err
}
