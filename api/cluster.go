package api

// Cluster is the reply to GET /v1/cluster.
type Cluster struct {
	// Healthy is true when every partition has three complete copies on reconciled live members and every group has all its voters.
	Healthy bool `json:"healthy"`
	// IsStale is true if the control group did not answer, so nodes and partitions are as last known.
	IsStale    bool                 `json:"is_stale"`
	HistoryID  string               `json:"history_id"`
	MapVersion uint64               `json:"map_version"`
	GCEpoch    uint64               `json:"gc_epoch"`
	Version    ClusterVersionStatus `json:"version,omitzero"`
	Alarms     []Alarm              `json:"alarms"`
	Partitions PartitionSummary     `json:"partitions"`
	Repair     RepairProgress       `json:"repair"`
	Rebalance  RebalanceProgress    `json:"rebalance"`
	Capacity   Capacity             `json:"capacity"`
	// Sites is ordered by name, and is absent if no node has a site.
	Sites  []Site  `json:"sites,omitempty"`
	Groups []Group `json:"groups"`
	Nodes  []Node  `json:"nodes"`
}

// AlarmKind classifies an Alarm.
type AlarmKind string

// Alarm kinds.
const (
	AlarmNoQuorum        AlarmKind = "no_quorum"
	AlarmNoTable         AlarmKind = "no_table"
	AlarmMassFailure     AlarmKind = "mass_failure"
	AlarmLastCopy        AlarmKind = "last_copy"
	AlarmLostBlocks      AlarmKind = "lost_blocks"
	AlarmUncheckedBlocks AlarmKind = "unchecked_blocks"
	AlarmIncomplete      AlarmKind = "incomplete"
	AlarmUnwritable      AlarmKind = "unwritable"
	AlarmDiskFull        AlarmKind = "disk_full"
	AlarmNearlyFull      AlarmKind = "nearly_full"
	AlarmUnplaced        AlarmKind = "unplaced"
	AlarmMapChangeFailed AlarmKind = "map_change_failed"
	AlarmMissingVoter    AlarmKind = "missing_voter"
	AlarmNodeFault       AlarmKind = "node_fault"
	AlarmReplicaFault    AlarmKind = "replica_fault"
	AlarmSlowNode        AlarmKind = "slow_node"
	AlarmGCSuspended     AlarmKind = "gc_suspended"
	AlarmRestorePending  AlarmKind = "restore_pending"
	AlarmSiteAtRisk      AlarmKind = "site_at_risk"
)

// Alarm is a condition that needs an operator's attention.
type Alarm struct {
	Kind    AlarmKind `json:"kind"`
	Message string    `json:"message"`
}

// PartitionSummary counts partitions. Healthy, Reconciling, Degraded and Critical add up to Total.
type PartitionSummary struct {
	Total   int `json:"total"`
	Healthy int `json:"healthy"`
	// Reconciling partitions have three live members and three copies, which the members have yet to compare.
	Reconciling int `json:"reconciling"`
	// Degraded partitions have two complete copies, or a member that is down.
	Degraded int `json:"degraded"`
	// Critical partitions have at most one complete copy.
	Critical int `json:"critical"`
	// Incomplete partitions are critical ones whose live holders may lack an acknowledged block.
	Incomplete int `json:"incomplete"`
	// Unwritable partitions have writable nodes in fewer than three failure domains.
	Unwritable int `json:"unwritable"`
}

// RepairProgress sums the repair backlog that the storage nodes have found.
type RepairProgress struct {
	PendingBlocks  uint64  `json:"pending_blocks"`
	PendingBytes   uint64  `json:"pending_bytes"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	// RemainingSeconds is an estimate. It is absent without a backlog or a measured rate.
	RemainingSeconds float64 `json:"remaining_s,omitempty"`
	// SecondsUntilStart estimates when the next storage node that is down will be replaced. It is absent if none will be.
	SecondsUntilStart float64 `json:"starts_in_s,omitempty"`
	// IsSuspended is true while a mass failure keeps the nodes that are down from being replaced.
	IsSuspended bool `json:"is_suspended,omitempty"`
}

// RebalanceProgress describes the planned moves of partitions: drains, growth and relief of nearly full disks.
type RebalanceProgress struct {
	// MovingPartitions are being copied to an incoming holder.
	MovingPartitions int `json:"moving_partitions"`
	// ReleasingPartitions have a live former member that has yet to drop its copies.
	ReleasingPartitions int `json:"releasing_partitions"`
	// PendingBytes estimates what the incoming holders have yet to copy.
	PendingBytes uint64 `json:"pending_bytes"`
	// RemainingSeconds is an estimate. It is absent without pending bytes or a measured rate.
	RemainingSeconds float64 `json:"remaining_s,omitempty"`
}

// Capacity describes the disks of the storage nodes that are up.
type Capacity struct {
	UsedBytes     uint64 `json:"used_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
	// WritableBytes is the amount of new content whose three copies fit in distinct failure domains.
	WritableBytes uint64 `json:"writable_bytes"`
	// FullestNode has the highest ratio of used bytes to capacity, which is FullestFill.
	FullestNode string  `json:"fullest_node,omitempty"`
	FullestFill float64 `json:"fullest_fill"`
	// SecondsUntilFull estimates the time until saves are refused. It is absent without measured growth.
	SecondsUntilFull float64 `json:"until_full_s,omitempty"`
}

