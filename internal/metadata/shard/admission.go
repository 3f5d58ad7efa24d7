package shard

import (
	"github.com/tessera-drive/tessera/internal/base/fairqueue"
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
	// bytesPerCost makes the cost bounds also bound memory.
	bytesPerCost = 256
)

type pendingCommand struct {
	encoded   []byte
	cost      int
	requester requester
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
	command.cost = max(command.cost, 1+len(command.encoded)/bytesPerCost)
	q.commands.Push(namespace, command, int64(command.cost))
	return nil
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
