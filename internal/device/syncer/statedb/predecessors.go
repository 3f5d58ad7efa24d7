package statedb

import (
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// maxPredecessorCount bounds the comparisons of one save.
const maxPredecessorCount = 64

// Predecessor is an earlier version of a file, which an application on this device may still have in memory.
// Without ContentID it is the version of FileID that precedes the revision. The zero value is unrelated to the revision.
type Predecessor struct {
	FileID    api.FileID `json:"file_id,omitzero"`
	ContentID block.Hash `json:"content_id,omitzero"`
	// IsTakenHere means that a user of this device deleted it, or moved it from the path.
	IsTakenHere bool `json:"taken_here,omitempty"`
	// IsPackage stands for a whole package at the path.
	IsPackage bool `json:"package,omitempty"`
}

// Revision identifies a revision of a file, and its content.
type Revision struct {
	HistoryID string     `json:"history_id"`
	FileID    api.FileID `json:"file_id"`
	Seq       api.Seq    `json:"seq"`
	ContentID block.Hash `json:"content_id"`
}

// Handover is the change of another device's revision, which saves on this device have a part of.
type Handover struct {
	Revision Revision `json:"revision"`
	// Versions precede Revision.
	Versions []Predecessor `json:"versions"`
}

// Handovers has the Handover of a file before and after the commit of the content SaveID. Either may be nil.
type Handovers struct {
	Current *Handover  `json:"current,omitempty"`
	Next    *Handover  `json:"next,omitempty"`
	SaveID  block.Hash `json:"save_id,omitzero"`
}

// Select returns the Handover of a file that has the content contentID.
func (h Handovers) Select(contentID block.Hash) *Handover {
	if contentID == h.SaveID {
		return h.Next
	}
	return h.Current
}

// Predecessors is what the next save of a file or path is compared with.
type Predecessors struct {
	// Versions has the oldest first.
	Versions []Predecessor `json:"versions,omitempty"`
	// Revision is the other device's, while this device has only appended to it, changed its attributes, or taken it from its path.
	Revision Revision `json:"revision,omitzero"`
	// AppendedID is the last save that was found to be an append to Revision.
	AppendedID block.Hash `json:"appended_id,omitzero"`
	// OwnID is a losing save of this device that a resolution has made the file's content.
	OwnID block.Hash `json:"own_id,omitzero"`
	// Handovers outlast a save, unlike the other fields.
	Handovers Handovers `json:"handovers,omitzero"`
	// IsOwnRevision means that this device saved the Revision that it took from the path, so only Handovers apply.
	IsOwnRevision bool `json:"own_revision,omitempty"`
	// Members replaces Revision for a package. It has the other devices' revisions by relative path.
	Members map[string]Revision `json:"members,omitempty"`
	// SuccessorID has taken the path of the file, and is not known to contain Revision.
	SuccessorID tree.NodeID `json:"successor_id,omitempty"`
}

// AddVersion makes version the newest. It reports whether p has changed.
// Beyond maxPredecessorCount, an unrelated version stands for those that are dropped, so the next save gets a mark.
func (p *Predecessors) AddVersion(version Predecessor) bool {
	index := slices.IndexFunc(p.Versions, func(known Predecessor) bool {
		return known == version || !known.ContentID.IsZero() && known.ContentID == version.ContentID
	})
	switch {
	case index >= 0 && index == len(p.Versions)-1 && (version.IsTakenHere || !p.Versions[index].IsTakenHere):
		return false
	case index >= 0:
		version.FileID = p.Versions[index].FileID // That file is known to have had the content.
		version.IsTakenHere = version.IsTakenHere && p.Versions[index].IsTakenHere
		p.Versions = slices.Delete(p.Versions, index, index+1)
	case len(p.Versions) >= maxPredecessorCount:
		p.Versions = slices.Replace(p.Versions, 1, 3, Predecessor{IsTakenHere: p.Versions[1].IsTakenHere && p.Versions[2].IsTakenHere})
	}
	p.Versions = append(p.Versions, version)
	return true
}

// PredecessorKey selects the Predecessors of a file or of a path.
type PredecessorKey []byte

// NewFileKey returns the key that follows a file through moves.
func NewFileKey(fileID api.FileID) PredecessorKey {
	return binary.BigEndian.AppendUint64([]byte{predecessorPrefix}, uint64(fileID))
}

// NewPathKey returns the key that stays at a local path when another file takes it.
func NewPathKey(path string) PredecessorKey {
	return encodePathKey(predecessorPrefix, api.FoldName(path))
}

// FindPredecessors returns the zero value if there is no record. An unreadable record gives an unrelated predecessor.
func (d *Database) FindPredecessors(key PredecessorKey) (predecessors Predecessors, isFound bool) {
	encoded, err := d.readValue(key)
	if err != nil || encoded != nil && json.Unmarshal(encoded, &predecessors) != nil {
		return Predecessors{Versions: []Predecessor{{}}}, true
	}
	return predecessors, encoded != nil
}

// SetPredecessors is durable with the next durable Save, which also reports a failure of the store.
func (d *Database) SetPredecessors(key PredecessorKey, predecessors Predecessors) {
	d.setRecord(key, predecessors)
}

// DeletePredecessors is durable like SetPredecessors.
func (d *Database) DeletePredecessors(key PredecessorKey) {
	if _, isFound := d.FindPredecessors(key); isFound {
		_ = d.store.Delete(key, pebble.NoSync)
	}
}

// Mark is an open supersession mark on the server.
type Mark struct {
	// FileID, Path and User describe the save.
	FileID api.FileID `json:"file_id"`
	Path   string     `json:"path"`
	User   string     `json:"user"`

	SupersededFileID   api.FileID `json:"superseded_file_id"`
	SupersededRevision api.Seq    `json:"superseded_revision"`
	// IsLost means that only a former history has the mark. A resubmitted save over the same revision repeats it.
	IsLost bool `json:"lost,omitempty"`
}

// HasSupersededVersion reports whether a file is known to have had other content before its current revision.
func (d *Database) HasSupersededVersion(fileID api.FileID) bool {
	versions, _ := d.readValue(encodeVersionKey(fileID))
	return len(versions) > 0
}
