package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// These records pair a new file with the deleted file that it was made from. Each key starts with candidatePrefix:
//
//	"c" node ID        the last commit of a file that was created here
//	"s" node ID        the sketches of that file, once a search has needed them
//	"d" file ID        Deletion
//	"w" hash, file ID  nothing: the index of the sketches of each Deletion
const (
	candidatePrefix = 'h'
	creationKind    = 'c'
	sketchKind      = 's'
	deletionKind    = 'd'
	postingKind     = 'w'

	// maxPostingCount bounds the deletions that one hash selects. A hash that more of them have does not distinguish them.
	maxPostingCount = 64
	// MaxMatchCount is the number of most similar files that one file is compared with.
	MaxMatchCount = 8
)

// Deletion is a file with another device's change that a user here has deleted. The Predecessors of Path describe it.
type Deletion struct {
	Revision Revision         `json:"revision"`
	Path     string           `json:"path"`
	Sketches []descent.Sketch `json:"sketches"`
}

// Match is a file that is similar to another one.
type Match[ID cmp.Ordered] struct {
	ID         ID
	Similarity float64
}

// AddMatch returns the MaxMatchCount most similar of matches and match, the most similar first.
func AddMatch[ID cmp.Ordered](matches []Match[ID], match Match[ID]) []Match[ID] {
	matches = append(slices.DeleteFunc(matches, func(known Match[ID]) bool { return known.ID == match.ID }), match)
	slices.SortFunc(matches, func(left, right Match[ID]) int {
		return cmp.Or(cmp.Compare(right.Similarity, left.Similarity), cmp.Compare(right.ID, left.ID))
	})
	return matches[:min(len(matches), MaxMatchCount)]
}

type cachedSketches struct {
	ContentID block.Hash       `json:"content_id"`
	Sketches  []descent.Sketch `json:"sketches"`
}

func encodeCandidateKey(kind byte, values ...uint64) []byte {
	key := append(make([]byte, 0, 18), candidatePrefix, kind)
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

func (d *Database) openCandidateIterator(kind byte) (*pebble.Iterator, error) {
	return d.store.NewIter(&pebble.IterOptions{LowerBound: encodeCandidateKey(kind), UpperBound: encodeCandidateKey(kind + 1)})
}

// findRecord reports whether key has a readable record.
func (d *Database) findRecord(key []byte, record any) bool {
	encoded, _ := d.readValue(key)
	return encoded != nil && json.Unmarshal(encoded, record) == nil
}

// setRecord is durable with the next durable Save, which also reports a failure of the store.
func (d *Database) setRecord(key []byte, record any) {
	if encoded, err := json.Marshal(record); err == nil { // No field of a record can fail.
		_ = d.store.Set(key, encoded, pebble.NoSync)
	}
}

// SetCreation records that the file nodeID was created here, and is last committed at or before seq. It is durable like SetPredecessors.
func (d *Database) SetCreation(nodeID tree.NodeID, seq api.Seq) {
	_ = d.store.Set(encodeCandidateKey(creationKind, uint64(nodeID)), binary.AppendUvarint(nil, uint64(seq)), pebble.NoSync)
}

// HasCreation reports whether SetCreation has recorded nodeID.
func (d *Database) HasCreation(nodeID tree.NodeID) bool {
	value, _ := d.readValue(encodeCandidateKey(creationKind, uint64(nodeID)))
	return value != nil
}

// DeleteCreation also deletes the sketches of nodeID.
func (d *Database) DeleteCreation(nodeID tree.NodeID) {
	if d.HasCreation(nodeID) {
		_ = d.store.Delete(encodeCandidateKey(creationKind, uint64(nodeID)), pebble.NoSync)
		_ = d.store.Delete(encodeCandidateKey(sketchKind, uint64(nodeID)), pebble.NoSync)
	}
}

// VisitCreations calls visit for each record of SetCreation, until visit fails.
func (d *Database) VisitCreations(visit func(nodeID tree.NodeID, seq api.Seq) error) error {
	iterator, err := d.openCandidateIterator(creationKind)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		seq, _ := binary.Uvarint(iterator.Value())
		err = visit(tree.NodeID(binary.BigEndian.Uint64(iterator.Key()[2:])), api.Seq(seq))
	}
	return errors.Join(err, iterator.Close())
}

