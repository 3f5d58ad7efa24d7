package placement

import "slices"

// Liveness returns the failure domain of a node and whether its disk can be read now.
type Liveness func(nodeID string) (domain string, isLive bool)

// isWriter reports whether nodeID may hold blocks that the members have not merged.
func (p *Partition) isWriter(nodeID string) bool {
	return p.IsCurrent(nodeID) || slices.Contains(p.Unmerged, nodeID)
}

// ListUnreachable returns the members, standbys and unmerged nodes that are not live.
func (p *Partition) ListUnreachable(liveness Liveness) []string {
	return slices.DeleteFunc(slices.Concat(p.Members, p.Standbys, p.Unmerged), func(nodeID string) bool {
		_, isLive := liveness(nodeID)
		return isLive
	})
}

// countAbsentDomains returns the number of copies that one block can have on unreachable and lost disks.
// Every acknowledged block has copies in MemberCount domains among the members, standbys, Unmerged and Lost.
func (p *Partition) countAbsentDomains(liveness Liveness) int {
	return p.countWriteDomains(append(p.ListUnreachable(liveness), p.Lost...), liveness)
}

// countWriteDomains returns the number of copies that one write can have stored on nodeIDs, which it modifies.
// The write used the labels of its time, so a relabeled node counts as a domain of its own.
func (p *Partition) countWriteDomains(nodeIDs []string, liveness Liveness) int {
	relabeledCount := 0
	for _, nodeID := range p.Relabeled {
		if slices.Contains(nodeIDs, nodeID) {
			nodeIDs, relabeledCount = slices.DeleteFunc(nodeIDs, func(other string) bool { return other == nodeID }), relabeledCount+1
		}
	}
	return relabeledCount + countDistinctDomains(nodeIDs, liveness)
}

func countDistinctDomains(nodeIDs []string, liveness Liveness) int {
	domains := make([]string, 0, MemberCount+toleratedFailureCount)
	for _, nodeID := range nodeIDs {
		if domain, _ := liveness(nodeID); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return len(domains)
}

// IsIncomplete reports whether the unreachable and lost disks could form a whole write set, so that
// the live holders may lack an acknowledged block.
func (p *Partition) IsIncomplete(liveness Liveness) bool {
	return p.countAbsentDomains(liveness) >= MemberCount
}

// CountCopies returns the number of live copies that every block is known to have. It is 0 exactly
// if p is incomplete.
func (p *Partition) CountCopies(liveness Liveness) int {
	absentCount := p.countAbsentDomains(liveness)
	if absentCount >= MemberCount {
		return 0
	}
	reconciledCount := 0
	for _, nodeID := range p.Reconciled {
		if _, isLive := liveness(nodeID); isLive {
			reconciledCount++
		}
	}
	return max(MemberCount-absentCount, reconciledCount)
}

// IsOvercounted reports whether CountCopies can exceed the live copies of a block that is only on holderIDs,
// now or after further failures. It tests the invariant of countAbsentDomains. A copy in a domain that is
// absent already, or on a merged former member, does not support it: its loss would not lower the count.
func (p *Partition) IsOvercounted(holderIDs []string, liveness Liveness) bool {
	countedIDs := slices.DeleteFunc(slices.Clone(holderIDs), func(nodeID string) bool {
		_, isLive := liveness(nodeID)
		return !isLive || !p.isWriter(nodeID)
	})
	return countDistinctDomains(countedIDs, liveness) < p.CountCopies(liveness) ||
		p.countWriteDomains(slices.Concat(countedIDs, p.ListUnreachable(liveness), p.Lost), liveness) < MemberCount
}

// IsHealthy reports whether every block has MemberCount live copies and no repair is pending. A standby
// that is not live prevents that, because a gateway that reaches it may still write to it.
func (p *Partition) IsHealthy(liveness Liveness) bool {
	return p.IsReconciled() && p.countAbsentDomains(liveness) == 0 && countDistinctDomains(p.Members, liveness) == MemberCount
}

// WithReconciled returns p after member nodeID has reported reconciliation at version.
// It returns p itself if the report is stale or a duplicate.
//
// A holder that was skipped by that reconciliation is still not live, because its return changes the version.
func (p *Partition) WithReconciled(nodeID string, version uint64, liveness Liveness) *Partition {
	if version != p.Version || !p.IsMember(nodeID) || slices.Contains(p.Reconciled, nodeID) {
		return p
	}
	next := *p
	next.Reconciled = append(slices.Clone(p.Reconciled), nodeID)
	if !slices.Contains(p.Complete, nodeID) {
		next.Complete = append(slices.Clone(p.Complete), nodeID)
	}
	next.clearIfMerged(liveness)
	return &next
}

// WithChecked returns p after a check has found the copies that CountCopies expects on the live holders.
func (p *Partition) WithChecked(liveness Liveness) *Partition {
	isPartlyChecked := len(p.ListUnreachable(liveness)) > 0
	if isPartlyChecked == p.IsPartlyChecked {
		return p
	}
	next := *p
	next.IsPartlyChecked = isPartlyChecked
	return &next
}

// WithDamage returns p after nodeID has reported copies that it lost and has not replaced. Its disk
// counts as lost until the members have reconciled at version, which must exceed p.Version.
func (p *Partition) WithDamage(nodeID string, version, gcEpoch uint64) *Partition {
	if !p.isWriter(nodeID) {
		return p
	}
	next := *p
	next.Version, next.StampEpoch, next.Reconciled, next.Move.IsCopied = version, gcEpoch, nil, false
	next.Lost = appendIfAbsent(p.Lost, nodeID)
	next.Complete = slices.DeleteFunc(slices.Clone(p.Complete), func(other string) bool { return other == nodeID })
	return &next
}

// WithRelabeled returns p after the domain of nodeID was corrected.
func (p *Partition) WithRelabeled(nodeID string) *Partition {
	if !p.isWriter(nodeID) && !slices.Contains(p.Lost, nodeID) {
		return p
	}
	next := *p
	next.Relabeled = appendIfAbsent(p.Relabeled, nodeID)
	return &next
}

// clearIfMerged forgets the earlier disks once the members have merged a copy of every block.
func (p *Partition) clearIfMerged(liveness Liveness) {
	if p.IsReconciled() && !p.IsIncomplete(liveness) {
		p.Unmerged, p.Lost, p.Replaced, p.IsPartlyChecked = nil, nil, nil, false
		if countDistinctDomains(p.Members, liveness) == MemberCount {
			p.Relabeled = nil
		}
	}
}

// NeedsVerification reports whether the members have merged every live holder, and only a comparison
// with the journals can show that the other disks held no further block.
func (p *Partition) NeedsVerification() bool {
	return p.IsReconciled() && len(p.Unmerged)+len(p.Lost) > 0
}

// WithVerified returns p after every referenced block was found on the members at version.
// It returns p itself if the result is stale or a duplicate.
func (p *Partition) WithVerified(version uint64) *Partition {
	if version != p.Version || !p.NeedsVerification() {
		return p
	}
	next := *p
	next.Unmerged, next.Lost, next.Replaced, next.IsPartlyChecked = nil, nil, nil, false
	return &next
}
