package api

// GCRequest is the body of POST /v1/gc/runs.
type GCRequest struct {
	// GracePeriod is a Go duration that replaces the gc.grace_period setting for this cycle.
	GracePeriod string `json:"grace_period,omitempty"`
	// Quick rewrites only the segments that are at least 25% dead, so purged content may stay on the disks.
	Quick bool `json:"quick,omitempty"`
}

// GCReport describes one completed garbage collection cycle.
type GCReport struct {
	// Epoch is the fence of the cycle: unreferenced copies last pinned before it were trashed.
	Epoch            uint64 `json:"epoch"`
	ReferencedBlocks uint64 `json:"referenced_blocks"`
	TrashedCopies    uint64 `json:"trashed_copies"`
	ReclaimedBytes   uint64 `json:"reclaimed_bytes"`
	// DeferredPartitions counts the partitions in which moving blocks or a restart may have kept garbage for the next cycle.
	DeferredPartitions int `json:"deferred_partitions"`
	// SkippedNodes maps each storage node that did not complete the cycle to the reason.
	SkippedNodes    map[string]string `json:"skipped_nodes"`
	DurationSeconds float64           `json:"duration_s"`
}

// Limits of the lists in an FsckReport. Its counters are always complete.
const (
	MaxFsckBlocks    = 1000
	MaxFsckRevisions = 10000
	MaxFsckRecords   = 100
)

// FsckRequest is the body of POST /v1/fsck.
type FsckRequest struct {
	// Quick checks the storage nodes' indexes without reading the blocks.
	Quick bool `json:"quick,omitempty"`
}

// FsckReport is the result of checking every referenced block against the disks.
type FsckReport struct {
	// Damaged is true if a block is lost, unreachable or under-replicated, if a copy was corrupt, or if a record is damaged.
	Damaged       bool   `json:"damaged"`
	CheckedBlocks uint64 `json:"checked_blocks"`
	// LostBlocks have no valid copy on any of their holders, which have all answered.
	LostBlocks uint64 `json:"lost_blocks"`
	// UnreachableBlocks have no valid copy on the holders that answered, and a holder that did not.
	UnreachableBlocks uint64 `json:"unreachable_blocks"`
	// UnderReplicatedBlocks have valid copies in one or two failure domains.
	UnderReplicatedBlocks uint64 `json:"under_replicated_blocks"`
	// CorruptCopies failed verification during this check and were quarantined.
	CorruptCopies uint64 `json:"corrupt_copies"`
	// CopiesByDomain counts the valid copies in each failure domain.
	CopiesByDomain map[string]uint64 `json:"copies_by_domain"`
	// SkippedNodes maps each holder that did not answer at some time to the reason.
	SkippedNodes map[string]string `json:"skipped_nodes"`
	// Blocks lists the damaged blocks, those with the fewest valid copies first.
	Blocks []FsckBlock `json:"blocks"`
	// DamagedRecords lists the damaged metadata.
	DamagedRecords []FsckRecord `json:"damaged_records,omitempty"`
	// Truncated is true if Blocks, their revisions or DamagedRecords exceeded a limit.
	Truncated       bool    `json:"truncated"`
	DurationSeconds float64 `json:"duration_s"`
}

// FsckBlock describes one damaged block.
type FsckBlock struct {
	Hash          string         `json:"hash"`
	ValidCopies   []FsckCopy     `json:"valid_copies"`
	CorruptCopies []FsckCopy     `json:"corrupt_copies"`
	Revisions     []FsckRevision `json:"revisions"`
	// UnreachableNodes are the holders that did not answer.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// FsckRecord describes one damaged revision, journal entry or page list.
type FsckRecord struct {
	Namespace     NamespaceID `json:"namespace"`
	NamespaceName string      `json:"namespace_name"`
	Description   string      `json:"description"`
}

// FsckCopy is the location of one copy.
type FsckCopy struct {
	Node   string `json:"node"`
	Domain string `json:"domain"`
}

// FsckRevision names a revision that contains a damaged block.
type FsckRevision struct {
	Namespace     NamespaceID `json:"namespace"`
	NamespaceName string      `json:"namespace_name"`
	Path          string      `json:"path"`
	FileID        FileID      `json:"file_id"`
	Revision      Seq         `json:"revision"`
}
