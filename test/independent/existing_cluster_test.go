package independent

import (
	"context"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"
)

// clientFaultInterval is the time between two rounds of client faults on an existing cluster.
const clientFaultInterval = 15 * time.Second

// checkExistingCluster kills and pauses the clients, while the operator applies the faults of the nodes.
func checkExistingCluster(t *testing.T) {
	ctx, stopSignals := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	outageSignals := make(chan os.Signal, 2)
	signal.Notify(outageSignals, syscall.SIGUSR1, syscall.SIGUSR2)
	w := startWorkload(t, loadCluster(t, *clusterPath))
	t.Log("the load has started")
	stopRecordingOutages := startTasks(t, []func(context.Context){func(ctx context.Context) {
		t.Run("quorum outages", func(t *testing.T) { w.recordQuorumOutages(ctx, t, outageSignals) })
	}})
	ctx, cancel := context.WithTimeout(ctx, *loadDuration)
	defer cancel()
	injector, roundCount := &faultInjector{w, t, rand.New(rand.NewPCG(*seed, 1<<32))}, 0
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(clientFaultInterval):
			injector.interruptClients()
			roundCount++
		}
	}
	t.Logf("%d rounds of client faults", roundCount)
	stopSignals()
	stopRecordingOutages()
	w.waitForSaves(t, 20)
	w.finishLoad(t)
	w.readEveryRevision()
	if *scanFilePattern != "" {
		w.record.loadDiskScans(t, *scanFilePattern)
	}
	w.reportResults(t)
}

// recordQuorumOutages starts an outage at SIGUSR1, and ends it when every gateway serves after SIGUSR2.
func (w *workload) recordQuorumOutages(ctx context.Context, t *testing.T, signals <-chan os.Signal) {
	for outageStart := time.Duration(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case received := <-signals:
			if received == syscall.SIGUSR1 {
				outageStart = w.getTime()
			} else if outageStart != 0 {
				w.finishQuorumOutage(t, outageStart)
				outageStart = 0
			}
		}
	}
}
