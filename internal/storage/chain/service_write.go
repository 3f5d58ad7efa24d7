package chain

import (
	"errors"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// incomingWrite is a write on one node of its chain. It has up to two steps, which overlap: the
// local fsync and the successor's acknowledgement. It is answered at the first failure or the last success.
type incomingWrite struct {
	service *Service
	request *rpc.Request
	// message and blocks alias request.Body.
	message chainpb.WriteRequest
	blocks  [1]Block
	// chain backs message.Chain.
	chain    [placement.MemberCount]string
	schedule segment.Schedule

	mutex            sync.Mutex
	pendingStepCount int
	isAnswered       bool
	response         chainpb.WriteResponse
	// credits backs response.Credits: this node's grant, and then those of its successors.
	credits [placement.MemberCount]uint32
}

func (s *Service) handleWrite(request *rpc.Request) {
	s.writeMeter.RecordEvent()
	write := &incomingWrite{service: s, request: request, pendingStepCount: 1}
	write.response.GcEpoch, write.message.Chain = NoEpoch, write.chain[:0]
	err := decodeWriteRequest(request.Body, &write.message)
	if err == nil {
		err = s.checkReceiver(write.message.Chain[write.message.ReceiverIndex])
	}
	write.schedule = segment.Schedule{Class: getWriteClass(&write.message), Timeout: RequestTimeout.Get(s.settings)}
	if write.message.SenderId != "" {
		write.response.Credits = write.credits[:1]
	}
	if err == nil && !s.writeBudgets[write.schedule.Class].tryAcquire(len(request.Body)) {
		err = rpc.Errorf(rpc.Overloaded, "node %s has reached its limit of %d bytes of writes in progress", s.guard.nodeID, maxPendingWriteBytes)
	}
	if err != nil {
		request.Reply(nil, attributeError(err, s.guard.nodeID))
		request.Release()
		return
	}
	// Connections between storage nodes are not deferred, because each hop of a chain would wait for a window.
	if write.schedule.Class == workclass.Interactive && len(write.message.Chain) == 1 {
		if !write.message.IsBatched {
			s.window.writeCount.Add(1)
		}
		request.DeferConnection()
	}
	write.blocks[0] = getWrittenBlock(&write.message)
	write.blocks[0].IsReadExpected = write.message.IsBulk // Other devices download a large file as soon as it is committed.
	if s.guard.isBehind(write.blocks[0].Hash, write.message.PartitionVersion, write.message.GcEpoch) {
		go func() {
			if err := s.refreshMap(); err != nil {
				write.finishStep(0, err)
			} else {
				write.start()
			}
		}()
		return
	}
	write.start()
}

func getWriteClass(message *chainpb.WriteRequest) workclass.Class {
	switch {
	case message.IsBackground:
		return workclass.Background
	case message.IsBulk:
		return workclass.Bulk
	default:
		return workclass.Interactive
	}
}

func getWrittenBlock(message *chainpb.WriteRequest) Block {
	return Block{Hash: block.Hash(message.Hash), Data: message.Data, Checksum: message.Checksum, PieceTable: message.PieceTable}
}

func decodeWriteRequest(body []byte, message *chainpb.WriteRequest) error {
	if err := message.UnmarshalVTUnsafe(body); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "decode write request: %v", err)
	}
	if len(message.Hash) != block.HashSize || int64(message.ReceiverIndex) >= int64(len(message.Chain)) {
		return rpc.Errorf(rpc.InvalidArgument, "write request has a hash of %d bytes and receiver_index %d in a chain of %d nodes",
			len(message.Hash), message.ReceiverIndex, len(message.Chain))
	}
	if len(message.Data) > 0 && (len(message.Data) != int(message.Size) || !getWrittenBlock(message).MatchesChecksums()) {
		return rpc.Errorf(rpc.InvalidArgument, "data of block %x does not match its size %d and checksum %08x", message.Hash, message.Size, message.Checksum)
	}
	return nil
}

// attributeError puts nodeID in the hint of err, unless a later node of the chain is named there.
func attributeError(err error, nodeID string) error {
	attributed := rpc.Error{Code: rpc.Unavailable, Message: err.Error()}
	if rpcError, isRPCError := errors.AsType[*rpc.Error](err); isRPCError {
		attributed = *rpcError
	} else if errors.Is(err, segment.ErrFull) {
		attributed.Code = rpc.DiskFull
	} else if errors.Is(err, segment.ErrExpired) {
		attributed.Code = rpc.Overloaded
	}
	if attributed.Hint == "" {
		attributed.Hint = nodeID
	}
	return &attributed
}

func (w *incomingWrite) getRef() block.Ref {
	return block.Ref{Hash: w.blocks[0].Hash, Size: w.message.Size}
}

func (w *incomingWrite) getCost() int64 { return int64(len(w.message.Data)) + blockOverhead }

func (w *incomingWrite) checkVersion() error {
	if guard := w.service.guard; !guard.isCurrent(w.blocks[0].Hash, w.message.PartitionVersion) {
		return rpc.Errorf(rpc.FailedPrecondition, "partition version %d is not current on node %s", w.message.PartitionVersion, guard.nodeID)
	}
	return nil
}

