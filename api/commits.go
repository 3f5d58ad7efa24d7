package api

import "github.com/tessera-drive/tessera/block"

// Op is the type of an Operation.
type Op string

const (
	// OpPut creates or replaces a file with Blocks or Pages.
	OpPut Op = "put"
	// OpSymlink creates or replaces a symlink to Target.
	OpSymlink Op = "symlink"
	// OpMkdir creates a directory. If it exists, the operation succeeds and changes nothing.
	OpMkdir Op = "mkdir"
	// OpDelete deletes the target, with everything beneath a directory.
	OpDelete Op = "delete"
	// OpMove moves the target to Destination, which must be unoccupied or another spelling of the target.
	OpMove Op = "move"
	// OpCopy creates or replaces the target with Source as of SourceRevision (0 is current), in the same namespace.
	OpCopy Op = "copy"
	// OpRestore gives the target the state that it had at SourceRevision, as a
	// new revision. With BaseRevision 0 it undeletes, keeping the FileID. For a
	// directory it restores only the directory entry; the SDK restores subtrees.
	OpRestore Op = "restore"
	// OpResolve clears the target's ConflictOf, as a new revision. With SupersededRevision it ends that
	// mark instead, which makes no revision; BaseRevision is then 0 if the target is deleted.
	OpResolve Op = "resolve"
	// OpCheck changes nothing. The commit conflicts unless the target exists with BaseRevision.
	OpCheck Op = "check"
)

// Operation is one step of a commit. Steps run in order, and each sees the
// effect of those before it. Missing parent directories are created.
type Operation struct {
	Op Op `json:"op"`
	// FileID selects an existing target wherever it now is; Path is then ignored.
	// Otherwise the target is Path, relative to ParentID or to the root.
	FileID   FileID `json:"file_id,omitzero"`
	ParentID FileID `json:"parent_id,omitzero"`
	Path     string `json:"path,omitempty"`
	// BaseRevision is the target's revision before this commit; 0 requires that
	// it does not exist. For a directory it is any Seq that the author has seen:
	// a move conflicts if the directory itself changed later, and a delete or check also
	// if anything beneath it did.
	BaseRevision Seq `json:"base_revision"`

	// Blocks is the content of a file of at most block.PageLength blocks. A
	// longer file names staged Pages instead, all full except the last.
	Blocks []BlockClaim `json:"blocks,omitempty"`
	Pages  []block.Hash `json:"pages,omitempty"`
	Attributes
	// ConflictOf marks the target of a put, symlink, mkdir, move, copy or undeletion as a conflict
	// copy of another entry, which may be deleted. Later revisions keep the mark.
	ConflictOf FileID `json:"conflict_of,omitzero"`
	// SupersededRevision adds a supersession mark to a put, symlink, copy or move: the result may not contain the change
	// of that revision. It is a revision of the target, or of the file or symlink SupersededFileID if the save
	// replaces another entry. It needs MarksClusterVersion.
	SupersededRevision Seq    `json:"superseded_revision,omitempty"`
	SupersededFileID   FileID `json:"superseded_file_id,omitzero"`

	// Destination is relative to DestinationParentID or to the root.
	DestinationParentID FileID `json:"destination_parent_id,omitzero"`
	Destination         string `json:"destination,omitempty"`

	// SourceFileID selects the source of a copy wherever it is; Source is then ignored.
	SourceFileID   FileID `json:"source_file_id,omitzero"`
	Source         string `json:"source,omitempty"`
	SourceRevision Seq    `json:"source_revision,omitempty"`
}

// NewDeleteOperation deletes file, as read at seq, unless it or anything beneath it has changed since.
func NewDeleteOperation(file FileInfo, seq Seq) Operation {
	if file.Kind != KindDirectory {
		seq = file.Revision
	}
	return Operation{Op: OpDelete, FileID: file.FileID, BaseRevision: seq}
}

// CommitRequest is an atomic list of operations that takes one Seq, or none if
// it is refused or changes nothing. Under an idempotency key, two requests are
// the same if they differ only in upload tokens and attached block frames.
type CommitRequest struct {
	Operations []Operation `json:"operations"`
	// HistoryID, if set, refuses the commit unless the base revisions belong to the current history.
	HistoryID string `json:"history_id,omitempty"`
	// KeepLogs states that the caller maintains the logs of databases: the siblings with DatabaseLogSuffixes. Otherwise a put,
	// copy, move or restore that replaces a database conflicts with a log that is not empty, unless the commit writes or deletes it.
	KeepLogs bool `json:"keep_logs"` // Always encoded, because a gateway of cluster version 3 may take its absence for true.
}

// FileResult identifies the revision that an operation produced.
type FileResult struct {
	FileID   FileID `json:"file_id"`
	Revision Seq    `json:"revision"`
}

// CommitResult acknowledges a durable commit.
type CommitResult struct {
	Seq Seq `json:"seq"`
	// Files has one element for each operation.
	Files []FileResult `json:"files"`
}
