package core

import (
	"bytes"
	"fmt"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// hashCheck compares one key range of the replicas' states at the index of one entry.
type hashCheck struct {
	// startTick is when the last check was proposed or applied.
	startTick   int
	isComputing bool
	// isFindingRange is set while the leader chooses the bounds of the next check.
	isFindingRange bool
	index          uint64
	keys           *replicapb.KeyRange
	// hashes holds the known hashes at index, by replica ID.
	hashes        map[uint64][]byte
	verifiedIndex uint64
	// alarm is cleared by the next successful check that covers the start of disputedKeys, if that is set.
	alarm        string
	disputedKeys *replicapb.KeyRange
}

func (r *replica) advanceHashCheck() {
	check := &r.hashCheck
	interval := r.node.GetHashIntervalTicks()
	if r.isLeader() && interval > 0 && !check.isComputing && !check.isFindingRange && r.node.tick-check.startTick >= interval {
		rawNode := r.raft
		check.isFindingRange = true
		r.node.Effects.FindHashRange(r.group, func(keys *replicapb.KeyRange) {
			if r.raft == rawNode {
				check.startTick, check.isFindingRange = r.node.tick, false
				_ = r.raft.Propose(replicapb.EncodeHashCheck(keys)) // a dropped check is repeated after interval
				r.markDirty()
			}
		})
	}
	if check.index != check.verifiedIndex && r.node.tick%retryTicks == 0 {
		r.probeVoters()
	}
}

// startHashCheck runs between two tasks, while the state is exactly at r.applied.
// A replica that is catching up skips it, because the others no longer know their hashes.
func (r *replica) startHashCheck(entryData []byte) {
	check := &r.hashCheck
	keys, err := replicapb.DecodeHashCheck(entryData)
	if err != nil || check.isComputing || r.isCatchingUp() {
		return
	}
	check.startTick, check.isComputing = r.node.tick, true
	rawNode, index := r.raft, r.applied.index
	r.node.Effects.HashState(r.group, keys, func(hash []byte) {
		if r.raft != rawNode {
			return
		}
		check.startTick, check.isComputing = r.node.tick, false
		check.index, check.keys, check.hashes = index, keys, make(map[uint64][]byte)
		r.probeVoters()
		r.recordHash(r.id, index, hash)
	})
}

// recordHash decides the check once a majority of voters agrees. A replica that
// differs from them deletes itself, and the leader adds it again as a learner.
func (r *replica) recordHash(replicaID, index uint64, hash []byte) {
	check := &r.hashCheck
	if index != check.index || index == check.verifiedIndex {
		return
	}
	check.hashes[replicaID] = hash
	voters := r.membership.ListVoters()
	var answerCount, agreeingCount int
	for _, voter := range voters {
		if other, found := check.hashes[voter.ReplicaId]; found {
			answerCount++
			if bytes.Equal(other, hash) {
				agreeingCount++
			}
		}
	}
	switch hasMajority := agreeingCount > len(voters)/2; {
	case hasMajority && bytes.Equal(hash, check.hashes[r.id]):
		if check.verifiedIndex = index; check.disputedKeys == nil || check.keys.Contains(check.disputedKeys.Lower) {
			check.alarm, check.disputedKeys = "", nil
		}
	case hasMajority:
		r.raiseHashAlarm(fmt.Sprintf("state hash at index %d differed from the majority; the replica was discarded", index))
		report := r.buildReport()
		r.leaveGroup(report.CommittedMembership, report.Term)
	case answerCount == len(voters):
		check.disputedKeys = check.keys
		r.raiseHashAlarm(fmt.Sprintf("no majority of voters agrees on the state hash at index %d", index))
	}
}

func (r *replica) raiseHashAlarm(alarm string) {
	if r.hashCheck.alarm != alarm {
		r.hashCheck.alarm = alarm
		r.getLogger().Error("state hash check failed", "alarm", alarm)
	}
}
