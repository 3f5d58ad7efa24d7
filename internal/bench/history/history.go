// Package history checks what the devices of one namespace sent and received
// against the promises in docs/operators/guarantees.md. It performs no I/O.
package history

import (
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Promise names a guarantee.
type Promise string

// The promises.
const (
	ThreeCopies       Promise = "P1"
	ExactRead         Promise = "P2"
	BaseCheck         Promise = "P3"
	RevisionRetention Promise = "P4"
	TotalOrder        Promise = "P5"
	DurableCommit     Promise = "P6"
	TimelyDelivery    Promise = "P7"
	// Recovery is the requirement that the cluster becomes healthy, and every device catches up, without an operator.
	Recovery Promise = "recovery"
	// Revocation is the requirement that no gateway accepts a token MaxRevocationDelay after its acknowledged revocation.
	Revocation Promise = "revocation"
	// TruthfulHealth is the requirement that a healthy cluster has three copies of every acknowledged block.
	TruthfulHealth Promise = "health"
)

// MaxDeliveryDelay is the bound of TimelyDelivery.
const MaxDeliveryDelay = 5 * time.Second

// MaxRevocationDelay is the bound of Revocation.
const MaxRevocationDelay = 5 * time.Second

// Violation is an observation that contradicts a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// NewViolation returns a Violation with a formatted detail.
func NewViolation(promise Promise, format string, arguments ...any) Violation {
	return Violation{Promise: promise, Detail: fmt.Sprintf(format, arguments...)}
}

// Outcome is what the author of a commit learned.
type Outcome uint8

const (
	// Unknown means that the commit failed or timed out. It may be applied at most once, at any later time.
	Unknown Outcome = iota
	// Acknowledged means that the commit was applied at Commit.Seq.
	Acknowledged
	// Conflict means that the commit was refused at Commit.ConflictIndex.
	Conflict
)

// Operation is the change that one step of a commit must produce.
type Operation struct {
	Op api.ChangeOp
	// FileID is 0 for a create.
	FileID api.FileID
	Base   api.Seq
	// Path is set for a create or move.
	Path string
	// ContentID is compared unless the operation is a delete or purge.
	ContentID block.Hash
	// ModifiedUnixNano, if not 0, distinguishes writes of equal content.
	ModifiedUnixNano int64
}

// Commit is one commit request, with all its retries. Times are on one monotonic clock.
type Commit struct {
	Device        string
	Operations    []Operation
	Start, End    time.Duration
	Outcome       Outcome
	Seq           api.Seq
	ConflictIndex int
}

// Read is a successful read of a file's current revision. It must start after
// the file's creation was committed. Revision is 0 if the file no longer existed.
type Read struct {
	FileID     api.FileID
	Revision   api.Seq
	Start, End time.Duration
}

// History is the record of one namespace since its creation.
type History struct {
	Commits []*Commit
	Reads   []Read
	// Journal holds the entries delivered to devices; index 0 is seq 1.
	Journal []*api.JournalEntry
}
