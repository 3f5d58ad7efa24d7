package multiraft

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Group is this node's handle to one Raft group. It is safe for concurrent use.
type Group struct {
	host      *Host
	id        GroupID
	published atomic.Pointer[publishedStatus]
}

type publishedStatus struct {
	Status
	changed chan struct{}
}

func newGroup(host *Host, id GroupID) *Group {
	handle := &Group{host: host, id: id}
	handle.published.Store(&publishedStatus{Status{Group: id, Role: RoleAbsent}, make(chan struct{})})
	return handle
}

// Status returns the replica's latest status. Its slices must not be modified.
func (g *Group) Status() Status { return g.published.Load().Status }

// StatusChanged returns a channel that is closed at the next change of role,
// leader, term or members. Call it before Status.
func (g *Group) StatusChanged() <-chan struct{} { return g.published.Load().changed }

// publishStatus is called by one goroutine at a time.
func (g *Group) publishStatus(status Status) {
	previous := g.published.Load()
	if status.Role == previous.Role && status.Leader == previous.Leader && status.Term == previous.Term &&
		status.IsConverged == previous.IsConverged && slices.Equal(status.Members, previous.Members) {
		g.published.Store(&publishedStatus{status, previous.changed})
		return
	}
	g.published.Store(&publishedStatus{status, make(chan struct{})})
	close(previous.changed)
}

// ProposeAsync replicates command and calls done exactly once with the result
// of StateMachine.Apply, possibly before it returns. done must not block.
// Commands that are applied keep the order of the calls. command is copied.
//
// After *NotLeaderError and ErrOverloaded the command is never applied. After
// ErrOutcomeUnknown it may be.
func (g *Group) ProposeAsync(command []byte, done func(result any, err error)) {
	if len(command) > MaxCommandBytes {
		done(nil, rpc.Errorf(rpc.InvalidArgument, "command has %d bytes; the limit is %d", len(command), MaxCommandBytes))
		return
	}
	data := core.EncodeCommand(command)
	g.submitRequest(len(data), done, func(protocol *core.Node, done callback) { protocol.Propose(g.id, data, done) })
}

// ProposeDeferred is ProposeAsync for a command that build returns at the start of
// the next round, so that it can include everything that arrives until then. build
// must not block or exceed MaxCommandBytes. After an early error it is not called.
func (g *Group) ProposeDeferred(build func() []byte, done func(result any, err error)) {
	g.submitRequest(0, done, func(protocol *core.Node, done callback) { protocol.Propose(g.id, core.EncodeCommand(build()), done) })
}

type callback = func(result any, err error)

// submitRequest runs start on the event loop in the next round.
func (g *Group) submitRequest(size int, done callback, start func(*core.Node, callback)) {
	current := g.host.driver.Load()
	if current == nil {
		done(nil, &NotLeaderError{Group: g.id})
		return
	}
	err := current.pacer.addRequest(g.id, size, g.host.GetRoundInterval(), func() {
		start(current.protocol, func(result any, err error) {
			current.pacer.finishRequest()
			done(result, err)
		})
	})
	if err != nil {
		done(nil, err)
	}
}

// Propose is ProposeAsync that waits. After a context error the outcome is unknown.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return waitForCallback(ctx, func(done callback) { g.ProposeAsync(command, done) })
}

func waitForCallback(ctx context.Context, start func(callback)) (any, error) {
	type outcome struct {
		result any
		err    error
	}
	outcomes := make(chan outcome, 1)
	start(func(result any, err error) { outcomes <- outcome{result, err} })
	select {
	case applied := <-outcomes:
		return applied.result, applied.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ReadIndex waits until the local state includes every command that was
// committed before the call, as confirmed by a quorum. It works on any serving
// replica, and concurrent calls share one round of messages.
func (g *Group) ReadIndex(ctx context.Context) error { return g.ReadIndexDeferred(ctx, func() {}) }

// ReadIndexDeferred is ReadIndex as of its call of onRoundStart, so that it also covers
// the reads that arrive until the next round. onRoundStart must not block. After an
// error it may be called later or never.
func (g *Group) ReadIndexDeferred(ctx context.Context, onRoundStart func()) error {
	_, err := waitForCallback(ctx, func(done callback) {
		g.submitRequest(0, done, func(protocol *core.Node, done callback) {
			onRoundStart()
			protocol.ReadIndex(g.id, func(err error) { done(nil, err) })
		})
	})
	return err
}

// View calls read with a consistent snapshot of the locally applied state, which
// may be stale. A storage error takes precedence over the error of read.
func (g *Group) View(read func(kv.Reader) error) error {
	return g.readLocally((*state.Store).OpenView, read)
}

type openViewFunc func(*state.Store, GroupID) (state.View, *replicapb.AppliedState, error)

func (g *Group) readLocally(openView openViewFunc, read func(kv.Reader) error) (err error) {
	current := g.host.driver.Load()
	if current == nil || !g.Status().IsServing() {
		return &NotLeaderError{Group: g.id}
	}
	view, _, err := openView(current.store, g.id)
	if err != nil {
		return errors.Join(&NotLeaderError{Group: g.id}, err)
	}
	defer func() {
		if view.Err() != nil {
			err = errors.Join(&NotLeaderError{Group: g.id}, err)
		}
		view.Close()
	}()
	defer state.RecoverFromStorageError(view, &err)
	return read(view)
}

// Read is a linearizable View.
func (g *Group) Read(ctx context.Context, read func(kv.Reader) error) error {
	return g.readLinearizably(ctx, (*state.Store).OpenView, read)
}

// ReadLong is Read for a scan of the whole state.
func (g *Group) ReadLong(ctx context.Context, read func(kv.Reader) error) error {
	return g.readLinearizably(ctx, (*state.Store).OpenLongView, read)
}

// WithStorageLifetime returns a context that also ends when the storage stops, with a *NotLeaderError as its cause.
// The storage reopens only after every view is closed, so a read that waits for anything else must use it.
func (g *Group) WithStorageLifetime(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := func() { cancel(&NotLeaderError{Group: g.id}) }
	current := g.host.driver.Load()
	if current == nil {
		stop()
		return ctx, stop
	}
	unregister := context.AfterFunc(current.ctx, stop)
	return ctx, func() {
		unregister()
		stop()
	}
}

func (g *Group) readLinearizably(ctx context.Context, openView openViewFunc, read func(kv.Reader) error) error {
	current := g.host.driver.Load()
	if err := g.ReadIndex(ctx); err != nil {
		return err
	}
	return g.readLocally(openView, func(reader kv.Reader) error {
		if g.host.driver.Load() != current {
			return &NotLeaderError{Group: g.id} // reopened storage may precede the read index
		}
		return read(reader)
	})
}

// ToRPCError gives the errors of this package their rpc code, and returns any
// other error unchanged.
func ToRPCError(err error) error {
	var notLeader *NotLeaderError
	switch {
	case errors.As(err, &notLeader):
		return &rpc.Error{Code: rpc.NotLeader, Message: err.Error(), Hint: notLeader.Leader.Address}
	case errors.Is(err, ErrOverloaded):
		return rpc.Errorf(rpc.Overloaded, "%v", err)
	case errors.Is(err, ErrOutcomeUnknown):
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	default:
		return err
	}
}
