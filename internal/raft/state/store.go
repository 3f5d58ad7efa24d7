package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const (
	systemKeyspace = 0
	formatVersion  = 1
	formatKey      = "f"
	groupKeyPrefix = "g"
)

// ErrNoReplica reports that the store holds no state of a group.
var ErrNoReplica = errors.New("this node has no replica of the group")

// Store holds the state of every local replica. Calls for different groups may
// be concurrent, and views may be opened at any time.
type Store struct {
	// VerifyCopy, if set before the first long view, wraps each of them.
	VerifyCopy func(group.ID, kv.Reader) kv.Reader

	engine       Engine
	factory      group.StateMachineFactory
	lastKeyspace atomic.Uint32

	mutex    sync.Mutex
	replicas map[group.ID]*replica
}

// replica is used only by the one task that runs for its group.
type replica struct {
	applied *replicapb.AppliedState
	machine group.StateMachine
}

// Open loads the groups in engine, creates their state machines and deletes
// snapshots that were never installed. The returned states are durable.
func Open(engine Engine, factory group.StateMachineFactory) (*Store, map[group.ID]*replicapb.AppliedState, error) {
	store := &Store{engine: engine, factory: factory, replicas: make(map[group.ID]*replica)}
	states, err := store.loadStates()
	if err != nil {
		return nil, nil, fmt.Errorf("load replica states: %w", err)
	}
	for id, applied := range states {
		if err := store.replaceMachine(id, applied); err != nil {
			store.Close()
			return nil, nil, err
		}
	}
	return store, states, nil
}

func (s *Store) loadStates() (map[group.ID]*replicapb.AppliedState, error) {
	batch := s.engine.NewBatch()
	defer batch.Close()
	system := newKeyspaceBatch(batch, systemKeyspace)
	if version, found := system.Get([]byte(formatKey)); found && (len(version) != 1 || version[0] != formatVersion) {
		return nil, fmt.Errorf("%w %v, expected %d", group.ErrUnsupportedFormat, version, formatVersion)
	}
	system.Set([]byte(formatKey), []byte{formatVersion})

	states := make(map[group.ID]*replicapb.AppliedState)
	isInstalled := make(map[uint32]bool)
	for key, value := range system.Scan([]byte(groupKeyPrefix), kv.PrefixEnd([]byte(groupKeyPrefix))) {
		applied := new(replicapb.AppliedState)
		if err := applied.UnmarshalVT(value); err != nil {
			return nil, err
		}
		states[group.ID(binary.BigEndian.Uint32(key[len(groupKeyPrefix):]))] = applied
		isInstalled[applied.Keyspace] = true
		s.lastKeyspace.Store(max(s.lastKeyspace.Load(), applied.Keyspace))
	}
	for keyspace := findNextKeyspace(batch, systemKeyspace); keyspace != 0; keyspace = findNextKeyspace(batch, keyspace) {
		if !isInstalled[keyspace] {
			deleteKeyspace(batch, keyspace)
		}
	}
	return states, s.commitDurably(batch)
}

// findNextKeyspace returns the first non-empty keyspace above previous, or zero.
func findNextKeyspace(reader kv.Reader, previous uint32) uint32 {
	for key := range reader.Scan(encodeKey(nil, previous+1, nil), nil) {
		return binary.BigEndian.Uint32(key)
	}
	return 0
}

func deleteKeyspace(batch Batch, keyspace uint32) {
	batch.DeleteRange(encodeBounds(keyspace, nil, nil))
}

func (s *Store) commitDurably(batch Batch) error {
	if err := batch.Commit(); err != nil {
		return err
	}
	return s.Flush()
}

// SetLineage durably gives lineage to every replica and tombstone. No task may be running.
func (s *Store) SetLineage(lineage group.Lineage) error {
	batch := s.engine.NewBatch()
	defer batch.Close()
	for id, local := range s.replicas {
		local.applied.Lineage = uint64(lineage)
		if err := writeAppliedState(batch, id, local.applied); err != nil {
			return err
		}
	}
	return s.commitDurably(batch)
}

// Flush makes every completed task durable.
func (s *Store) Flush() error { return s.engine.Flush() }

// Close closes the state machines. No task may be running.
func (s *Store) Close() {
	for _, local := range s.replicas {
		local.closeMachine()
	}
}

func (r *replica) closeMachine() {
	if observer, ok := r.machine.(group.Observer); ok {
		observer.Close()
	}
	r.machine = nil
}

func (s *Store) getReplica(id group.ID) *replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.replicas[id] == nil {
		s.replicas[id] = new(replica)
	}
	return s.replicas[id]
}

func (s *Store) replaceMachine(id group.ID, applied *replicapb.AppliedState) error {
	local := s.getReplica(id)
	local.closeMachine()
	local.applied = proto.CloneOf(applied)
	if applied.ReplicaId == 0 {
		return nil
	}
	view, _, err := s.OpenView(id)
	if err != nil {
		return err
	}
	defer view.Close()
	machine, err := s.factory(id, view)
	if err == nil {
		local.machine = machine
	}
	if err := errors.Join(view.Err(), err); err != nil {
		return fmt.Errorf("create the state machine of group %d: %w", id, err)
	}
	return nil
}

// OpenView returns a snapshot of a group's keys and the position that it
// reflects, or ErrNoReplica. The caller closes the view.
func (s *Store) OpenView(id group.ID) (View, *replicapb.AppliedState, error) {
	return confineView(s.engine.NewView(), id)
}

// OpenLongView is OpenView with Engine.NewLongView.
func (s *Store) OpenLongView(id group.ID) (View, *replicapb.AppliedState, error) {
	view, applied, err := confineView(s.engine.NewLongView(), id)
	if err == nil && s.VerifyCopy != nil {
		view = wrappedView{Reader: s.VerifyCopy(id, view), close: view.Close}
	}
	return view, applied, err
}

type wrappedView struct {
	kv.Reader
	close func()
}

func (v wrappedView) Close() { v.close() }

func confineView(view View, id group.ID) (View, *replicapb.AppliedState, error) {
	encoded, _ := view.Get(encodeGroupKey(id))
	applied := new(replicapb.AppliedState)
	err := errors.Join(view.Err(), applied.UnmarshalVTUnsafe(encoded))
	if err == nil && applied.ReplicaId == 0 {
		err = ErrNoReplica
	}
	if err != nil {
		view.Close()
		return nil, nil, err
	}
	return &keyspaceView{View: view, keyspace: applied.Keyspace}, applied, nil
}

func encodeGroupKey(id group.ID) []byte {
	return binary.BigEndian.AppendUint32(encodeKey(make([]byte, 0, 16), systemKeyspace, []byte(groupKeyPrefix)), uint32(id))
}

func writeAppliedState(batch Batch, id group.ID, applied *replicapb.AppliedState) error {
	encoded, err := applied.MarshalVT()
	if err == nil {
		batch.Set(encodeGroupKey(id), encoded)
	}
	return err
}
