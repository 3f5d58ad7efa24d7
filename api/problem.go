package api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tessera-drive/tessera/block"
)

// Code is the stable, machine-readable reason of a Problem.
type Code string

// Problem codes. statusByCode holds the HTTP status of each.
const (
	CodeInvalidRequest       Code = "invalid_request"
	CodeInvalidPath          Code = "invalid_path"
	CodeInvalidBlock         Code = "invalid_block" // Wrong hash or size, or a truncated frame.
	CodeUnauthenticated      Code = "unauthenticated"
	CodeForbidden            Code = "forbidden"
	CodePasswordRequired     Code = "password_required" // The share link's password is missing or wrong.
	CodeTooManyAttempts      Code = "too_many_attempts" // Of a share link's password.
	CodeNotFound             Code = "not_found"
	CodeNamespaceNotFound    Code = "namespace_not_found" // Also for a caller who is not a member.
	CodeMethodNotAllowed     Code = "method_not_allowed"
	CodeAlreadyExists        Code = "already_exists"
	CodeInvalidState         Code = "invalid_state"    // Valid in form, but refused in the current state.
	CodeUpgradePending       Code = "upgrade_pending"  // The feature needs a later cluster version.
	CodeFutureCursor         Code = "future_cursor"    // The seq is beyond the end of the journal.
	CodeHistoryMismatch      Code = "history_mismatch" // The history ID is not the cluster's.
	CodeMissingBlocks        Code = "missing_blocks"   // Upload MissingBlocks, stage MissingPages and retry.
	CodePurged               Code = "purged"
	CodeConflict             Code = "conflict"
	CodeTooLarge             Code = "too_large"
	CodeRangeNotSatisfiable  Code = "range_not_satisfiable"
	CodeIdempotencyKeyReused Code = "idempotency_key_reused"
	CodeLocked               Code = "locked"
	CodePreconditionRequired Code = "precondition_required"
	CodeOverloaded           Code = "overloaded"
	CodeInternal             Code = "internal"
	CodeBlockLost            Code = "block_lost" // No copy exists, so a retry does not help.
	CodeUnavailable          Code = "unavailable"
	CodeStorageFull          Code = "storage_full"
	CodeQuotaExceeded        Code = "quota_exceeded"
	CodeNamespaceArchived    Code = "namespace_archived"
)

var statusByCode = map[Code]int{
	CodeInvalidRequest:       http.StatusBadRequest,
	CodeInvalidPath:          http.StatusBadRequest,
	CodeInvalidBlock:         http.StatusBadRequest,
	CodeUnauthenticated:      http.StatusUnauthorized,
	CodeForbidden:            http.StatusForbidden,
	CodePasswordRequired:     http.StatusForbidden,
	CodeTooManyAttempts:      http.StatusTooManyRequests,
	CodeNotFound:             http.StatusNotFound,
	CodeNamespaceNotFound:    http.StatusNotFound,
	CodeMethodNotAllowed:     http.StatusMethodNotAllowed,
	CodeAlreadyExists:        http.StatusConflict,
	CodeInvalidState:         http.StatusConflict,
	CodeUpgradePending:       http.StatusConflict,
	CodeFutureCursor:         http.StatusConflict,
	CodeHistoryMismatch:      http.StatusConflict,
	CodeMissingBlocks:        http.StatusConflict,
	CodePurged:               http.StatusGone,
	CodeConflict:             http.StatusPreconditionFailed,
	CodeTooLarge:             http.StatusRequestEntityTooLarge,
	CodeRangeNotSatisfiable:  http.StatusRequestedRangeNotSatisfiable,
	CodeIdempotencyKeyReused: http.StatusUnprocessableEntity,
	CodeLocked:               http.StatusLocked,
	CodePreconditionRequired: http.StatusPreconditionRequired,
	CodeOverloaded:           http.StatusTooManyRequests,
	CodeInternal:             http.StatusInternalServerError,
	CodeBlockLost:            http.StatusInternalServerError,
	CodeUnavailable:          http.StatusServiceUnavailable,
	CodeStorageFull:          http.StatusInsufficientStorage,
	CodeQuotaExceeded:        http.StatusInsufficientStorage,
	CodeNamespaceArchived:    http.StatusConflict,
}

// IsOutOfSpace reports whether c refuses new data until an administrator acts. Such a refusal is not recorded under an idempotency key.
func (c Code) IsOutOfSpace() bool { return c == CodeStorageFull || c == CodeQuotaExceeded }

// Problem is the body of every error response (RFC 9457), and the error type of the SDK.
type Problem struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// CurrentRevision accompanies CodeConflict. It is 0 if the target does not exist.
	CurrentRevision *Seq `json:"current_revision,omitempty"`
	// OperationIndex is the first operation of a commit that was refused.
	OperationIndex *int `json:"operation_index,omitempty"`
	// MissingBlocks and MissingPages accompany CodeMissingBlocks.
	MissingBlocks []block.Hash `json:"missing_blocks,omitempty"`
	MissingPages  []block.Hash `json:"missing_pages,omitempty"`
	// FileIDs accompanies CodeInvalidState for a purge of a path that several files have had.
	FileIDs []FileID `json:"file_ids,omitempty"`
	// Lock accompanies CodeLocked.
	Lock *Lock `json:"lock,omitempty"`
}

// NewProblem returns a Problem with the status of code and a formatted detail.
func NewProblem(code Code, format string, arguments ...any) *Problem {
	status, isKnown := statusByCode[code]
	if !isKnown {
		status = http.StatusInternalServerError
	}
	return &Problem{Status: status, Title: http.StatusText(status), Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (p *Problem) Error() string { return string(p.Code) + ": " + p.Detail }

// GetCode returns the code of the Problem in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Code
	}
	return ""
}
