// Package fault injects network faults, disk faults and deliberate defects into
// a node. It is active only in a binary built with the "faults" build tag; in
// any other build its hooks are empty functions that the compiler removes.
package fault

import "time"

// Environment variables read by a binary built with the "faults" tag.
const (
	// DefectsVariable holds a comma-separated list of defects.
	DefectsVariable = "TESSERA_DEFECTS"
	// FileVariable names a JSON file of Conditions, which the node polls.
	FileVariable = "TESSERA_FAULT_FILE"
)

// Defect is a deliberate bug that the history checker must detect.
type Defect string

// Deliberate defects.
const (
	SkipFsync            Defect = "skip-fsync"
	AcknowledgeTwoCopies Defect = "acknowledge-two-copies"
	SkipBaseCheck        Defect = "skip-base-check"
	SkipGCFence          Defect = "skip-gc-fence"
	SkipRestartRecovery  Defect = "skip-restart-recovery"
	DropWatchEvent       Defect = "drop-watch-event"
	// The block store's crash tests and the repair simulation detect these two.
	SkipIndexReplay Defect = "skip-index-replay"
	SkipIndexSync   Defect = "skip-index-sync"
)

// Defects lists the defects that a chaos run detects.
var Defects = []Defect{SkipFsync, AcknowledgeTwoCopies, SkipBaseCheck, SkipGCFence, SkipRestartRecovery, DropWatchEvent}

// Conditions are the faults in force on one node. The zero value has none.
type Conditions struct {
	// BlockedAddresses are advertised RPC addresses of the nodes that receive nothing from this one, not even replies.
	BlockedAddresses []string `json:"blocked_addresses,omitempty"`
	// BlockedMethods are the RPC methods that this node's routers deliver to no leader, by any path.
	BlockedMethods []uint32 `json:"blocked_methods,omitempty"`
	// BlockedSplitSteps are the actions of a journalpb.SplitCommand that this node logs and does not send when it drives a split.
	BlockedSplitSteps []string `json:"blocked_split_steps,omitempty"`
	// Links impair what this node sends. The first element that lists a peer applies.
	Links []LinkConditions `json:"links,omitempty"`
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// ReadDelay is added to every read, except those that only consult the page cache.
	ReadDelay time.Duration `json:"read_delay_ns,omitempty"`
	// WriteBytesPerSecond caps disk writes, which then queue in order of arrival.
	WriteBytesPerSecond int64 `json:"write_bytes_per_s,omitempty"`
	// IsDiskFull makes writes fail with ENOSPC and reports no available space.
	IsDiskFull bool `json:"disk_full,omitempty"`
	// IsReadFailing makes the reads that ReadDelay applies to fail with EIO.
	IsReadFailing bool `json:"read_failing,omitempty"`
	// IsSyncFailing makes every fsync fail with EIO.
	IsSyncFailing bool `json:"sync_failing,omitempty"`
}

// LinkConditions impair the frames to Addresses, which are advertised RPC addresses.
type LinkConditions struct {
	Addresses []string      `json:"addresses"`
	Delay     time.Duration `json:"delay_ns,omitempty"`
	// LossFraction is the share of packets that arrive only after a retransmission timeout.
	LossFraction float64 `json:"loss_fraction,omitempty"`
	// BytesPerSecond caps the sum of all impaired connections.
	BytesPerSecond int64 `json:"bytes_per_s,omitempty"`
}
