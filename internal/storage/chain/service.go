package chain

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/growstack"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// A node refuses requests with Overloaded beyond these sizes of requests in progress.
	// The limit of writes applies to each class, and credit keeps them far below it.
	maxPendingWriteBytes = 192 << 20
	maxPendingReadBytes  = 128 << 20
	refreshTimeout       = 3 * time.Second
	// maxInlinePinCount pins from memory are quick enough to run on a connection's reader.
	maxInlinePinCount = 256
	// busyPollInterval is the period at which a busy node reads and writes its block connections.
	busyPollInterval = 4 * time.Millisecond
)

// Service answers the writes, pins and reads of one storage node.
type Service struct {
	guard    *Guard
	store    *segment.Store
	logger   *slog.Logger
	settings *settings.Store
	// smallPool and bulkPool forward blocks to the next node of a chain.
	smallPool, bulkPool *rpc.Pool
	writeBudgets        [workclass.Count]byteBudget
	readBudget          byteBudget
	writeMeter          *pacing.Meter
	window              windowPolicy
	trashReadCount      atomic.Uint64
	// interactiveReadBudget is for pieces, so that large reads cannot exclude them.
	interactiveReadBudget byteBudget
	// ScrubQueue holds the blocks of pins with PinAndScrub.
	ScrubQueue ScrubQueue
	// Fence is raised by each mark of the garbage collector.
	Fence EpochFence

	mutex sync.Mutex
	// pendingWrites has a key for each block on its way to the disk, and the later requests that wait for it.
	pendingWrites map[block.Hash][]*incomingWrite
	ledgers       [workclass.Count]diskLedger
}

// RegisterService serves store on runtime.Server.
func RegisterService(runtime *node.Runtime, guard *Guard, store *segment.Store) *Service {
	service := &Service{
		guard: guard, store: store, logger: runtime.Logger, settings: runtime.Settings,
		smallPool: runtime.NewPool(), bulkPool: runtime.NewPool(),
		readBudget:    byteBudget{limit: maxPendingReadBytes},
		writeMeter:    pacing.NewMeter(segment.BusyWriteRate),
		window:        windowPolicy{cluster: guard.cluster, settings: runtime.Settings},
		pendingWrites: map[block.Hash][]*incomingWrite{},
	}
	for class := range service.writeBudgets {
		service.writeBudgets[class].limit = maxPendingWriteBytes
	}
	service.interactiveReadBudget.limit = maxPendingReadBytes
	loop := eventloop.New(func() time.Duration { return service.writeMeter.GetInterval(busyPollInterval) })
	loop.SetWindow(eventloop.Window{GetLength: service.GetCommitWindow, Lead: windowLead, Gather: store.GatherPuts})
	runtime.Server.SetEventLoop(loop)
	service.smallPool.SetEventLoop(loop)
	runtime.Server.Handle(methodWrite, service.handleWrite)
	runtime.Server.Handle(methodPin, service.handlePin)
	runtime.Server.Handle(methodRead, newRefHandler(service.handleRead))
	runtime.Server.Handle(methodReadPieces, service.handleReadPieces)
	runtime.Server.Handle(methodReadForPin, newRefHandler(service.handleReadForPin))
	runtime.Server.Handle(methodVerify, newRefHandler(service.handleVerify))
	return service
}

// CountTrashReads returns how many reads restored a block from the trash. Each may mean that GC trashed a referenced block.
func (s *Service) CountTrashReads() uint64 { return s.trashReadCount.Load() }

// GetCommitWindow returns CommitWindow while the node uses it, and otherwise 0.
func (s *Service) GetCommitWindow() time.Duration { return s.window.getLength() }

// runInBackground runs work that reads size bytes from the disk or waits for the control group.
func (s *Service) runInBackground(request *rpc.Request, size int, work func()) {
	s.runWithinBudget(&s.readBudget, request, size, work)
}

func (s *Service) runWithinBudget(budget *byteBudget, request *rpc.Request, size int, work func()) {
	if !budget.tryAcquire(size) {
		request.Reply(nil, rpc.Errorf(rpc.Overloaded, "node %s has reached its limit of %d bytes of reads in progress", s.guard.nodeID, maxPendingReadBytes))
		return
	}
	go func() {
		defer budget.release(size)
		growstack.Grow()
		work()
	}()
}

