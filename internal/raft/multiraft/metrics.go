package multiraft

import (
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "tessera_raft_"

type metrics struct {
	appliedEntries    prometheus.Counter
	sentBatches       prometheus.Counter
	receivedSnapshots prometheus.Counter
	storageFailures   prometheus.Counter
	logWriteSeconds   prometheus.Histogram

	receivedSnapshotBytes prometheus.Counter
	archiveReadEntries    prometheus.Counter
	// snapshotProgress maps the GroupID of each snapshot that is being fetched to its received share, a float64.
	snapshotProgress sync.Map
}

// registerMetrics accepts a nil registerer.
func registerMetrics(registerer prometheus.Registerer, host *Host) (*metrics, error) {
	var err error
	register := func(collector prometheus.Collector) {
		if registerer != nil {
			err = errors.Join(err, registerer.Register(collector))
		}
	}
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
		register(counter)
		return counter
	}
	countReplicas := func(matches func(Status) bool) (count float64) {
		for _, status := range host.ListStatuses() {
			if matches(status) {
				count++
			}
		}
		return count
	}
	addGauge := func(name, help string, getValue func() float64) {
		register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue))
	}
	addReplicaGauge := func(name, help string, matches func(Status) bool) {
		addGauge(name, help, func() float64 { return countReplicas(matches) })
	}
	addReplicaGauge("serving_replicas", "Replicas that answer reads.", Status.IsServing)
	addReplicaGauge("leader_replicas", "Groups led by this node.", func(status Status) bool { return status.Role == RoleLeader })
	addReplicaGauge("leaderless_replicas", "Replicas that know no leader.", func(status Status) bool {
		return status.Leader.NodeID == "" && len(status.Members) > 0
	})
	addGauge("alarmed_replicas", "Replicas with a state hash mismatch or failed storage. At least 1 if the storage does not open.", func() float64 {
		count := countReplicas(func(status Status) bool { return status.Alarm != "" })
		if host.GetStorageStatus().Failure != "" {
			return max(count, 1)
		}
		return count
	})
	registered := &metrics{
		appliedEntries:        addCounter("applied_entries_total", "Log entries applied."),
		sentBatches:           addCounter("sent_batches_total", "Message batches sent to other nodes."),
		receivedSnapshots:     addCounter("received_snapshots_total", "Snapshots received."),
		storageFailures:       addCounter("storage_failures_total", "Times that the log or database failed."),
		receivedSnapshotBytes: addCounter("received_snapshot_bytes_total", "Compressed bytes of snapshots received."),
		archiveReadEntries:    addCounter("archive_read_entries_total", "Entries read from the log archive for replicas that are catching up."),
		logWriteSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "log_write_seconds", Help: "Duration of one log write and its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
	register(registered.logWriteSeconds)
	register(stateCollector{host})
	return registered, err
}
