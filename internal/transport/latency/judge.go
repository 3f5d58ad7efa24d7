package latency

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// A caller's complaints count for reportLifetime. It counts toward the size of a majority for callerLifetime.
	reportLifetime = time.Second
	callerLifetime = 3 * time.Second
	// A node that is slow again after failureGap has failed once more.
	failureGap = time.Second
	// A node stays demoted for a backoff after it was last slow. That doubles with each failure.
	minBackoff          = 5 * time.Second
	maxBackoffDoublings = 5
	// The failures of a node are forgotten once it has not been slow for failureLifetime.
	failureLifetime = 5 * time.Minute
	// alarmDelay is how long a node must have been demoted, and still be slow, for an alarm.
	alarmDelay = 5 * time.Second
)

// Judge demotes a node that most callers of one role find slow. It has no clock and is not safe for concurrent use.
type Judge struct {
	reports map[string]timedReport
	records map[string]*record
}

type timedReport struct {
	*latencypb.Report
	receiveTime time.Time
}

// record is the history of a node that has been slow.
type record struct {
	// demotionTime is the start of the latest demotion, during which the node has failed episodeCount times.
	demotionTime, slowTime     time.Time
	episodeCount, failureCount int
	evidence                   string
}

func (r *record) isDemoted(now time.Time) bool {
	return r.failureCount > 0 && now.Sub(r.slowTime) < minBackoff<<min(r.failureCount-1, maxBackoffDoublings)
}

// Verdict describes a demoted node.
type Verdict struct {
	Address  string
	Evidence string
	// IsPersistent reports that the node keeps being slow or keeps failing, which merits an alarm.
	IsPersistent bool
}

// NewJudge returns a judge that has demoted no node.
func NewJudge() *Judge {
	return &Judge{reports: map[string]timedReport{}, records: map[string]*record{}}
}

// AddReport replaces the previous report of the same caller.
func (j *Judge) AddReport(report *latencypb.Report, now time.Time) {
	j.reports[report.Caller] = timedReport{report, now}
}

// Evaluate returns the demoted nodes, by address. Call it at least once per reportLifetime.
func (j *Judge) Evaluate(now time.Time) (verdicts []Verdict) {
	maps.DeleteFunc(j.reports, func(_ string, report timedReport) bool { return now.Sub(report.receiveTime) > callerLifetime })
	maps.DeleteFunc(j.records, func(_ string, node *record) bool { return now.Sub(node.slowTime) > failureLifetime })
	type subject struct{ address, callerRole string }
	complaints, callerCounts := map[subject][]*latencypb.Complaint{}, map[string]int{}
	for _, report := range j.reports {
		if callerCounts[report.CallerRole]++; now.Sub(report.receiveTime) <= reportLifetime {
			for _, complaint := range report.Complaints {
				key := subject{complaint.Address, report.CallerRole}
				complaints[key] = append(complaints[key], complaint)
			}
		}
	}
	for key, received := range complaints {
		callerCount := callerCounts[key.callerRole]
		if j.reports[key.address].GetCallerRole() == key.callerRole {
			callerCount-- // A node does not probe itself.
		}
		if 2*len(received) > callerCount {
			j.recordSlowNode(key.address, describeComplaints(received, callerCount, key.callerRole), now)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(j.records)) {
		if node := j.records[address]; node.isDemoted(now) {
			verdicts = append(verdicts, node.getVerdict(address, now))
		}
	}
	return verdicts
}

func (j *Judge) recordSlowNode(address, evidence string, now time.Time) {
	node := cmp.Or(j.records[address], new(record))
	if !node.isDemoted(now) {
		node.demotionTime, node.episodeCount = now, 0
	}
	if now.Sub(node.slowTime) >= failureGap {
		node.episodeCount++
		node.failureCount++
	}
	node.slowTime, node.evidence, j.records[address] = now, evidence, node
}

// getVerdict ends the alarm of a single failure with that failure, and holds that of repeated ones between them.
func (r *record) getVerdict(address string, now time.Time) Verdict {
	evidence, holdTime := r.evidence, reportLifetime
	if r.episodeCount > 2 {
		evidence, holdTime = fmt.Sprintf("it has failed %d times in %.0f s; last, %s", r.episodeCount, now.Sub(r.demotionTime).Seconds(), evidence), minBackoff
	}
	return Verdict{Address: address, Evidence: evidence, IsPersistent: r.slowTime.Sub(r.demotionTime) >= alarmDelay && now.Sub(r.slowTime) < holdTime}
}

func describeComplaints(complaints []*latencypb.Complaint, callerCount int, callerRole string) string {
	slices.SortFunc(complaints, func(a, b *latencypb.Complaint) int { return cmp.Compare(a.LatencyNs, b.LatencyNs) })
	median, callers := complaints[len(complaints)/2], fmt.Sprintf("%d of %d %s nodes", len(complaints), callerCount, callerRole)
	if median.LatencyNs >= int64(Unreachable) && median.DelayNs == 0 {
		return callers + " get no answer from it"
	}
	return fmt.Sprintf("%s wait %d ms for it and %d ms for its peers; it waits %d ms for its disk or other nodes", callers,
		time.Duration(median.LatencyNs).Milliseconds(), time.Duration(median.BaselineNs).Milliseconds(), time.Duration(median.DelayNs).Milliseconds())
}
