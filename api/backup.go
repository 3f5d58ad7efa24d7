package api

import (
	"encoding/json"
	"time"
)

// MediaTypeBackup is the type of the response to GET /v1/cluster/backup: a file for "tessera cluster restore".
const MediaTypeBackup = "application/vnd.tessera.backup.v1"

// BackupPlan describes a backup whose groups are downloaded separately.
type BackupPlan struct {
	BackupID  string `json:"backup_id"`
	ClusterID string `json:"cluster_id"`
	// HistoryID is for the further requests of the backup. It changes with the cluster's history ID, and with each shard split.
	HistoryID string `json:"history_id"`
	// StartTime is by the cluster's clock. The backup has every commit acknowledged before it.
	StartTime time.Time `json:"start_time"`
	// GroupCount counts the shards and the control group, which is group 0 and must be downloaded last.
	GroupCount int `json:"group_count"`
	// ParallelCount is the number of downloads that keeps every metadata node busy.
	ParallelCount int `json:"parallel_count"`
}

// BackupRevocations holds the revocations and purges that a restore repeats. Each element is opaque.
type BackupRevocations struct {
	Revocations []json.RawMessage `json:"revocations"`
	// IsIncomplete is set if too few storage nodes have answered. Such a list must not become part of a restore point.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
}
