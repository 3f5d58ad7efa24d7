package shard

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/journal"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/multiraft"
)

// maxBatchesInFlight bounds the unapplied Raft entries of a shard. Commands that
// arrive at the bound share the next entry, so batches grow with the load and an
// idle shard adds no delay.
const maxBatchesInFlight = 2

type proposeFunc func(entry []byte, callback func(result any, err error))

// proposer packs the commands of one shard into Raft entries. It has no
// goroutine: an arrival or a completion proposes the next batch.
type proposer struct {
	propose proposeFunc
	metrics *serviceMetrics

	mutex         sync.Mutex
	queue         *admissionQueue
	inFlightCount int
}

func newProposer(propose proposeFunc, metrics *serviceMetrics) *proposer {
	return &proposer{propose: propose, metrics: metrics, queue: newAdmissionQueue()}
}

// submitCommand either returns an error, or replies to the command's requester later. It does not block.
func (p *proposer) submitCommand(namespace uint64, command pendingCommand) error {
	p.mutex.Lock()
	err := p.queue.pushCommand(namespace, command)
	batch := p.takeBatchLocked()
	p.mutex.Unlock()
	p.proposeBatch(batch)
	return err
}

func (p *proposer) takeBatchLocked() []pendingCommand {
	if p.inFlightCount == maxBatchesInFlight || p.queue.isEmpty() {
		return nil
	}
	p.inFlightCount++
	return p.queue.popBatch()
}

func (p *proposer) proposeBatch(batch []pendingCommand) {
	if len(batch) == 0 {
		return
	}
	startTime := time.Now()
	encodedCommands := convertAll(batch, func(command pendingCommand) []byte { return command.encoded })
	p.propose(journal.EncodeBatch(startTime.UnixNano(), encodedCommands), func(result any, err error) {
		p.mutex.Lock()
		p.inFlightCount--
		nextBatch := p.takeBatchLocked()
		p.mutex.Unlock()
		p.proposeBatch(nextBatch)
		if refusal, isRefused := result.(error); isRefused {
			err = refusal // The shard is being restored from a backup.
		}
		if err != nil {
			for _, command := range batch {
				command.requester.Reply(nil, multiraft.ToRPCError(err))
			}
			return
		}
		for index, commandResult := range result.([]*journalpb.Result) {
			batch[index].requester.Reply(commandResult, nil)
		}
		p.metrics.batchCommands.Observe(float64(len(batch)))
		p.metrics.batchSeconds.Observe(time.Since(startTime).Seconds())
	})
}
