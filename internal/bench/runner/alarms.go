package runner

import (
	"context"
	"fmt"
	"time"
)

const alarmPollInterval = time.Second

// recordAlarms passes the cluster's alarms to the injector until ctx ends.
func (r *run) recordAlarms(ctx context.Context) {
	for len(r.Workload.Faults) > 0 && SleepUntil(ctx, time.Now().Add(alarmPollInterval)) {
		if !r.injector.IsAwaitingAlarm() {
			continue
		}
		if status, err := r.cluster.Administrator.GetCluster(ctx); err == nil {
			r.injector.RecordAlarms(status.Alarms)
		}
	}
}

// countElections sums the growth of the groups' terms from now until end, if every group has a leader at both times.
func (r *run) countElections(ctx context.Context, end time.Time) {
	first, isKnown := r.cluster.sumTerms(ctx)
	if isKnown && SleepUntil(ctx, end) {
		if last, isKnown := r.cluster.sumTerms(ctx); isKnown {
			r.electionCount = new(last - first)
		}
	}
}

func (c *Cluster) sumTerms(ctx context.Context) (sum uint64, isKnown bool) {
	status, err := c.Administrator.GetCluster(ctx)
	for _, group := range status.Groups {
		if sum += group.Term; group.Leader == "" {
			return 0, false
		}
	}
	return sum, err == nil
}

func (c *Cluster) waitUntilHealthy(ctx context.Context) error {
	for {
		status, err := c.Administrator.GetCluster(ctx)
		if err == nil && status.Healthy {
			return nil
		}
		if !SleepUntil(ctx, time.Now().Add(statusInterval)) {
			return fmt.Errorf("wait for a healthy cluster (alarms %v): %w", status.Alarms, ctx.Err())
		}
	}
}
