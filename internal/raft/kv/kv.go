// Package kv defines the ordered key-value view through which a replicated
// state machine reads and writes its group's state.
//
// Storage errors are sticky instead of being returned by every call: after a
// failure Get reports "not found", scans end early and Err is non-nil. The
// runtime checks Err and discards the batch or fails the read.
package kv

import (
	"bytes"
	"iter"
)

// Reader is a consistent view of one group's keys. It is not safe for
// concurrent use. No method retains its arguments.
type Reader interface {
	// Get returns a copy of the value stored under key.
	Get(key []byte) (value []byte, found bool)
	// Scan yields the pairs in [lower, upper) in ascending key order. A nil
	// bound is unbounded. The yielded slices are valid for one iteration.
	// Writes made during a scan are allowed and are not visible to that scan.
	Scan(lower, upper []byte) iter.Seq2[[]byte, []byte]
	// ScanReverse is Scan in descending key order.
	ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte]
	// Err returns the first storage error. Check it before acting on the
	// absence of a key or on the completeness of a scan.
	Err() error
}

// ReportCorruption makes err the storage error of reader, and of its database. It panics if reader cannot fail.
func ReportCorruption(reader Reader, err error) {
	reporter, canFail := reader.(interface{ ReportCorruption(error) })
	if !canFail {
		panic(err)
	}
	reporter.ReportCorruption(err)
}

// Writer modifies one group's keys. No method retains its arguments.
type Writer interface {
	Set(key, value []byte)
	// Merge stores operand if key is absent, and otherwise AddCounters of its value
	// and operand. Unlike Get and Set, it reads nothing from the disk.
	Merge(key, operand []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [lower, upper). A nil bound is unbounded.
	// Range tombstones slow later reads, so prefer Delete for a few keys.
	DeleteRange(lower, upper []byte)
}

// ReadWriter is an atomic batch whose reads observe its own writes.
type ReadWriter interface {
	Reader
	Writer
}

// PrefixEnd returns the exclusive upper bound of the keys that start with
// prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}
