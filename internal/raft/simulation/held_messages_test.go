package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A recovery has two defenses against a leader that counts a forgotten acknowledgement: it raises the terms
// of its quorum, and it registers an incarnation. Without clones the first must suffice, so half of the runs omit the second.
func TestRandomMessagesHeldAcrossARecoveryBreakNoPromise(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		random := rand.New(rand.NewPCG(seed, 3))
		_, err := simulate(seed, options{
			nodeCount: 5, voterCount: 5, groupCount: 1, checkpointBytes: drawChoice(random, 1<<10, 1<<20), ignoreIncarnations: seed%2 == 0,
			networkDelay: drawChoice[time.Duration](random, 1, 5, 20) * time.Millisecond,
			diskDelay:    drawChoice[time.Duration](random, 1, 5, 30) * time.Millisecond,
		}, (*simulation).holdMessagesAcrossRecovery)
		require.NoError(t, err)
	}
}

// holdMessagesAcrossRecovery rolls back one follower, and delivers the old leader's messages to some others only after its recovery.
func (s *simulation) holdMessagesAcrossRecovery() {
	order := s.random.Perm(s.nodeCount)
	leader, follower := order[0], order[len(order)-1]
	s.moveLeadership(leader)
	s.runOnlyClocksOf(order[1 : 1+s.random.IntN(2)]...)
	rollBack := s.saveDisk(follower)
	for range 1 + s.random.IntN(3) {
		s.proposeWithin(hold, leader, follower)
	}
	s.partition(hold, leader)
	rollBack()
	s.runUntil("the follower has recovered", func() bool { return s.getStatus(follower).IsServing() })
	minorityCount := drawChoice(s.random, 1, 2, 2)
	s.partition(drawChoice(s.random, drop, hold), order[:minorityCount]...)
	s.runOnlyClocksOf(order[minorityCount:]...)
	for range 30 {
		s.issueRequests()
		s.runFor(time.Duration(s.random.IntN(200)) * time.Millisecond)
	}
}
