package shard

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/base/fairqueue"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Costs are in the unit of journal.EstimateCost: about 9 for a small save and 1,024 for a full page.
const (
	// maxBatchCost bounds the time to apply a batch, except for its last command. A shard proposes one batch per round.
	maxBatchCost = 8192
	// roundCost is the credit that a namespace receives in each round.
	roundCost = 64
	// A command is refused if the queue of its namespace or shard has reached these costs.
	maxNamespaceQueueCost = 1 << 15
	maxShardQueueCost     = 1 << 18
	// maxDeferredCost makes a namespace wait 16 rounds for each of its deferred commands.
	maxDeferredCost = 16 * roundCost
	// bytesPerCost makes the cost bounds also bound memory.
	bytesPerCost = 256
)

type pendingCommand struct {
	// namespace is set by pushCommand.
	namespace uint64
	encoded   []byte
	cost      int
	requester requester
	// formatVersion is the lowest version of the entry that holds the command.
	formatVersion uint32
}

// admissionQueue orders the commands of a shard fairly among namespaces. It is not safe for concurrent use.
type admissionQueue struct {
	commands *fairqueue.Queue[uint64, pendingCommand]
}

func newAdmissionQueue() *admissionQueue {
	return &admissionQueue{fairqueue.New[uint64, pendingCommand](roundCost)}
}

func (q *admissionQueue) isEmpty() bool { return q.commands.GetKeyCount() == 0 }

func (q *admissionQueue) pushCommand(namespace uint64, command pendingCommand) error {
	switch namespaceCost, totalCost := q.commands.GetCost(namespace), q.commands.GetTotalCost(); {
	case namespaceCost >= maxNamespaceQueueCost:
		return rpc.Errorf(rpc.Overloaded, "the commit queue of namespace %016x is full", namespace)
	// Half of the capacity is reserved for namespaces without a backlog.
	case totalCost >= maxShardQueueCost || namespaceCost >= roundCost && totalCost >= maxShardQueueCost/2:
		return rpc.Errorf(rpc.Overloaded, "the shard has queued commits of %d namespaces", q.commands.GetKeyCount())
	}
	command.namespace, command.cost = namespace, max(command.cost, 1+len(command.encoded)/bytesPerCost)
	q.commands.Push(namespace, command, int64(command.cost))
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
		q.commands.Push(command.namespace, command, int64(command.cost))
	}
	return true
}

func isDeferred(result *journalpb.Result) bool {
	return result.Refusal.GetCode() == string(journal.CodeDeferred)
}

// popBatch removes the commands of the next Raft entry. It returns at least one unless q is empty.
func (q *admissionQueue) popBatch() (batch []pendingCommand) {
	for batchCost, batchBytes := 0, 0; !q.isEmpty() && batchCost < maxBatchCost; {
		if batchBytes += len(q.commands.Peek().encoded); batchBytes > maxBatchBytes && len(batch) > 0 {
			break
		}
		command := q.commands.Pop()
		batch, batchCost = append(batch, command), batchCost+command.cost
	}
	return batch
}