// refreshMap returns Unavailable on failure: the sender's map is not the stale one, so it should use another node.
func (s *Service) refreshMap() error {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	if _, err := s.guard.cluster.Refresh(ctx); err != nil {
		return rpc.Errorf(rpc.Unavailable, "node %s cannot refresh its cluster map: %v", s.guard.nodeID, err)
	}
	return nil
}

// selectStamp uses the sender's epoch, so that a delay does not make a request count as newer. A
// stamp must not exceed this node's epoch, which bounds the stamps that a restart forgets.
func (s *Service) selectStamp(senderEpoch uint64) uint64 {
	return min(senderEpoch, s.guard.cluster.Map().GCEpoch)
}

func (s *Service) checkReceiver(nodeID string) error {
	if nodeID != s.guard.nodeID {
		return rpc.Errorf(rpc.Unavailable, "request for node %s reached node %s", nodeID, s.guard.nodeID)
	}
	return nil
}

func (s *Service) handlePin(request *rpc.Request) {
	message, refs, err := decodePinRequest(request.Body)
	if err == nil {
		err = s.checkReceiver(message.NodeId)
	}
	if err != nil {
		request.Reply(nil, err)
		return
	}
	isBehind, bufferSize := false, 0
	for index, ref := range refs {
		isBehind = isBehind || s.guard.isBehind(ref.Hash, message.PartitionVersions[index], message.GcEpoch)
		if message.ShouldVerify {
			bufferSize = max(bufferSize, int(ref.Size))
		}
	}
	if !isBehind && !message.ShouldVerify && len(refs) <= maxInlinePinCount {
		// Pins are idempotent, so the whole request is repeated if one of them needs the disk.
		isComplete := true
		response := s.pinBlocks(message, refs, func(ref block.Ref, epoch uint64) (isPinned bool) {
			if isComplete {
				isPinned, isComplete = s.store.TryPin(ref, epoch)
			}
			return isPinned
		})
		if isComplete {
			request.Reply(response, nil)
			return
		}
	}
	s.runInBackground(request, len(request.Body)+bufferSize, func() {
		if isBehind {
			if err := s.refreshMap(); err != nil {
				request.Reply(nil, err)
				return
			}
		}
		pinBlock := s.store.Pin
		if message.ShouldVerify {
			pinBlock = s.store.PrepareVerifiedPins(refs)
		}
		request.Reply(s.pinBlocks(message, refs, pinBlock), nil)
	})
}

func decodePinRequest(body []byte) (*chainpb.PinRequest, block.List, error) {
	message := &chainpb.PinRequest{}
	decodeError := message.UnmarshalVTUnsafe(body)
	refs, unpackError := block.UnpackList(message.Refs)
	if err := errors.Join(decodeError, unpackError); err != nil {
		return nil, nil, rpc.Errorf(rpc.InvalidArgument, "decode pin request: %v", err)
	}
	if len(refs) != len(message.PartitionVersions) {
		return nil, nil, rpc.Errorf(rpc.InvalidArgument, "pin request has %d refs but %d partition_versions", len(refs), len(message.PartitionVersions))
	}
	return message, refs, nil
}

func (s *Service) pinBlocks(message *chainpb.PinRequest, refs block.List, pinBlock func(block.Ref, uint64) bool) *chainpb.PinResponse {
	response := &chainpb.PinResponse{Outcomes: make([]byte, len(refs)), GcEpoch: s.selectStamp(message.GcEpoch)}
	if !s.Fence.tryAdmit(message.GcEpoch) {
		response.Outcomes = bytes.Repeat([]byte{outcomeStale}, len(refs))
		return response
	}
	defer s.Fence.release(message.GcEpoch)
	for index, ref := range refs {
		version := message.PartitionVersions[index]
		if s.guard.isCurrent(ref.Hash, version) && pinBlock(ref, response.GcEpoch) {
			response.Outcomes[index] = outcomePinned
			if message.ShouldScrub {
				s.ScrubQueue.add(ref)
			}
		}
		if !s.guard.isCurrent(ref.Hash, version) {
			response.Outcomes[index] = outcomeStale
		}
	}
	return response
}
