package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// maxChunkBytes bounds a decompressed chunk, far above SnapshotSource.ChunkBytes plus one pair.
const maxChunkBytes = 128 << 20

// ErrInvalidChunk reports a snapshot chunk that cannot be decoded.
var ErrInvalidChunk = errors.New("invalid snapshot chunk")

// SnapshotReceiver stores one transfer in an unused keyspace. It must end with Finish.
type SnapshotReceiver struct {
	store      *Store
	loader     Loader
	keyspace   uint32
	group      group.ID
	transferID uint64

	view       *replicapb.AppliedState
	nextKey    []byte
	isComplete bool
	// pairBuffer and keyBuffer are reused between chunks.
	pairBuffer, keyBuffer []byte
}

// NewSnapshotReceiver starts a transfer of a group's state. transferID must be random.
func (s *Store) NewSnapshotReceiver(id group.ID, transferID uint64) *SnapshotReceiver {
	return &SnapshotReceiver{store: s, loader: s.engine.NewLoader(), keyspace: s.lastKeyspace.Add(1), group: id, transferID: transferID}
}

// BuildRequest returns the request for the first chunk that is missing.
func (r *SnapshotReceiver) BuildRequest() *replicapb.SnapshotRequest {
	return &replicapb.SnapshotRequest{Group: uint32(r.group), TransferId: r.transferID, StartKey: r.nextKey}
}

// GetView returns the position of the source's view, or nil before the first chunk.
func (r *SnapshotReceiver) GetView() *replicapb.AppliedState { return r.view }

// IsComplete reports that the last chunk is stored.
func (r *SnapshotReceiver) IsComplete() bool { return r.isComplete }

// AddChunk stores the answer to BuildRequest, and retains none of its memory. After an error only Finish may be called.
func (r *SnapshotReceiver) AddChunk(chunk *replicapb.SnapshotChunk) error {
	size, err := s2.DecodedLen(chunk.Pairs)
	if err != nil || size > maxChunkBytes || chunk.State.GetMembership() == nil {
		return ErrInvalidChunk
	}
	if r.pairBuffer, err = s2.Decode(r.pairBuffer, chunk.Pairs); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChunk, err)
	}
	for rest := r.pairBuffer; len(rest) > 0; {
		var key, value []byte
		if key, rest = cutField(rest); key != nil {
			value, rest = cutField(rest)
		}
		if value == nil {
			return ErrInvalidChunk
		}
		r.keyBuffer = encodeKey(r.keyBuffer, r.keyspace, key)
		if err := r.loader.Set(r.keyBuffer, value); err != nil {
			return err
		}
	}
	if r.view == nil {
		// proto.Clone would share the strings of chunk.
		encoded, err := chunk.State.MarshalVT()
		r.view = new(replicapb.AppliedState)
		if err := errors.Join(err, r.view.UnmarshalVT(encoded)); err != nil {
			return err
		}
	}
	if r.nextKey = bytes.Clone(chunk.NextKey); len(r.nextKey) == 0 {
		err = r.loader.Commit()
		r.isComplete = err == nil
	}
	return err
}

// cutField splits a length-prefixed field from encoded. field is nil if encoded is too short.
func cutField(encoded []byte) (field, rest []byte) {
	size, prefixSize := binary.Uvarint(encoded)
	if prefixSize <= 0 || size > uint64(len(encoded)-prefixSize) {
		return nil, nil
	}
	return encoded[prefixSize:][:size], encoded[prefixSize:][size:]
}

// Finish returns the state of a complete transfer, which the caller passes to a Task as its
// Replacement, or to DiscardSnapshot. It deletes an incomplete one and returns nil.
func (r *SnapshotReceiver) Finish() (*replicapb.AppliedState, error) {
	r.loader.Close()
	if !r.isComplete {
		return nil, r.store.DiscardSnapshot(r.keyspace)
	}
	applied := proto.CloneOf(r.view)
	applied.Keyspace = r.keyspace
	return applied, nil
}

// DiscardSnapshot deletes a received snapshot that will not be installed.
func (s *Store) DiscardSnapshot(keyspace uint32) error {
	batch := s.engine.NewBatch()
	defer batch.Close()
	if findNextKeyspace(batch, keyspace-1) == keyspace {
		deleteKeyspace(batch, keyspace)
	}
	return batch.Commit()
}
