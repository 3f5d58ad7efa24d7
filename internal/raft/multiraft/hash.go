package multiraft

import (
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

const (
	// hashRangeBytes is the amount of keys and values that one hash check covers.
	hashRangeBytes = 32 << 20
	// hashIdleFactor limits state hashing to a quarter of one core.
	hashIdleFactor = 3
)

func (e *effects) FindHashRange(id GroupID, done func(*replicapb.KeyRange)) {
	var keys *replicapb.KeyRange
	e.scanState(id, func(reader kv.Reader, applied *replicapb.AppliedState, throttle func() error) (err error) {
		keys, err = state.FindKeyRange(reader, applied.HashCursor, hashRangeBytes, throttle)
		return err
	}, func() { done(keys) })
}

func (e *effects) HashState(id GroupID, keys *replicapb.KeyRange, done func(hash []byte)) {
	var hash []byte
	e.scanState(id, func(reader kv.Reader, _ *replicapb.AppliedState, throttle func() error) (err error) {
		hash, err = state.ComputeHash(reader, keys, throttle)
		return err
	}, func() { done(hash) })
}

// scanState runs scan on the state as of this call. The node runs one scan at a time.
func (e *effects) scanState(id GroupID, scan func(reader kv.Reader, applied *replicapb.AppliedState, throttle func() error) error, done func()) {
	view, applied, err := e.store.OpenView(id)
	if err != nil {
		e.stop(err)
		return
	}
	e.workers.Go(func() {
		defer view.Close()
		if e.hashSlot.Acquire(e.ctx, 1) != nil {
			return
		}
		defer e.hashSlot.Release(1)
		resumeTime := time.Now()
		e.complete(scan(view, applied, func() error {
			err := wait.Sleep(e.ctx, min(hashIdleFactor*time.Since(resumeTime), 100*time.Millisecond))
			resumeTime = time.Now()
			return err
		}), done)
	})
}
