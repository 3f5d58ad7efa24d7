package api

// MarksClusterVersion is the first cluster version that has supersession marks.
const MarksClusterVersion = 4

// ConflictKind is the type of a Conflict.
type ConflictKind string

const (
	// ConflictCopy links a conflict copy to its original. Deleting the copy, or OpResolve on it, ends the conflict.
	ConflictCopy ConflictKind = "copy"
	// ConflictSuperseded is a supersession mark: a save replaced a revision whose change it may not contain.
	// Only Conflict.NewEndOperation, or a purge of that revision, ends it.
	ConflictSuperseded ConflictKind = "superseded"
)

// Conflict is two versions of which a user has not chosen one yet. Each has the user, device and time of the save that it stands for.
type Conflict struct {
	Kind ConflictKind `json:"kind"`
	// Copy is the current state of the entry that received the later save.
	// In a supersession mark it has Op ChangeDelete or ChangePurge if that entry no longer exists.
	Copy FileInfo `json:"copy"`
	// Original has Op ChangeDelete if it is deleted, as when an edit outlived a concurrent delete.
	// In a supersession mark it is the superseded revision.
	Original FileInfo `json:"original"`
	// SupersededRevision is Original.Revision in a supersession mark.
	SupersededRevision Seq `json:"superseded_revision,omitempty"`
	// SupersededSeq is the last Seq at which SupersededRevision was current. The
	// other files of its package or database belong to it as they were at this Seq.
	SupersededSeq Seq `json:"superseded_seq,omitempty"`
}

// NewEndOperation ends the supersession mark c, unless it has ended or its entry has changed
// since it was listed. seq is a Seq from before the listing; it is the base of a directory.
func (c *Conflict) NewEndOperation(seq Seq) Operation {
	operation := NewDeleteOperation(c.Copy, seq)
	operation.Op, operation.SupersededFileID, operation.SupersededRevision = OpResolve, c.Original.FileID, c.SupersededRevision
	if c.Copy.Op != "" {
		operation.BaseRevision = 0
	}
	return operation
}

// ConflictList is one page of the unresolved conflicts of a namespace.
type ConflictList struct {
	Conflicts     []Conflict `json:"conflicts"`
	NextPageToken string     `json:"next_page_token,omitempty"`
}
