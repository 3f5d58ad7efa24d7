package shard

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// maxBatchesInFlight bounds the unapplied Raft entries of a shard, so that a
// backlog waits in the admission queue, where the order is fair.
const maxBatchesInFlight = 4

// proposeFunc is multiraft.Group.ProposeDeferred.
type proposeFunc func(build func() []byte, done func(result any, err error))

// proposer packs the commands of one shard into Raft entries. It has no
// goroutine: an arrival or a completion proposes the next batch.
type proposer struct {
	propose     proposeFunc
	encodeBatch func([]pendingCommand) []byte
	replies     *replyQueue
	metrics     *serviceMetrics

	mutex         sync.Mutex
	queue         *admissionQueue
	inFlightCount int
	// isBatchRequested is set from a call of propose until its batch leaves the queue.
	isBatchRequested bool
	// hasDeferredCommands is set if the last batch exhausted its budget. Only one is then in flight, so that an arrival waits for no more.
	hasDeferredCommands bool
}

func newProposer(propose proposeFunc, encodeBatch func([]pendingCommand) []byte, replies *replyQueue, metrics *serviceMetrics) *proposer {
	return &proposer{propose: propose, encodeBatch: encodeBatch, replies: replies, metrics: metrics, queue: newAdmissionQueue()}
}

// submitCommand either returns an error, or replies to the command's requester later. It does not block.
func (p *proposer) submitCommand(namespace uint64, command pendingCommand) error {
	p.mutex.Lock()
	err := p.queue.pushCommand(namespace, command)
	p.mutex.Unlock()
	p.requestBatch()
	return err
}

// requestBatch proposes an entry for the queued commands, unless one is already requested or too many are in flight.
func (p *proposer) requestBatch() {
	p.mutex.Lock()
	if p.isBatchRequested || p.inFlightCount == maxBatchesInFlight || p.hasDeferredCommands && p.inFlightCount > 0 || p.queue.isEmpty() {
		p.mutex.Unlock()
		return
	}
	p.isBatchRequested = true
	p.inFlightCount++
	p.mutex.Unlock()

	var batch []pendingCommand
	startTime := time.Now()
	p.propose(func() []byte {
		batch = p.takeBatch()
		return p.encodeBatch(batch)
	}, func(result any, err error) {
		if batch == nil {
			batch = p.takeBatch()
		}
		p.finishBatch(batch, startTime, result, err)
	})
}

// takeBatch returns the commands of the requested batch, of which there is at least one.
func (p *proposer) takeBatch() []pendingCommand {
	p.replies.startBatch()
	p.mutex.Lock()
	p.isBatchRequested = false
	batch := p.queue.popBatch()
	p.mutex.Unlock()
	p.requestBatch()
	return batch
}

func (p *proposer) finishBatch(batch []pendingCommand, startTime time.Time, result any, err error) {
	results, _ := result.([]*journalpb.Result)
	p.mutex.Lock()
	p.inFlightCount--
	p.hasDeferredCommands = err == nil && p.queue.requeueDeferred(batch, results)
	p.mutex.Unlock()
	p.requestBatch()
	if refusal, isRefused := result.(error); isRefused {
		err = refusal // The shard is being restored from a backup.
	}
	if err != nil {
		p.replies.finishBatch(func() {
			for _, command := range batch {
				finishRequest(command.requester, nil, multiraft.ToRPCError(err))
			}
		})
		return
	}
	p.replies.finishBatch(func() {
		for index, commandResult := range results {
			if !isDeferred(commandResult) {
				finishRequest(batch[index].requester, commandResult, nil)
			}
		}
	})
	p.metrics.batchCommands.Observe(float64(len(batch)))
	p.metrics.batchSeconds.Observe(time.Since(startTime).Seconds())
}
