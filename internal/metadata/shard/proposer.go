package shard

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxBatchesInFlight bounds the unapplied Raft entries of a shard, so that a
// backlog waits in the admission queue, where the order is fair.
const maxBatchesInFlight = 4

// creditCheckInterval is how often a queue whose commands all wait for credit is examined.
const creditCheckInterval = 10 * time.Millisecond

// appliedBatch is the result of a Raft entry.
type appliedBatch struct {
	results []*journalpb.Result
	frames  []byte // journal.Events.Frames
}

// proposeFunc is multiraft.Group.ProposeDeferred.
type proposeFunc func(build func() []byte, done func(result any, err error))

// proposer packs the commands of one shard into Raft entries. It has no
// goroutine: an arrival, a completion or new credit proposes the next batch.
type proposer struct {
	propose     proposeFunc
	encodeBatch func([]pendingCommand) []byte
	metrics     *serviceMetrics
	load        loadMeter

	mutex         sync.Mutex
	queue         *admissionQueue
	inFlightCount int
	// isBatchRequested is set from a call of propose until its batch leaves the queue.
	isBatchRequested bool
	// hasDeferredCommands is set if the last batch exhausted its budget. Only one is then in flight, so that an arrival waits for no more.
	hasDeferredCommands bool
	// isCreditCheckPending is set while the timer of checkCredit runs.
	isCreditCheckPending bool
}

func newProposer(propose proposeFunc, encodeBatch func([]pendingCommand) []byte, metrics *serviceMetrics) *proposer {
	return &proposer{propose: propose, encodeBatch: encodeBatch, metrics: metrics, queue: newAdmissionQueue()}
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
	if !p.isCreditCheckPending && !p.queue.isEmpty() && (len(p.queue.deliveries.buckets) > 0 || p.queue.split.isActive(time.Now())) {
		p.isCreditCheckPending = true
		time.AfterFunc(creditCheckInterval, p.checkCredit)
	}
	if !p.canRequestBatchLocked() {
		p.mutex.Unlock()
		return
	}
	p.isBatchRequested = true
	p.inFlightCount++
	p.mutex.Unlock()

	startTime, takeBatch := time.Now(), sync.OnceValue(p.takeBatch)
	p.propose(func() []byte { return p.encodeBatch(takeBatch()) },
		func(result any, err error) { p.finishBatch(takeBatch(), startTime, result, err) })
}

func (p *proposer) canRequestBatchLocked() bool {
	if p.isBatchRequested || p.inFlightCount == maxBatchesInFlight || p.hasDeferredCommands && p.inFlightCount > 0 {
		return false
	}
	_, isFound := p.queue.peekCommand(time.Now())
	return isFound
}

// checkCredit refuses the commits that have waited too long for deliveries, and proposes those that have credit again.
func (p *proposer) checkCredit() {
	p.mutex.Lock()
	p.isCreditCheckPending = false
	expired := p.queue.removeExpired(time.Now())
	p.mutex.Unlock()
	for _, command := range expired {
		p.metrics.shedRequests.Inc()
		finishRequest(command.requester, nil, rpc.Errorf(rpc.Overloaded, "namespace %016x changes faster than its devices receive the entries", command.namespace))
	}
	p.requestBatch()
}

// setDeliveryLimits replaces the limits of the feed with filterID.
func (p *proposer) setDeliveryLimits(filterID uint64, limits deliveryLimits) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue.deliveries.setLimits(filterID, limits, time.Now())
}

// addSplitCredit implements split.Environment.ThrottleRange.
func (p *proposer) addSplitCredit(child *journalpb.ChildRecord, credit int) {
	p.mutex.Lock()
	p.queue.split.addCredit(child, credit, time.Now())
	p.mutex.Unlock()
	p.requestBatch()
}

// reportDelays adds the delays of the queue to message, less the roundInterval for which every command may wait.
func (p *proposer) reportDelays(message *shardpb.FeedMessage, roundInterval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shardDelay, flowDelays := p.queue.measureDelays(time.Now().Add(-roundInterval))
	message.QueueDelayNs, message.FlowDelays = int64(shardDelay), flowDelays
}

// takeBatch returns the commands of the requested batch. There is none if its namespaces have lost their credit since the request.
func (p *proposer) takeBatch() []pendingCommand {
	p.mutex.Lock()
	p.isBatchRequested = false
	batch := p.queue.popBatch()
	p.mutex.Unlock()
	p.requestBatch()
	return batch
}

func (p *proposer) finishBatch(batch []pendingCommand, startTime time.Time, result any, err error) {
	applied, _ := result.(appliedBatch)
	results := applied.results
	p.mutex.Lock()
	p.queue.deliveries.correctEstimates(batch, applied.frames, time.Now())
	p.inFlightCount--
	p.hasDeferredCommands = err == nil && p.queue.requeueDeferred(batch, results)
	p.mutex.Unlock()
	p.requestBatch()
	if refusal, isRefused := result.(error); isRefused {
		err = refusal // The shard is being restored from a backup.
	}
	if err != nil {
		for _, command := range batch {
			finishRequest(command.requester, nil, multiraft.ToRPCError(err))
		}
		return
	}
	p.load.recordBatch(batch)
	for index, commandResult := range results {
		if !isDeferred(commandResult) {
			finishRequest(batch[index].requester, commandResult, nil)
		}
	}
	p.metrics.batchCommands.Observe(float64(len(batch)))
	p.metrics.batchSeconds.Observe(time.Since(startTime).Seconds())
}