// FindSketches returns what SetSketches has stored for the content contentID of nodeID.
func (d *Database) FindSketches(nodeID tree.NodeID, contentID block.Hash) (sketches []descent.Sketch, isFound bool) {
	var cached cachedSketches
	isFound = d.findRecord(encodeCandidateKey(sketchKind, uint64(nodeID)), &cached)
	return cached.Sketches, isFound && cached.ContentID == contentID
}

// SetSketches replaces the sketches of nodeID.
func (d *Database) SetSketches(nodeID tree.NodeID, contentID block.Hash, sketches []descent.Sketch) {
	d.setRecord(encodeCandidateKey(sketchKind, uint64(nodeID)), cachedSketches{contentID, sketches})
}

// HasDeletions is also true if the store fails.
func (d *Database) HasDeletions() bool {
	iterator, err := d.openCandidateIterator(deletionKind)
	if err != nil {
		return true
	}
	isFound := iterator.First()
	return iterator.Close() != nil || isFound
}

// FindDeletion returns the record of AddDeletion for fileID.
func (d *Database) FindDeletion(fileID api.FileID) (deletion Deletion, isFound bool) {
	isFound = d.findRecord(encodeCandidateKey(deletionKind, uint64(fileID)), &deletion)
	return deletion, isFound
}

// AddDeletion stores and indexes deletion, in place of an earlier one of its file. It is durable like SetPredecessors.
func (d *Database) AddDeletion(deletion Deletion) {
	fileID := deletion.Revision.FileID
	d.RemoveDeletion(fileID)
	d.setRecord(encodeCandidateKey(deletionKind, uint64(fileID)), deletion)
	for _, hash := range slices.Concat(deletion.Sketches...) {
		_ = d.store.Set(encodeCandidateKey(postingKind, hash, uint64(fileID)), nil, pebble.NoSync)
	}
}

// RemoveDeletion undoes AddDeletion.
func (d *Database) RemoveDeletion(fileID api.FileID) {
	deletion, isFound := d.FindDeletion(fileID)
	if !isFound {
		return
	}
	for _, hash := range slices.Concat(deletion.Sketches...) {
		_ = d.store.Delete(encodeCandidateKey(postingKind, hash, uint64(fileID)), pebble.NoSync)
	}
	_ = d.store.Delete(encodeCandidateKey(deletionKind, uint64(fileID)), pebble.NoSync)
}

// FindSimilarDeletions returns the deletions that are most similar to sketches, among those for which isEligible is true.
func (d *Database) FindSimilarDeletions(sketches []descent.Sketch, isEligible func(api.FileID) bool) (matches []Match[api.FileID], _ error) {
	iterator, err := d.openCandidateIterator(postingKind)
	if err != nil {
		return nil, err
	}
	weights := map[api.FileID]float64{} // A hash that few deletions have weighs more.
	var fileIDs []api.FileID
	for _, hash := range slices.Concat(sketches...) {
		prefix := encodeCandidateKey(postingKind, hash)
		fileIDs = fileIDs[:0]
		for iterator.SeekGE(prefix); iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix) && len(fileIDs) < maxPostingCount; iterator.Next() {
			if fileID := api.FileID(binary.BigEndian.Uint64(iterator.Key()[len(prefix):])); isEligible(fileID) {
				fileIDs = append(fileIDs, fileID)
			}
		}
		for _, fileID := range fileIDs {
			weights[fileID] += 1 / float64(len(fileIDs))
		}
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	fileIDs = slices.SortedFunc(maps.Keys(weights), func(left, right api.FileID) int {
		return cmp.Or(cmp.Compare(weights[right], weights[left]), cmp.Compare(right, left))
	})
	for _, fileID := range fileIDs[:min(len(fileIDs), 2*MaxMatchCount)] {
		deletion, _ := d.FindDeletion(fileID)
		if similarity := descent.EstimateSimilarity(sketches, deletion.Sketches); similarity > 0 {
			matches = AddMatch(matches, Match[api.FileID]{fileID, similarity})
		}
	}
	return matches, nil
}
