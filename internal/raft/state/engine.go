// Package state stores the applied state of all groups of a node in one
// key-value engine, and applies entries, snapshots and removals to it.
//
// Every key starts with a four-byte keyspace number. Keyspace 0 maps each group
// ID to its AppliedState, which names the keyspace of the group's data. A
// snapshot is received into an unused keyspace and installed by rewriting that
// one record.
package state

import (
	"encoding/binary"
	"iter"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// Engine is an ordered key-value store. After a crash it holds a prefix of the
// committed batches, including all those committed before the last Flush.
type Engine interface {
	NewBatch() Batch
	NewView() View
	// NewLongView is NewView for scans that last minutes or hours. It keeps less on the disk and may take milliseconds.
	NewLongView() View
	NewLoader() Loader
	// EstimateSize returns the approximate disk space of the keys in [lower, upper).
	EstimateSize(lower, upper []byte) uint64
	Flush() error
}

// Loader writes ascending keys to a range that nothing else uses, faster than batches do.
// Any prefix of them may be stored before Commit. It must be closed.
type Loader interface {
	Set(key, value []byte) error
	Commit() error
	Close()
}

// View is a consistent snapshot of an Engine.
type View interface {
	kv.Reader
	Close()
}

// Batch is an atomic set of writes. It must be closed, also after Commit.
type Batch interface {
	View
	kv.Writer
	// Commit fails if Err is not nil.
	Commit() error
}

const keyspaceSize = 4

func encodeKey(buffer []byte, keyspace uint32, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer[:0], keyspace), key...)
}

func encodeBounds(keyspace uint32, lower, upper []byte) (encodedLower, encodedUpper []byte) {
	buffer := make([]byte, 2*keyspaceSize+len(lower)+len(upper))
	encodedLower = encodeKey(buffer, keyspace, lower)
	if upper == nil {
		keyspace++
	}
	return encodedLower, encodeKey(buffer[len(encodedLower):], keyspace, upper)
}

// keyspaceView confines a View to one keyspace.
type keyspaceView struct {
	View
	keyspace  uint32
	keyBuffer []byte
}

func (v *keyspaceView) encodeKey(key []byte) []byte {
	v.keyBuffer = encodeKey(v.keyBuffer, v.keyspace, key)
	return v.keyBuffer
}

func (v *keyspaceView) Get(key []byte) ([]byte, bool) { return v.View.Get(v.encodeKey(key)) }

// ReportCorruption serves kv.ReportCorruption.
func (v *keyspaceView) ReportCorruption(err error) { kv.ReportCorruption(v.View, err) }

func (v *keyspaceView) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return trimKeyspace(v.View.Scan(encodeBounds(v.keyspace, lower, upper)))
}

func (v *keyspaceView) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return trimKeyspace(v.View.ScanReverse(encodeBounds(v.keyspace, lower, upper)))
}

func trimKeyspace(pairs iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pairs(func(key, value []byte) bool { return yield(key[keyspaceSize:], value) })
	}
}

// keyspaceBatch confines a Batch to one keyspace.
type keyspaceBatch struct {
	keyspaceView
	batch Batch
	// writtenBytes is the size of the keys and values in batch.
	writtenBytes int
}

func newKeyspaceBatch(batch Batch, keyspace uint32) *keyspaceBatch {
	return &keyspaceBatch{keyspaceView: keyspaceView{View: batch, keyspace: keyspace}, batch: batch}
}

func (b *keyspaceBatch) Set(key, value []byte) {
	b.writtenBytes += len(key) + len(value)
	b.batch.Set(b.encodeKey(key), value)
}

func (b *keyspaceBatch) Merge(key, operand []byte) {
	b.writtenBytes += len(key) + len(operand)
	b.batch.Merge(b.encodeKey(key), operand)
}

func (b *keyspaceBatch) Delete(key []byte) {
	b.writtenBytes += len(key)
	b.batch.Delete(b.encodeKey(key))
}

func (b *keyspaceBatch) DeleteRange(lower, upper []byte) {
	b.batch.DeleteRange(encodeBounds(b.keyspace, lower, upper))
}
