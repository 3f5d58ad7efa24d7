package multiraft

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

var (
	lagEntriesMetric = describeMetric("replica_lag_entries", "Entries that this leader has applied and a member has not.", "group", "member")
	lagSecondsMetric = describeMetric("replica_lag_seconds", "Time for which a member's state has been more than a second behind this leader's.", "group", "member")
	snapshotMetric   = describeMetric("snapshot_progress_ratio", "Estimated received share of the snapshot that a replica is fetching, or 1.", "group")

	archiveBytesMetric   = describeMetric("archive_bytes", "Disk space of the log archive.")
	databaseBytesMetric  = describeMetric("database_bytes", "Disk space of the metadata database.")
	compactionDebtMetric = describeMetric("compaction_debt_bytes", "Estimated bytes that the metadata database must compact.")
	sublevelsMetric      = describeMetric("level0_sublevels", "Overlapping tables in level 0 of the metadata database. Commits slow down above 12.")
	commitDelayMetric    = describeMetric("write_delay_seconds_total", "Time for which applying has waited for flushes and compactions.")
	cacheLookupsMetric   = describeMetric("cache_lookups_total", "Lookups in the block cache of the metadata database.", "result")
)

// stateCollector reports the metrics whose series exist only while the storage is open.
type stateCollector struct{ host *Host }

func (stateCollector) Describe(output chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		lagEntriesMetric, lagSecondsMetric, snapshotMetric,
		archiveBytesMetric, databaseBytesMetric, compactionDebtMetric, sublevelsMetric, commitDelayMetric, cacheLookupsMetric,
	} {
		output <- description
	}
}

func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	current := c.host.driver.Load()
	if current == nil {
		return
	}
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	addCounter := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, labels...)
	}
	for _, status := range c.host.ListStatuses() {
		progress := 1.0
		if stored, found := c.host.metrics.snapshotProgress.Load(status.Group); found {
			progress, _ = stored.(float64)
		}
		addGauge(snapshotMetric, progress, strconv.Itoa(int(status.Group)))
		// A node is listed twice while its lost replica is being replaced. The later one is the replacement.
		positionsByNode := make(map[string]int)
		for position, lag := range status.Lags {
			positionsByNode[lag.NodeID] = position
		}
		for nodeID, position := range positionsByNode {
			addGauge(lagEntriesMetric, float64(status.Lags[position].EntryCount), strconv.Itoa(int(status.Group)), nodeID)
			addGauge(lagSecondsMetric, status.Lags[position].Duration.Seconds(), strconv.Itoa(int(status.Group)), nodeID)
		}
	}
	statistics := current.engine.GetStatistics()
	addGauge(archiveBytesMetric, float64(current.archive.GetSize()))
	addGauge(databaseBytesMetric, float64(statistics.DiskBytes))
	addGauge(compactionDebtMetric, float64(statistics.CompactionDebtBytes))
	addGauge(sublevelsMetric, float64(statistics.SublevelCount))
	addCounter(commitDelayMetric, statistics.CommitDelay.Seconds())
	addCounter(cacheLookupsMetric, float64(statistics.CacheHitCount), "hit")
	addCounter(cacheLookupsMetric, float64(statistics.CacheMissCount), "miss")
}
