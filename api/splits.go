package api

// SplitRequest asks for a Raft group that holds only Namespace.
type SplitRequest struct {
	Namespace NamespaceID `json:"namespace"`
}

// SplitResult names the Group that holds only Namespace, and the group that held it before.
type SplitResult struct {
	Namespace   NamespaceID `json:"namespace"`
	Group       int         `json:"group"`
	ParentGroup int         `json:"parent_group"`
}

// GroupSplit describes the split that creates a group. The group receives those namespaces
// of ParentGroup whose IDs are FirstNamespace through LastNamespace.
type GroupSplit struct {
	ParentGroup    int         `json:"parent_group"`
	FirstNamespace NamespaceID `json:"first_namespace"`
	LastNamespace  NamespaceID `json:"last_namespace"`
	State          SplitState  `json:"state"`
}

// SplitState is the progress of a GroupSplit.
type SplitState string

// The states of a split, in order.
const (
	// SplitCopying means that the parent still serves the namespaces.
	SplitCopying SplitState = "copying"
	// SplitPruning means that the group serves them, and the parent deletes its copy.
	SplitPruning  SplitState = "pruning"
	SplitFinished SplitState = "finished"
)

// GroupLoad is the latest measurement of a journal shard.
type GroupLoad struct {
	CommandsPerSecond float64 `json:"commands_per_second"`
	// Utilization is the fraction of the time that the leader spends applying commands.
	Utilization float64 `json:"utilization"`
	// Bytes estimates the size of the shard's namespaces in one replica.
	Bytes uint64 `json:"bytes"`
}