// Site describes a data centre, and the cluster as it would be now without it. Nodes without a site count as lost with it.
type Site struct {
	Name        string `json:"name"`
	NodeCount   int    `json:"node_count"`
	UpNodeCount int    `json:"up_node_count"`
	// SurvivesLoss is true if saves are known to continue, and no acknowledged save to be lost, without the site.
	SurvivesLoss bool `json:"survives_loss"`
	// IncompletePartitions may have a block whose every copy is in the site or unavailable already.
	IncompletePartitions int `json:"incomplete_partitions"`
	// UnwritablePartitions would have writable nodes in fewer than three failure domains.
	UnwritablePartitions int `json:"unwritable_partitions"`
	GroupsWithoutQuorum  int `json:"groups_without_quorum"`
	RemainingGateways    int `json:"remaining_gateways"`
}

// Group is the state of a Raft group: 0 is the control group and the others are journal shards.
type Group struct {
	ID      int  `json:"id"`
	Healthy bool `json:"healthy"`
	// Leader is a node ID, or empty while the group has no leader.
	Leader       string `json:"leader"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// Voters are the desired voters, and CurrentVoters the actual ones that respond and are caught up.
	Voters        []string `json:"voters"`
	CurrentVoters []string `json:"current_voters"`
	// WaitingFor lists the nodes that the group lacks for a leader or for full health.
	WaitingFor []string `json:"waiting_for"`
	// Load is nil for the control group, and for a shard that has not been measured.
	Load *GroupLoad `json:"load,omitempty"`
	// Split is nil for the groups with which the cluster was created.
	Split *GroupSplit `json:"split,omitempty"`
	// IsUnused marks the group of an abandoned split, which holds no namespace.
	IsUnused bool `json:"unused,omitempty"`
}

// Node is the state of a registered server process.
type Node struct {
	ID      string  `json:"id"`
	Role    string  `json:"role"`
	Domain  string  `json:"domain"`
	Site    string  `json:"site,omitempty"`
	Host    string  `json:"host"`
	Address string  `json:"address"`
	Weight  float64 `json:"weight"`
	// State is up, down or out.
	State      string `json:"state"`
	IsDraining bool   `json:"is_draining"`
	IsFull     bool   `json:"is_full"`
	// Version is the highest cluster version of the node's release. It is absent until the control leader has a heartbeat of the node.
	Version uint32 `json:"version,omitempty"`
	// IsOpening is true while a storage node reads its disk after a start. It is not replaced meanwhile.
	IsOpening bool `json:"is_opening,omitempty"`
	// AssignmentCount is the number of partitions held or groups joined. A drain ends at 0.
	AssignmentCount int    `json:"assignment_count"`
	UsedBytes       uint64 `json:"used_bytes"`
	CapacityBytes   uint64 `json:"capacity_bytes"`
	BlockCount      uint64 `json:"block_count"`
	// SaveLatency is present for a gateway that has acknowledged saves in the last minute.
	SaveLatency SaveLatency `json:"save_latency,omitzero"`
}

// SaveLatency describes the saves that one gateway acknowledged in the last minute.
// Each percentile is the upper bound of its histogram bucket.
type SaveLatency struct {
	SaveCount       uint64  `json:"save_count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// UpdateNodeRequest is the body of PATCH /v1/cluster/nodes/{id}.
type UpdateNodeRequest struct {
	IsDraining bool `json:"is_draining"`
}

// Partition lists the holders of one range of block hashes by node ID.
type Partition struct {
	ID            int      `json:"id"`
	Version       uint64   `json:"version"`
	Members       []string `json:"members"`
	Standbys      []string `json:"standbys,omitempty"`
	FormerMembers []string `json:"former_members,omitempty"`
	Reconciled    []string `json:"reconciled,omitempty"`
	// Intake lists the members and standbys that take small blocks under load.
	Intake []string `json:"intake,omitempty"`
	// Incoming copies the partition, and then replaces the member Outgoing.
	Incoming string `json:"incoming,omitempty"`
	Outgoing string `json:"outgoing,omitempty"`
}

// PartitionList is the reply to GET /v1/cluster/partitions.
type PartitionList struct {
	Partitions []Partition `json:"partitions"`
}

// Setting is a cluster-wide setting.
type Setting struct {
	Key         string `json:"key"`
	Value       string `json:"value"`
	Default     string `json:"default"`
	Description string `json:"description"`
}

// SettingList is the reply to GET and PATCH /v1/cluster/settings.
type SettingList struct {
	Settings []Setting `json:"settings"`
}

// ForceRecoverRequest is the body of POST /v1/cluster/force-recover.
type ForceRecoverRequest struct {
	// AcceptDataLoss must be true: commits that only the absent nodes hold are lost.
	AcceptDataLoss bool `json:"accept_data_loss"`
	// Force changes the history ID even if every group has a leader.
	Force bool `json:"force,omitempty"`
	// AssumeStopped confirms that the absent metadata nodes are stopped, where the network does not show it.
	AssumeStopped bool `json:"assume_stopped,omitempty"`
	// DiscardSplits accepts the loss of the commits of reachable groups whose split the surviving control replicas lack, if the recovery cannot adopt them.
	DiscardSplits bool `json:"discard_splits,omitempty"`
}

// ForceRecoverResult holds the current history ID and the groups that were recovered.
type ForceRecoverResult struct {
	HistoryID string   `json:"history_id"`
	Groups    []uint32 `json:"groups"`
}
