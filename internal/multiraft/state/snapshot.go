package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/multiraft/group"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
	"github.com/tessera-drive/tessera/internal/multiraft/replicapb"
)

const chunkSize = 256 << 10

// ChunkSink consumes one chunk of a snapshot and does not retain its keys or values.
type ChunkSink = func(*replicapb.SnapshotChunk) error

// SendSnapshot streams a consistent copy of a group's state in bounded memory.
func (s *Store) SendSnapshot(id group.ID, send ChunkSink) error {
	view, applied, err := s.OpenView(id)
	if err != nil {
		return err
	}
	defer view.Close()
	chunk := new(replicapb.SnapshotChunk)
	var buffer []byte
	for key, value := range view.Scan(nil, nil) {
		start := len(buffer)
		buffer = append(append(buffer, key...), value...)
		chunk.Keys = append(chunk.Keys, buffer[start:start+len(key)])
		chunk.Values = append(chunk.Values, buffer[start+len(key):])
		if len(buffer) >= chunkSize {
			if err := send(chunk); err != nil {
				return err
			}
			buffer, chunk.Keys, chunk.Values = buffer[:0], chunk.Keys[:0], chunk.Values[:0]
		}
	}
	if err := view.Err(); err != nil {
		return err
	}
	chunk.State = applied
	return send(chunk)
}

// ReceiveSnapshot stores the chunks that stream delivers in an unused keyspace.
// The caller passes the result to a Task as its Replacement, or to DiscardSnapshot.
func (s *Store) ReceiveSnapshot(stream func(ChunkSink) error) (*replicapb.AppliedState, error) {
	keyspace := s.lastKeyspace.Add(1)
	var applied *replicapb.AppliedState
	err := stream(func(chunk *replicapb.SnapshotChunk) error {
		if len(chunk.Keys) != len(chunk.Values) {
			return fmt.Errorf("snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
		}
		applied = nil
		if chunk.State != nil {
			applied = proto.CloneOf(chunk.State)
		}
		batch := s.engine.NewBatch()
		defer batch.Close()
		data := newKeyspaceBatch(batch, keyspace)
		for index, key := range chunk.Keys {
			data.Set(key, chunk.Values[index])
		}
		return batch.Commit()
	})
	if err == nil && applied == nil {
		err = errors.New("snapshot stream ended before its last chunk")
	}
	if err != nil {
		return nil, errors.Join(err, s.DiscardSnapshot(keyspace))
	}
	applied.Keyspace = keyspace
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

// ComputeHash returns the SHA-256 of every key and value in reader. It calls
// throttle after each 256 KiB and stops at its first error.
func ComputeHash(reader kv.Reader, throttle func() error) ([]byte, error) {
	hash := sha256.New()
	var buffer []byte
	for key, value := range reader.Scan(nil, nil) {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
		buffer = append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
		if len(buffer) >= chunkSize {
			hash.Write(buffer)
			buffer = buffer[:0]
			if err := throttle(); err != nil {
				return nil, err
			}
		}
	}
	hash.Write(buffer)
	return hash.Sum(nil), reader.Err()
}
