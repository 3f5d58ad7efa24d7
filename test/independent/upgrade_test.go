package independent

import (
	"slices"
	"syscall"
)

// upgradeCluster follows the procedure of docs/operators/deployment.md under load. It rolls the first
// metadata node back once, and applies a fault after each step that leaves a role with both releases.
func (f *faultInjector) upgradeCluster(previousBinary string) {
	c, start := f.cluster, f.getTime()
	f.waitForSaves(f.t, 100)
	for _, role := range []string{"metadata", "storage", "gateway"} {
		var batches [][]*node
		for _, member := range c.Nodes {
			if member.Role != role {
				continue
			}
			if index := slices.IndexFunc(batches, func(batch []*node) bool { return batch[0].Domain == member.Domain }); index >= 0 && role == "storage" {
				batches[index] = append(batches[index], member)
			} else {
				batches = append(batches, []*node{member})
			}
		}
		for index, batch := range batches {
			if f.replaceBinary(batch, *binaryPath); role == "metadata" && index == 0 {
				f.replaceBinary(batch, previousBinary)
				f.replaceBinary(batch, *binaryPath)
			}
			if index == (len(batches)-1)/2 {
				f.pauseNodes()
				c.waitUntilHealthy(f.t)
				f.restartNodes(f.chooseTargets(), func(string) {})
				c.waitUntilHealthy(f.t)
			}
		}
	}
	waitUntil(f.t, "the upgrade was finalized", func() bool { return c.runCLI(f.t, c.admin, "cluster", "finalize") == nil })
	f.updateRecord(func(r *record) { r.Upgrade = interval{start, f.getTime()} })
	f.t.Logf("%.1fs: the upgrade is finalized", f.getTime().Seconds())
	f.splitShard(f.t, f.namespaces[0])
}

// replaceBinary stops or kills targets, and starts them with binary.
func (f *faultInjector) replaceBinary(targets []*node, binary string) {
	f.t.Logf("%.1fs: restart of %s with %s", f.getTime().Seconds(), targets[0].ID, binary)
	stopNodes(f.t, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[f.random.IntN(2)], targets)
	for _, target := range targets {
		target.Command[0] = binary
	}
	f.cluster.startNodes(f.t, targets)
	f.cluster.waitUntilReady(f.t, targets)
	f.cluster.waitUntilHealthy(f.t)
	f.waitForSaves(f.t, 10)
}

// checkUpgrade counts the writes that were acknowledged before the finalization. The other checks cover them like any write.
func (c *checker) checkUpgrade() {
	for _, write := range c.record.Writes {
		if outcome := write.getOutcome(); isSuccess(outcome.Status) && outcome.End < c.record.Upgrade.End {
			c.checkCounts["upgrade writes before finalize"]++
		}
	}
}
