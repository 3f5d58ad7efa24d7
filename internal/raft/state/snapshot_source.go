package state

import (
	"bytes"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// ErrViewExpired reports that a transfer cannot continue, because its source has closed the view.
var ErrViewExpired = errors.New("the source no longer has the view of this snapshot")

// SnapshotSource serves consistent copies of groups' states in bounded memory. It is safe for concurrent use.
type SnapshotSource struct {
	Store *Store
	// ChunkBytes is the size of a chunk before compression.
	ChunkBytes int
	// ResumeInNewView is the deliberate defect that continues a transfer whose view is closed.
	ResumeInNewView bool

	mutex           sync.Mutex
	viewsByTransfer map[uint64]*snapshotView
	isClosed        bool
}

type snapshotView struct {
	// isUsed is set by each read and cleared by CloseIdleViews. SnapshotSource.mutex guards it.
	isUsed bool

	mutex          sync.Mutex
	view           View // Nil once closed.
	applied        *replicapb.AppliedState
	estimatedBytes uint64
	buffer         []byte
}

// ReadChunk returns the pairs from request.StartKey on. All chunks of a transfer come from one view.
func (s *SnapshotSource) ReadChunk(request *replicapb.SnapshotRequest) (*replicapb.SnapshotChunk, error) {
	opened, err := s.acquireView(request)
	if err != nil {
		return nil, err
	}
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	if opened.view == nil {
		return nil, ErrViewExpired
	}
	if opened.estimatedBytes == 0 {
		opened.estimatedBytes = s.Store.engine.EstimateSize(encodeBounds(opened.applied.Keyspace, nil, nil))
	}
	chunk := &replicapb.SnapshotChunk{State: opened.applied, EstimatedBytes: opened.estimatedBytes}
	opened.buffer = opened.buffer[:0]
	for key, value := range opened.view.Scan(request.StartKey, nil) {
		if len(opened.buffer) >= s.ChunkBytes {
			chunk.NextKey = bytes.Clone(key)
			break
		}
		opened.buffer = appendPair(opened.buffer, key, value)
	}
	if err := opened.view.Err(); err != nil {
		return nil, err
	}
	chunk.Pairs = s2.Encode(nil, opened.buffer)
	return chunk, nil
}

func (s *SnapshotSource) acquireView(request *replicapb.SnapshotRequest) (*snapshotView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened := s.viewsByTransfer[request.TransferId]
	if opened == nil {
		if s.isClosed || len(request.StartKey) > 0 && !s.ResumeInNewView {
			return nil, ErrViewExpired
		}
		view, applied, err := s.Store.OpenLongView(group.ID(request.Group))
		if err != nil {
			return nil, err
		}
		if s.viewsByTransfer == nil {
			s.viewsByTransfer = make(map[uint64]*snapshotView)
		}
		opened = &snapshotView{view: view, applied: applied}
		s.viewsByTransfer[request.TransferId] = opened
	}
	opened.isUsed = true
	return opened, nil
}

// CloseIdleViews closes the views that were not read since its previous call.
func (s *SnapshotSource) CloseIdleViews() { s.closeViews(false) }

// Close closes every view and refuses new ones.
func (s *SnapshotSource) Close() { s.closeViews(true) }

func (s *SnapshotSource) closeViews(isFinal bool) {
	var idleViews []*snapshotView
	s.mutex.Lock()
	s.isClosed = s.isClosed || isFinal
	for transferID, opened := range s.viewsByTransfer {
		if isFinal || !opened.isUsed {
			idleViews = append(idleViews, opened)
			delete(s.viewsByTransfer, transferID)
		}
		opened.isUsed = false
	}
	s.mutex.Unlock()
	for _, idle := range idleViews {
		idle.mutex.Lock()
		idle.view.Close()
		idle.view = nil
		idle.mutex.Unlock()
	}
}