func (w *incomingWrite) start() {
	if err := w.checkVersion(); err != nil {
		w.finishStep(0, err)
		return
	}
	if !w.service.Fence.tryAdmit(w.message.GcEpoch) {
		w.finishStep(0, rpc.Errorf(rpc.FailedPrecondition, "node %s has been marked for a GC epoch above %d", w.service.guard.nodeID, w.message.GcEpoch))
		return
	}
	if int(w.message.ReceiverIndex)+1 < len(w.message.Chain) {
		w.pendingStepCount++
		w.forward()
	}
	w.storeLocally()
}

func (w *incomingWrite) forward() {
	successorIndex := w.message.ReceiverIndex + 1
	successor := w.service.guard.cluster.Map().Nodes[w.message.Chain[successorIndex]]
	if successor == nil {
		w.finishStep(0, rpc.Errorf(rpc.InvalidArgument, "chain names the unknown node %s", w.message.Chain[successorIndex]))
		return
	}
	pool := w.service.smallPool
	if w.message.IsBulk {
		pool = w.service.bulkPool
	}
	pool.Forward(successor.Address, methodWrite, w.request, &chainpb.WriteRequest{ReceiverIndex: successorIndex}, func(body []byte, err error) {
		response, err := decodeWriteResponse(body, err)
		if err != nil {
			err = attributeError(err, successor.ID)
		}
		w.mutex.Lock()
		w.response.Credits = append(w.response.Credits, response.GetCredits()...)
		w.mutex.Unlock()
		w.finishStep(response.GetGcEpoch(), err)
	})
}

func decodeWriteResponse(body []byte, callError error) (*chainpb.WriteResponse, error) {
	if callError != nil {
		return nil, callError
	}
	response := &chainpb.WriteResponse{}
	return response, response.UnmarshalVTUnsafe(body)
}

// storeLocally joins a write of the same block that is in progress, so a hedge costs no disk write.
func (w *incomingWrite) storeLocally() {
	service, hash, hasData := w.service, w.blocks[0].Hash, len(w.message.Data) > 0
	service.mutex.Lock()
	waiters, isPending := service.pendingWrites[hash]
	if isPending {
		service.pendingWrites[hash] = append(waiters, w)
	} else if hasData {
		service.pendingWrites[hash] = nil
		service.ledgers[w.schedule.Class].addBytes(w.message.SenderId, w.getCost())
	}
	service.mutex.Unlock()

	epoch := service.selectStamp(w.message.GcEpoch)
	switch {
	case isPending:
	case hasData:
		service.store.StartPut(w.blocks[:], epoch, w.schedule, func(err error) { w.finishPut(epoch, err) })
	default:
		go w.confirmStored(service.store.PinVerified)
	}
}

func (w *incomingWrite) finishPut(epoch uint64, err error) {
	service := w.service
	service.mutex.Lock()
	waiters := service.pendingWrites[w.blocks[0].Hash]
	delete(service.pendingWrites, w.blocks[0].Hash)
	service.ledgers[w.schedule.Class].addBytes(w.message.SenderId, -w.getCost())
	service.mutex.Unlock()
	w.finishLocalStep(epoch, err)
	for _, waiter := range waiters {
		switch {
		case err == nil:
			waiter.confirmStored(service.store.Pin)
		case errors.Is(err, segment.ErrExpired): // The waiter arrived later.
			waiter.storeLocally()
		default:
			waiter.finishLocalStep(0, err)
		}
	}
}

func (w *incomingWrite) confirmStored(pinBlock func(ref block.Ref, epoch uint64) bool) {
	if epoch := w.service.selectStamp(w.message.GcEpoch); pinBlock(w.getRef(), epoch) {
		w.finishLocalStep(epoch, nil)
	} else {
		w.finishLocalStep(0, rpc.Errorf(rpc.NotFound, "node %s does not hold block %s", w.service.guard.nodeID, w.blocks[0].Hash))
	}
}

func (w *incomingWrite) finishLocalStep(epoch uint64, err error) {
	w.service.Fence.release(w.message.GcEpoch)
	if err == nil {
		err = w.checkVersion()
	}
	w.service.mutex.Lock()
	grant := w.service.ledgers[w.schedule.Class].computeGrant(w.message.SenderId, w.service.store.EstimateWriteBytes(creditHorizon))
	w.service.mutex.Unlock()
	w.mutex.Lock()
	if len(w.response.Credits) > 0 {
		w.response.Credits[0] = grant
	}
	w.mutex.Unlock()
	w.finishStep(epoch, err)
}

func (w *incomingWrite) finishStep(epoch uint64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingStepCount--
	w.response.GcEpoch = min(w.response.GcEpoch, epoch)
	if err != nil {
		err = attributeError(err, w.service.guard.nodeID)
	}
	if !w.isAnswered && (err != nil || w.pendingStepCount == 0) {
		w.isAnswered = true
		w.request.Reply(&w.response, err)
	}
	if w.pendingStepCount == 0 {
		w.service.writeBudgets[w.schedule.Class].release(len(w.request.Body))
		w.request.Release()
	}
}
