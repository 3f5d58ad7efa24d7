package shard

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fairqueue"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Costs are in the unit of journal.EstimateCost: about 9 for a small save and 1,024 for a full page.
const (
	// maxBatchCost bounds the time to apply a batch, except for its last command. A shard proposes one batch per round.
	maxBatchCost = 8192
	// roundCost is the credit that a flow receives in each round.
	roundCost = 64
	// A command is refused if the queue of its flow or shard has reached these costs.
	maxFlowQueueCost  = 1 << 17
	maxShardQueueCost = 1 << 19
	// maxDeferredCost makes a flow wait 16 rounds for each of its deferred commands.
	maxDeferredCost = 16 * roundCost
	// bytesPerCost makes the cost bounds also bound memory.
	bytesPerCost = 256
	// maxInteractiveCost is that of a commit of about 30 files.
	maxInteractiveCost = 256
	// maxCreditWait is how long a commit waits for the deliveries of its namespace before it is refused.
	maxCreditWait = 2 * time.Second
	// maxReportedFlows bounds the size of a feed message.
	maxReportedFlows = 256
)

type pendingCommand struct {
	encoded   []byte
	cost      int
	class     workclass.Class
	isCommit  bool
	requester requester
	// formatVersion is the lowest version of the entry that holds the command.
	formatVersion uint32

	// The queue sets the remaining fields.
	namespace           uint64
	arrivalTime         time.Time
	estimatedEntryBytes float64
}

// flow identifies commands that keep their order. A small save does not wait behind an import
// into its namespace, and a removal of a member does not wait for deliveries.
type flow struct {
	namespace uint64
	class     workclass.Class
	isCommit  bool
}

func (c *pendingCommand) getFlow() flow { return flow{c.namespace, c.class, c.isCommit} }

// admissionQueue orders the commands of a shard fairly among flows. It is not safe for concurrent use.
type admissionQueue struct {
	commands   *fairqueue.Queue[flow, pendingCommand]
	deliveries *deliveryLimiter
	split      splitThrottle
}

func newAdmissionQueue() *admissionQueue {
	return &admissionQueue{commands: fairqueue.New[flow, pendingCommand](roundCost), deliveries: newDeliveryLimiter()}
}

func (q *admissionQueue) isEmpty() bool { return q.commands.GetKeyCount() == 0 }

func (q *admissionQueue) pushCommand(namespace uint64, command pendingCommand) error {
	command.namespace, command.arrivalTime, command.cost = namespace, time.Now(), max(command.cost, 1+len(command.encoded)/bytesPerCost)
	if command.cost > maxInteractiveCost {
		command.class = max(command.class, workclass.Bulk)
	}
	switch flowCost, totalCost := q.commands.GetCost(command.getFlow()), q.commands.GetTotalCost(); {
	case flowCost >= maxFlowQueueCost:
		return rpc.Errorf(rpc.Overloaded, "the commit queue of namespace %016x is full", namespace)
	// Half of the capacity is reserved for flows without a backlog.
	case totalCost >= maxShardQueueCost || flowCost >= roundCost && totalCost >= maxShardQueueCost/2:
		return rpc.Errorf(rpc.Overloaded, "the shard has queued commits of %d namespaces", q.commands.GetKeyCount())
	}
	q.commands.Push(command.getFlow(), command, int64(command.cost))
	return nil
}

// requeueDeferred queues the commands of batch that the state machine has deferred, and reports whether there were any.
// If the batch executed a command of their namespace, its estimate was too low, so their costs double.
func (q *admissionQueue) requeueDeferred(batch []pendingCommand, results []*journalpb.Result) bool {
	if !slices.ContainsFunc(results, isDeferred) {
		return false
	}
	hasExecuted := map[uint64]bool{}
	for index, command := range batch {
		if !isDeferred(results[index]) {
			hasExecuted[command.namespace] = true
			continue
		}
		if hasExecuted[command.namespace] {
			command.cost = max(command.cost, min(2*command.cost, maxDeferredCost))
		}
		q.commands.Push(command.getFlow(), command, int64(command.cost))
	}
	return true
}

func isDeferred(result *journalpb.Result) bool {
	return result.Refusal.GetCode() == string(journal.CodeDeferred)
}

func (q *admissionQueue) hasCredit(candidate flow, now time.Time) bool {
	return !candidate.isCommit || q.deliveries.hasCredit(candidate.namespace, candidate.class, now)
}

// peekCommand returns the next command of a flow with credit.
func (q *admissionQueue) peekCommand(now time.Time) (command pendingCommand, isFound bool) {
	return q.commands.PeekEligible(func(candidate flow) bool {
		return q.hasCredit(candidate, now) && q.split.hasCredit(candidate.namespace, now)
	})
}

// popBatch removes the commands of the next Raft entry. It returns at least one if any has credit.
func (q *admissionQueue) popBatch() (batch []pendingCommand) {
	now := time.Now()
	for batchCost, batchBytes := 0, 0; batchCost < maxBatchCost; {
		command, isFound := q.peekCommand(now)
		if batchBytes += len(command.encoded); !isFound || batchBytes > maxBatchBytes && len(batch) > 0 {
			break
		}
		if q.commands.Pop(); command.isCommit {
			command.estimatedEntryBytes = q.deliveries.chargeEstimate(command.namespace, len(command.encoded), now)
		}
		q.split.chargeCommand(command, now)
		batch, batchCost = append(batch, command), batchCost+command.cost
	}
	return batch
}

// removeExpired removes the commits that have no credit after maxCreditWait.
func (q *admissionQueue) removeExpired(now time.Time) (expired []pendingCommand) {
	isExpired := func(command pendingCommand) bool { return now.Sub(command.arrivalTime) >= maxCreditWait }
	var expiredFlows []flow
	for candidate, oldest := range q.commands.Heads() {
		if isExpired(oldest) && !q.hasCredit(candidate, now) {
			expiredFlows = append(expiredFlows, candidate)
		}
	}
	for _, candidate := range expiredFlows {
		var examined pendingCommand
		for q.commands.Remove(candidate, func(command pendingCommand) bool { examined = command; return isExpired(command) }) {
			expired = append(expired, examined)
		}
	}
	return expired
}

// measureDelays returns the median among flows of the age of their oldest commands, and the ages of the flows
// that wait longer. The median leaves out the flows that may wait for deliveries or a split. Each age is as of now.
func (q *admissionQueue) measureDelays(now time.Time) (shardDelay time.Duration, flowDelays []*shardpb.FlowDelay) {
	var ages []time.Duration
	for candidate, oldest := range q.commands.Heads() {
		if (!candidate.isCommit || q.deliveries.buckets[candidate.namespace] == nil) && !q.split.appliesTo(candidate.namespace, now) {
			ages = append(ages, max(0, now.Sub(oldest.arrivalTime)))
		}
	}
	if slices.Sort(ages); len(ages) > 0 {
		shardDelay = ages[(len(ages)-1)/2]
	}
	for candidate, oldest := range q.commands.Heads() {
		if age := now.Sub(oldest.arrivalTime); age > shardDelay && len(flowDelays) < maxReportedFlows {
			flowDelays = append(flowDelays, &shardpb.FlowDelay{Namespace: candidate.namespace, IsInteractive: candidate.class == workclass.Interactive, DelayNs: int64(age)})
		}
	}
	return shardDelay, flowDelays
}
