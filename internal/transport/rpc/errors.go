package rpc

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Code classifies an Error.
type Code string

// Error codes.
const (
	// Unavailable means that the outcome is unknown and a retry may succeed. Every transport failure has this code.
	Unavailable Code = "unavailable"
	// Overloaded means that a bounded queue refused the request.
	Overloaded Code = "overloaded"
	// NotLeader carries the leader's address in Hint, if it is known.
	NotLeader          Code = "not_leader"
	InvalidArgument    Code = "invalid_argument"
	NotFound           Code = "not_found"
	AlreadyExists      Code = "already_exists"
	PermissionDenied   Code = "permission_denied"
	FailedPrecondition Code = "failed_precondition"
	DiskFull           Code = "disk_full"
	Internal           Code = "internal"
	// Expired refuses a request that has arrived too late. Hint has the receiver's time in Unix nanoseconds.
	Expired Code = "expired"
	// StaleBase refuses a request whose base version is not the current one, which is in Hint.
	StaleBase Code = "stale_base"
)

// Error is a failure that keeps its code across a connection.
type Error struct {
	Code    Code
	Message string
	Hint    string
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetCode returns the code of the Error in err's chain. It returns "" for nil,
// Unavailable for a context error, and Internal for any other error.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	return convertError(err).Code
}

func convertError(err error) *Error {
	if rpcError, ok := errors.AsType[*Error](err); ok {
		return rpcError
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return &Error{Code: Unavailable, Message: err.Error()}
	}
	return &Error{Code: Internal, Message: err.Error()}
}

// fieldSeparator delimits the text fields of error and hello frames.
const fieldSeparator = "\x00"

func encodeError(err error) Bytes {
	rpcError := convertError(err)
	return Bytes(string(rpcError.Code) + fieldSeparator + rpcError.Hint + fieldSeparator + rpcError.Message)
}

func decodeError(body []byte) *Error {
	code, remainder, _ := strings.Cut(string(body), fieldSeparator)
	hint, message, _ := strings.Cut(remainder, fieldSeparator)
	return &Error{Code: Code(code), Message: message, Hint: hint}
}

// IsUnavailable reports whether err has the code Unavailable.
func IsUnavailable(err error) bool { return GetCode(err) == Unavailable }
