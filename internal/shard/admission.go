package shard

import (
	"github.com/tessera-drive/tessera/internal/rpc"
)

// Costs are in the unit of journal.EstimateCost: about 9 for a small save and 1,024 for a full page.
const (
	// maxBatchCost bounds the time to apply a batch, except for its last command.
	maxBatchCost = 2048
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

type namespaceQueue struct {
	namespace uint64
	commands  []pendingCommand
	cost      int
	// credit is negative after a command that cost more than the namespace's share.
	credit int
}

// admissionQueue orders the commands of a shard by deficit round robin over
// namespaces, so that a backlog in one delays the others by at most one round.
// It is not safe for concurrent use.
type admissionQueue struct {
	queueByNamespace map[uint64]*namespaceQueue
	// rotation holds the non-empty queues in the order of their next turn.
	rotation []*namespaceQueue
	cost     int
}

func newAdmissionQueue() *admissionQueue {
	return &admissionQueue{queueByNamespace: map[uint64]*namespaceQueue{}}
}

func (q *admissionQueue) isEmpty() bool { return len(q.rotation) == 0 }

func (q *admissionQueue) pushCommand(namespace uint64, command pendingCommand) error {
	queue := q.queueByNamespace[namespace]
	switch {
	case queue != nil && queue.cost >= maxNamespaceQueueCost:
		return rpc.Errorf(rpc.Overloaded, "namespace %016x has %d queued commits", namespace, len(queue.commands))
	// Half of the capacity is reserved for namespaces without a backlog.
	case q.cost >= maxShardQueueCost || (queue != nil && queue.cost >= roundCost && q.cost >= maxShardQueueCost/2):
		return rpc.Errorf(rpc.Overloaded, "the shard has queued commits of %d namespaces", len(q.rotation))
	case queue == nil:
		queue = &namespaceQueue{namespace: namespace}
		q.queueByNamespace[namespace] = queue
		q.rotation = append(q.rotation, queue)
	}
	command.cost = max(command.cost, 1+len(command.encoded)/bytesPerCost)
	queue.commands = append(queue.commands, command)
	queue.cost += command.cost
	q.cost += command.cost
	return nil
}

// popBatch removes the commands of the next Raft entry. It returns at least one unless q is empty.
func (q *admissionQueue) popBatch() (batch []pendingCommand) {
	batchCost, batchBytes := 0, 0
	for !q.isEmpty() && batchCost < maxBatchCost {
		queue := q.rotation[0]
		queue.credit = min(queue.credit+roundCost, roundCost)
		for queue.credit > 0 && len(queue.commands) > 0 {
			command := queue.commands[0]
			if batchBytes += len(command.encoded); batchBytes > maxBatchBytes && len(batch) > 0 {
				return batch
			}
			batch = append(batch, command)
			queue.commands[0] = pendingCommand{}
			queue.commands = queue.commands[1:]
			queue.credit -= command.cost
			queue.cost -= command.cost
			q.cost -= command.cost
			batchCost += command.cost
		}
		q.rotation = q.rotation[1:]
		if len(queue.commands) > 0 {
			q.rotation = append(q.rotation, queue)
		} else {
			delete(q.queueByNamespace, queue.namespace)
		}
	}
	return batch
}
