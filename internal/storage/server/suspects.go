package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const (
	// repairGracePeriod lets repair replace a quarantined copy before its partition counts as suspect.
	repairGracePeriod = 3 * time.Second
	// A partition with more quarantined copies in one period is suspect whatever repair does.
	maxTrackedHashes = 16
)

// damageSet holds up to maxTrackedHashes quarantined copies of each partition.
type damageSet map[placement.PartitionID][]block.Hash

// listUnrepaired returns the partitions of which store may still lack a quarantined copy.
func (s damageSet) listUnrepaired(store *segment.Store) (partitions []placement.PartitionID) {
	isAbsent := func(hash block.Hash) bool {
		_, isFound := store.Lookup(hash)
		return !isFound
	}
	for partition, hashes := range s {
		if len(hashes) >= maxTrackedHashes || slices.ContainsFunc(hashes, isAbsent) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// suspectReporter tells the control group of the partitions in which this node has lost copies.
type suspectReporter struct {
	control *agent.Client

	mutex sync.Mutex
	// A set moves to the next field after each repairGracePeriod. reported serves a status that read the map before the report.
	quarantined, waiting, reported damageSet
	// unannouncedCounts counts the quarantines of each partition since announceDamage last reported it.
	unannouncedCounts map[placement.PartitionID]int
}

func (r *suspectReporter) addDamage(hash block.Hash) {
	partition := r.control.Map().Table.Locate(hash).ID
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.quarantined == nil {
		r.quarantined = damageSet{}
	}
	r.unannouncedCounts[partition]++
	if len(r.quarantined[partition]) < maxTrackedHashes {
		r.quarantined[partition] = append(r.quarantined[partition], hash)
	}
}

// hasRecentDamage reports whether store lacks a copy whose loss the cluster map may not show yet.
func (r *suspectReporter) hasRecentDamage(store *segment.Store) bool {
	r.mutex.Lock()
	sets := []damageSet{maps.Clone(r.quarantined), r.waiting, r.reported}
	r.mutex.Unlock()
	return slices.ContainsFunc(sets, func(set damageSet) bool { return len(set.listUnrepaired(store)) > 0 })
}

// announceDamage makes partition suspect without the grace period if store lacks a quarantined copy
// and a holder is down. That holder may have the last one, so its removal must wait for the check.
func (r *suspectReporter) announceDamage(ctx context.Context, store *segment.Store, partition placement.PartitionID) error {
	r.mutex.Lock()
	count := r.unannouncedCounts[partition]
	recent := damageSet{partition: slices.Concat(r.quarantined[partition], r.waiting[partition])}
	r.mutex.Unlock()
	clusterMap := r.control.Map()
	if holders := clusterMap.Table[partition].Holders(); count == 0 || clusterMap.CountUp(holders) == len(holders) || len(recent.listUnrepaired(store)) == 0 {
		return nil
	}
	err := r.control.ReportSuspects(ctx, []placement.PartitionID{partition})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.unannouncedCounts[partition] == count {
		delete(r.unannouncedCounts, partition)
	}
	return err
}

// sendReport returns once report has succeeded for partitions, or ctx has ended.
func sendReport(ctx context.Context, report func(context.Context, []placement.PartitionID) error, partitions []placement.PartitionID) {
	if len(partitions) > 0 {
		_ = retry.DoUntilSuccess(ctx, repairGracePeriod, func() error { return report(ctx, partitions) })
	}
}

// run reports until ctx ends.
func (r *suspectReporter) run(ctx context.Context, store *segment.Store) {
	for {
		damage := store.GetDamage() // addDamage has seen each of these copies.
		r.mutex.Lock()
		r.quarantined, r.waiting, r.reported = nil, r.quarantined, r.waiting
		r.mutex.Unlock()
		if wait.Sleep(ctx, repairGracePeriod) != nil {
			return
		}
		sendReport(ctx, r.control.ReportDamage, r.waiting.listUnrepaired(store))
		if ctx.Err() == nil {
			store.AcknowledgeDamage(damage)
		}
	}
}

// listInitialSuspects returns this node's partitions if a used disk may have lost records while the node was stopped.
func (m *maintenance) listInitialSuspects(store *segment.Store) (suspects []placement.PartitionID) {
	if m.runtime.Disk.GetState().OpenedGeneration == 0 || !store.MayLackSegments() {
		return nil
	}
	for _, partition := range m.control.Map().Table {
		if slices.Contains(partition.Holders(), m.runtime.NodeID) {
			suspects = append(suspects, partition.ID)
		}
	}
	return suspects
}
