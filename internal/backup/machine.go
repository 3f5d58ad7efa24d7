package backup

import (
	"fmt"

	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// importCommandPrefix cannot start a protobuf message, which every other command is.
	importCommandPrefix = 0
	// progressKey holds an ImportProgress. The keys of state machines start with a letter.
	progressKey = "\x00import"
)

// WrapFactory adds imports to the state machines of factory. The result of
// their other commands is an error while an import is incomplete.
func WrapFactory(factory multiraft.StateMachineFactory) multiraft.StateMachineFactory {
	return func(id multiraft.GroupID, state kv.Reader) (multiraft.StateMachine, error) {
		machine := &importingMachine{id: id, factory: factory}
		if encoded, found := state.Get([]byte(progressKey)); found {
			if err := machine.progress.UnmarshalVT(encoded); err != nil {
				return nil, fmt.Errorf("decode the import progress of group %d: %w", id, err)
			}
		}
		var err error
		if !machine.isImporting() {
			machine.inner, err = factory(id, state)
		}
		return machine, err
	}
}

// IsImported reports whether a restore created the group that has state, followed by the unapplied commands.
func IsImported(state kv.Reader, commands [][]byte) bool {
	_, hasProgress := state.Get([]byte(progressKey))
	return hasProgress || isEmpty(state) && len(commands) > 0 && isImportCommand(commands[0])
}

// IsImporting reports whether state is that of an incomplete import, whose last value may be partial.
func IsImporting(state kv.Reader) bool {
	var machine importingMachine
	encoded, _ := state.Get([]byte(progressKey))
	return machine.progress.UnmarshalVT(encoded) == nil && machine.isImporting()
}

func isImportCommand(command []byte) bool {
	return len(command) > 0 && command[0] == importCommandPrefix
}

type importingMachine struct {
	id      multiraft.GroupID
	factory multiraft.StateMachineFactory
	// inner is nil during an import.
	inner    multiraft.StateMachine
	progress backuppb.ImportProgress
}

func (m *importingMachine) isImporting() bool {
	return m.progress.ChunkCount > 0 && !m.progress.IsComplete
}

// Apply implements multiraft.StateMachine.
func (m *importingMachine) Apply(state kv.ReadWriter, index uint64, command []byte) any {
	switch {
	case isImportCommand(command):
		return m.applyImport(state, command[1:])
	case m.inner == nil:
		return rpc.Errorf(rpc.Unavailable, "group %d is being restored from a backup", m.id)
	default:
		return m.inner.Apply(state, index, command)
	}
}

// Publish implements multiraft.Observer.
func (m *importingMachine) Publish(appliedIndex uint64) {
	if observer, ok := m.inner.(multiraft.Observer); ok {
		observer.Publish(appliedIndex)
	}
}

// Close implements multiraft.Observer.
func (m *importingMachine) Close() {
	if observer, ok := m.inner.(multiraft.Observer); ok {
		observer.Close()
	}
	m.inner = nil
}

func (m *importingMachine) applyImport(state kv.ReadWriter, encodedRequest []byte) error {
	var request backuppb.ImportRequest
	err := request.UnmarshalVT(encodedRequest)
	hasStarted := m.progress.ChunkCount > 0
	switch {
	case err != nil || request.Chunk == nil || len(request.Chunk.Keys) != len(request.Chunk.Values):
		return rpc.Errorf(rpc.InvalidArgument, "the import request is malformed")
	case (hasStarted && m.progress.BackupId != request.BackupId) || (!hasStarted && !isEmpty(state)):
		return rpc.Errorf(rpc.FailedPrecondition, "group %d holds other data; a restore requires empty metadata nodes", m.id)
	case request.ChunkIndex < m.progress.ChunkCount:
		return nil
	case request.ChunkIndex > m.progress.ChunkCount || m.progress.IsComplete:
		return rpc.Errorf(rpc.FailedPrecondition, "chunk %d does not continue the import of group %d", request.ChunkIndex, m.id)
	}
	m.Close()
	StoreChunk(state, request.Chunk)
	m.progress.BackupId, m.progress.ChunkCount, m.progress.IsComplete = request.BackupId, request.ChunkIndex+1, request.Chunk.IsLast
	encodedProgress, err := m.progress.MarshalVT()
	if err != nil {
		return err
	}
	state.Set([]byte(progressKey), encodedProgress)
	if m.progress.IsComplete {
		m.inner, err = m.factory(m.id, state)
	}
	return err
}

func isEmpty(state kv.Reader) bool {
	for range state.Scan(nil, nil) {
		return false
	}
	return true
}

// StoreChunk writes the pairs of chunk to state, which holds those of the group's earlier chunks.
func StoreChunk(state kv.ReadWriter, chunk *Chunk) {
	for index, key := range chunk.Keys {
		value := chunk.Values[index]
		if index == 0 && chunk.IsContinuation {
			start, _ := state.Get(key)
			value = append(start, value...)
		}
		state.Set(key, value)
	}
}
