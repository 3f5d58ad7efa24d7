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
	// MarkSeq is the commit that added the supersession mark.
	MarkSeq Seq `json:"mark_seq,omitempty"`
	// Document is the path of the package or primary file to which Copy belongs, or else of Copy. The marks of one document end together.
	Document string `json:"document,omitempty"`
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

// KeptVersion is a user's choice for a supersession mark.
type KeptVersion string

const (
	// KeepCurrent changes no file.
	KeepCurrent KeptVersion = "current"
	// KeepSuperseded makes the superseded version the next revision of its document.
	// It is refused with CodeInvalidState if that would replace or remove what was committed after Conflict.MarkSeq.
	KeepSuperseded KeptVersion = "superseded"
	// KeepBoth saves the superseded version beside its document.
	KeepBoth KeptVersion = "both"
)

// ResolutionRequest asks for the commit that ends supersession marks.
type ResolutionRequest struct {
	Keep KeptVersion `json:"keep"`
	// Marks are elements of a ConflictList. With KeepSuperseded, those of one document have one SupersededSeq.
	Marks []Conflict `json:"marks"`
	// Seq is the state that the user has seen, in the history HistoryID, which may be empty.
	Seq       Seq    `json:"seq"`
	HistoryID string `json:"history_id,omitempty"`
}

// Validate returns a *Problem if r is malformed or has more marks than a commit can end.
func (r *ResolutionRequest) Validate() error {
	switch {
	case r.Keep != KeepCurrent && r.Keep != KeepSuperseded && r.Keep != KeepBoth:
		return NewProblem(CodeInvalidRequest, "keep is %.50q, expected %s, %s or %s", r.Keep, KeepCurrent, KeepSuperseded, KeepBoth)
	case len(r.Marks) == 0 || r.Seq == 0:
		return NewProblem(CodeInvalidRequest, "request has %d marks and seq %d, expected neither to be 0", len(r.Marks), r.Seq)
	case len(r.Marks) > MaxOperationsPerCommit:
		return NewProblem(CodeTooLarge, "request has %d marks, the limit is %d", len(r.Marks), MaxOperationsPerCommit)
	}
	for index := range r.Marks {
		if mark := &r.Marks[index]; mark.SupersededRevision == 0 || mark.SupersededSeq < mark.SupersededRevision || mark.MarkSeq <= mark.SupersededSeq ||
			min(mark.Copy.FileID, mark.Original.FileID) <= RootID {
			return NewProblem(CodeInvalidRequest, "marks[%d] is not a listed supersession mark", index)
		}
	}
	return nil
}

// ResolutionPlan is one commit. It conflicts if a mark has ended, or if a document has changed since ResolutionRequest.Seq.
type ResolutionPlan struct {
	Operations []Operation `json:"operations"`
	// CopyPaths are the paths at which KeepBoth saves the superseded versions.
	CopyPaths []string `json:"copy_paths,omitempty"`
}
