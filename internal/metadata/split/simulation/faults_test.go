package simulation

import (
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// faultRates are the expected counts in 10,000 steps. The seed chooses them.
type faultRates struct {
	crashes, recoveries, restores, aborts, repeatedHistories, voterChanges, replications, mapRefreshes int
}

func (c *cluster) drawRate(rate int) bool { return c.random.IntN(10_000) < rate }

func (c *cluster) selectGroup() *group { return c.groups[c.random.IntN(len(c.groups))] }

// propagateState lets voters and cached maps catch up.
func (c *cluster) propagateState(rates faultRates) {
	if c.drawRate(rates.replications) {
		c.selectGroup().replicateToVoter(c.random.IntN(3))
	}
	if c.drawRate(rates.replications / 20) {
		c.maps = c.maps[len(c.maps)-1:]
	}
	if c.drawRate(rates.mapRefreshes) {
		c.nodes[c.random.IntN(len(c.nodes))].cachedMap.Store(c.getMap())
	}
}

func (c *cluster) injectFaults(rates faultRates) {
	switch {
	case c.drawRate(rates.crashes):
		c.replaceLeader(c.selectGroup())
	case c.drawRate(rates.crashes / 8):
		c.restartCoordinator()
	case c.drawRate(rates.repeatedHistories) && len(c.getMap().PendingSplits) > 0:
		// A leader that is slow to apply its record of the history proposes another, with a later map version.
		c.startRecordingHistory(c.groups[c.getMap().PendingSplits[0].Parent])
	case c.drawRate(rates.voterChanges):
		target := c.selectGroup()
		target.isFirstVoterDown = !target.isFirstVoterDown
	case c.drawRate(rates.aborts) && len(c.getMap().PendingSplits) > 0:
		c.abortSplit(c.getMap().PendingSplits[0])
	case c.drawRate(rates.recoveries), c.hasRecentCut() && c.drawRate(20*rates.recoveries):
		c.forceRecovery()
	case c.drawRate(rates.restores) && c.lastBackup != nil && c.lastBackup.clusterMap.HistoryID == c.getMap().HistoryID:
		c.restoreBackup(c.lastBackup)
	}
}

// hasRecentCut directs forced recoveries to the steps around a cut, which would otherwise be few of all.
func (c *cluster) hasRecentCut() bool { return c.lastCutStep > 0 && c.stepCount-c.lastCutStep < 150 }

// replaceLeader either stops the driver, or leaves it running on a replica that lags.
func (c *cluster) replaceLeader(target *group) {
	target.restartMachine()
	deposed := target.driver
	if target.driver = nil; deposed == nil {
		return
	}
	c.counts["leader changes in a split"]++
	deposed.staleIndex = len(target.log) - 1
	c.events = append(c.events, event{dueStep: c.stepCount + c.random.IntN(2)*c.random.IntN(1000), run: deposed.stop})
}

func (c *cluster) abortSplit(pending routing.Split) {
	client, historyID := c.newNode("abort").newClient(), c.getMap().HistoryID
	c.processes.Go(func() { _, _ = client.AbortSplit(c.ctx, historyID, pending) })
}

func (c *cluster) startHistory(base *clustermap.Map) {
	next, number := *base, c.getMap().GetHistoryNumber()+1
	next.Version, next.HistoryID = number<<clustermap.HistoryNumberShift, formatHistoryID(number)
	c.maps, c.lastCutStep = []*clustermap.Map{&next}, 0
	c.restartCoordinator()
}

func formatHistoryID(number uint64) string { return fmt.Sprintf("h%d", number) }

// forceRecovery returns some groups to the log of one voter each.
func (c *cluster) forceRecovery() {
	c.counts["forced recoveries"]++
	base := c.getMap()
	if c.drawPercent(40) {
		base = c.maps[c.random.IntN(len(c.maps))]
	}
	c.stopLeftOutGroups()
	c.startHistory(base)
	c.recordTrace("forced recovery to history %s, with splits %v and pending splits %v", c.getMap().HistoryID, base.Splits, base.PendingSplits)
	for index, previous := range c.groups {
		if c.drawPercent(40) {
			continue
		}
		// The survivor may also have entries that it has not applied.
		lastIndex := previous.voterIndexes[c.random.IntN(3)]
		lastIndex += c.random.IntN(2) * c.random.IntN(len(previous.log)-lastIndex)
		for _, entry := range previous.log[lastIndex+1:] {
			entry.isLost = true
		}
		c.groups[index] = newGroup(index, c.getMap().GetHistoryNumber(), previous.log[:lastIndex+1])
		previous.isLeftOut, c.leftOutGroups = true, append(c.leftOutGroups, previous)
		c.recordTrace("shard %d keeps %d of %d entries: %v", index, lastIndex+1, len(previous.log), c.groups[index].getSplitStatus())
	}
	if c.drawPercent(50) {
		c.stopLeftOutGroups()
	}
	c.markLostSplits()
}

func (c *cluster) stopLeftOutGroups() {
	for _, leftOut := range c.leftOutGroups {
		if leftOut.driver != nil {
			leftOut.driver.stop()
		}
	}
	c.leftOutGroups = nil
}

// markLostSplits finds the children that neither the map nor a parent names any more. Their commits may be lost.
func (c *cluster) markLostSplits() {
	current := c.getMap()
	known := slices.Concat(current.Splits, current.PendingSplits)
	for baseShard := range current.GetRoutes().BaseCount {
		known = append(known, shard.DecodeChildren(baseShard, c.groups[baseShard].getSplitStatus().GetChildren())...)
	}
	for index := 0; index < len(known); index++ {
		if status := c.groups[known[index].Child].getSplitStatus(); status.GetOrigin().GetRecord().GetSplitId() == known[index].ID {
			known = append(known, shard.DecodeChildren(known[index].Child, status.Children)...)
		}
	}
	for splitID := range c.isLostBySplitID {
		c.isLostBySplitID[splitID] = c.isLostBySplitID[splitID] || !slices.ContainsFunc(known, func(split routing.Split) bool { return split.ID == splitID })
	}
}

// backup has the states of the routed shards, which were exported at different times.
type backup struct {
	clusterMap *clustermap.Map
	routes     routing.Table
	entries    map[int]*logEntry
}

func (c *cluster) restoreBackup(source *backup) {
	c.counts["restores"]++
	base := *c.getMap()
	base.Splits, base.PendingSplits = source.routes.Splits, nil
	c.leftOutGroups = append(c.leftOutGroups, c.groups...)
	c.stopLeftOutGroups()
	c.startHistory(&base)
	c.recordTrace("restore to history %s, with splits %v", c.getMap().HistoryID, base.Splits)
	for index, previous := range c.groups {
		for _, entry := range previous.log[slices.Index(previous.log, source.entries[index])+1:] {
			entry.isLost = true
		}
		state := kv.NewMemory()
		if exported := source.entries[index]; exported != nil {
			for key, value := range exported.state.Scan(nil, nil) {
				if !journal.IsHistoryKey(key) {
					state.Set(key, value)
				}
			}
		}
		// The nodes of the earlier cluster have another lineage, so the later messages of its drivers state a history that no shard has.
		previous.isLeftOut, c.groups[index] = true, newGroup(index, 0, []*logEntry{{state: state}})
	}
}

// advanceAges moves the initial shards to a later generation of idempotency records, which a child must inherit.
func (c *cluster) advanceAges(age uint64) {
	var commands [][]byte
	for expectedAge := range age {
		commands = append(commands, encodeCommand(&journalpb.Command{Action: &journalpb.Command_AdvanceAge{AdvanceAge: &journalpb.AdvanceAge{ExpectedAge: expectedAge}}}))
	}
	for _, initial := range c.groups {
		initial.applyCommands(commands...)
	}
}
