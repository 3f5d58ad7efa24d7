package api

import "time"

// JobState is the state of a Job.
type JobState string

// Job states. Every state but JobRunning is final.
const (
	JobRunning   JobState = "running"
	JobSucceeded JobState = "succeeded"
	JobFailed    JobState = "failed"
	JobCancelled JobState = "cancelled"
)

// Job is a garbage collection cycle or an fsck. It continues without its caller, and across leader changes.
type Job struct {
	ID string `json:"id"`
	// Kind is "gc" or "fsck".
	Kind      string    `json:"kind"`
	State     JobState  `json:"state"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// DonePartitions of TotalPartitions were finished at the last checkpoint.
	DonePartitions  int `json:"done_partitions"`
	TotalPartitions int `json:"total_partitions"`
	// Error is the reason of JobFailed.
	Error string `json:"error,omitempty"`
	// One of the reports is set when a single succeeded job is read.
	GCReport   *GCReport   `json:"gc_report,omitempty"`
	FsckReport *FsckReport `json:"fsck_report,omitempty"`
}

// JobList holds the running jobs and those that ended recently, oldest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}
