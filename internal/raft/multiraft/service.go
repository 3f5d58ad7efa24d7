package multiraft

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodMessages rpc.Method = 100 + iota
	methodSnapshot
	methodGetReport
	methodForceRecover
	methodDeclareDestroyed
)

func (h *Host) registerHandlers() {
	h.runtime.Server.Handle(methodMessages, h.handleMessages)
	rpc.HandleStream(h.runtime.Server, methodSnapshot, h.handleSnapshot)
	rpc.HandleUnary(h.runtime.Server, methodGetReport, h.handleGetReport)
	rpc.HandleUnary(h.runtime.Server, methodForceRecover, h.handleForceRecover)
	rpc.HandleUnary(h.runtime.Server, methodDeclareDestroyed, h.handleDeclareDestroyed)
}

func (h *Host) handleMessages(request *rpc.Request) {
	batch := new(replicapb.Batch)
	// Copying lets the log retain an entry without the whole pooled buffer.
	err := batch.UnmarshalVT(request.Body)
	if err == nil {
		current := h.driver.Load()
		err = current.submit(0, len(request.Body), func() { current.protocol.Receive(batch) })
	}
	request.Reply(nil, err)
	request.Release()
}

func (h *Host) handleGetReport(ctx context.Context, request *replicapb.GroupRequest) (*replicapb.Report, error) {
	var report *replicapb.Report
	if err := h.callCore(ctx, GroupID(request.Group), func(protocol *core.Node, done func(error)) {
		report = protocol.GetReport(GroupID(request.Group))
		done(nil)
	}); err != nil {
		return nil, ToRPCError(err)
	}
	return report, nil
}

func (h *Host) handleForceRecover(ctx context.Context, request *replicapb.ForceRecoverRequest) (rpc.Bytes, error) {
	request = proto.CloneOf(request) // The recovery outlives the call if ctx ends.
	return nil, ToRPCError(h.callCore(ctx, GroupID(request.Group), func(protocol *core.Node, done func(error)) {
		protocol.ForceRecover(request, done)
	}))
}

func (h *Host) handleDeclareDestroyed(ctx context.Context, request *replicapb.DeclareDestroyedRequest) (rpc.Bytes, error) {
	return nil, ToRPCError(h.callCore(ctx, 0, func(protocol *core.Node, done func(error)) {
		protocol.DeclareDestroyed(request.NodeId)
		done(nil)
	}))
}

// DeclareDestroyed tells the node at address that nodeID has lost its disk. That ends
// the recoveries whose Status.DestroyableNode is nodeID, and has no later effect.
func (h *Host) DeclareDestroyed(ctx context.Context, address, nodeID string) error {
	return h.messagePool.Call(ctx, address, methodDeclareDestroyed, &replicapb.DeclareDestroyedRequest{NodeId: nodeID}, nil)
}

// ReadReport returns what peer holds of a group.
func (h *Host) ReadReport(ctx context.Context, id GroupID, peer Peer) (*replicapb.Report, error) {
	report := new(replicapb.Report)
	if err := h.messagePool.Call(ctx, peer.Address, methodGetReport, &replicapb.GroupRequest{Group: uint32(id)}, report); err != nil {
		return nil, fmt.Errorf("inspect group %d on %s: %w", id, peer.NodeID, err)
	}
	return report, nil
}

// ForceRecover restarts a group that has no leader from the most up-to-date
// replica on survivors, all of which must answer. It reports false, and changes
// nothing, if one of them knows a leader that accepts proposals in currentEpoch or later.
//
// Commits held only by other nodes are lost, so the caller must change the
// history ID, and those nodes must really be down. The group accepts proposals
// again once three survivors, or all of them if there are fewer, are voters.
// Its recovery epoch is then at least minimumEpoch, and no reader sees that epoch without the effect of commands.
func (h *Host) ForceRecover(ctx context.Context, id GroupID, survivors []Peer, currentEpoch, minimumEpoch uint64, commands ...[]byte) (isRecovered bool, err error) {
	reports := make([]*replicapb.Report, len(survivors))
	for index, survivor := range survivors {
		if reports[index], err = h.ReadReport(ctx, id, survivor); err != nil {
			return false, err
		}
		reports[index].HasLeader = reports[index].HasLeader && reports[index].CommittedMembership.GetEpoch() >= currentEpoch
	}
	chosen, request, err := core.PlanForcedRecovery(id, survivors, reports, minimumEpoch)
	if request == nil {
		return false, err
	}
	request.Commands = commands
	if err := h.messagePool.Call(ctx, chosen.Address, methodForceRecover, request, nil); err != nil {
		return false, fmt.Errorf("force recovery of group %d on %s: %w", id, chosen.NodeID, err)
	}
	return true, nil
}
