package admission

import "github.com/tessera-drive/tessera/internal/base/workclass"

// Kind is the type of a resource.
type Kind uint8

// A request acquires its resources in this order, so one that waits for a namespace or a shard holds no shared credit.
const (
	// KindNamespace is the deliveries of one namespace's entries.
	KindNamespace Kind = iota
	KindShard
	KindDisks
	KindCPU
	kindCount
)

// Priority is a workclass.Class, or one of the constants below.
type Priority uint8

const (
	// PriorityRetry is that of the interactive requests that have waited on their devices. New requests
	// precede them, so that a device without a backlog has normal latency as soon as an overload ends.
	PriorityRetry = Priority(workclass.Count) + iota
	// PriorityHandshake is that of TLS key exchanges, which use the processor time that connected devices leave.
	PriorityHandshake
)

// Resource identifies one semaphore.
type Resource struct {
	Kind     Kind
	Priority Priority
	// ID is the namespace ID, the shard index, the workclass.Class of the writes to the disks, or 0.
	ID uint64
	// IsReturning is that of the requests.
	IsReturning bool
}

// getResource returns the resource of kind, and whether r needs it.
func (r *Request) getResource(kind Kind, priority Priority) (resource Resource, isNeeded bool) {
	switch kind {
	case KindNamespace:
		if r.HasManyOperations {
			priority = Priority(max(r.Class, workclass.Bulk))
		}
		return Resource{kind, priority, uint64(r.Namespace), r.IsReturning}, r.IsCommit
	case KindShard:
		return Resource{kind, priority, uint64(r.Shard), r.IsReturning}, r.IsCommit
	case KindDisks:
		return Resource{kind, priority, uint64(r.Class), r.IsReturning}, r.WritesBlocks
	default:
		return Resource{kind, priority, 0, r.IsReturning}, true
	}
}
