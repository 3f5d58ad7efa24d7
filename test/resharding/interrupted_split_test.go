package resharding_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// splitSteps are the commands of the parent's leader, in the order of their first use.
var splitSteps = []string{"reset_import", "import_chunk", "freeze", "cut", "activate", "prune"}

// interruptedSplit is a cluster of one shard, whose first namespace is being split off.
type interruptedSplit struct {
	*testcluster.Cluster
	t          *testing.T
	alice      testcluster.Device
	voters     []*localcluster.Node
	namespaces [2]api.NamespaceID
	savedSeqs  [2]atomic.Uint64
}

func newInterruptedSplit(t *testing.T) *interruptedSplit {
	s := &interruptedSplit{t: t, Cluster: testcluster.Start(t, localcluster.Options{ShardCount: 1, StorageNodeCount: 3, PartitionCount: 8, Settings: map[string]string{
		"gc.grace_period": "0s", "gc.trash_period": "0s",
	}})}
	s.alice, s.voters = s.CreateDevice("alice", "laptop"), s.ListNodes(node.RoleMetadata)
	for index := range s.namespaces {
		s.namespaces[index] = s.CreateNamespace(s.alice.Client, fmt.Sprint("project-", index))
		require.NoError(t, s.saveFile(index))
	}
	return s
}

func (s *interruptedSplit) saveFile(index int) error {
	namespace, base := s.namespaces[index], api.Seq(s.savedSeqs[index].Load())
	result, err := s.alice.WriteFile(s.t.Context(), namespace, "file", base, generateContent(namespace, base+1))
	if err == nil {
		s.savedSeqs[index].Store(uint64(result.Revision))
	}
	return err
}

func (s *interruptedSplit) blockSteps(steps ...string) {
	for _, voter := range s.voters {
		require.NoError(s.t, voter.SetConditions(fault.Conditions{BlockedSplitSteps: steps}))
	}
}

// startSplit returns once the split is pending. Its steps from firstBlockedStep on are blocked.
func (s *interruptedSplit) startSplit(firstBlockedStep string) {
	// Nodes read their faults when they start, but otherwise only poll them.
	s.blockSteps(splitSteps[slices.Index(splitSteps, firstBlockedStep):]...)
	require.NoError(s.t, localcluster.ForEachNode(s.voters, (*localcluster.Node).Stop))
	s.StartNodes(s.voters...)
	s.WaitUntilHealthy()
	ctx, cancel := context.WithCancel(s.t.Context())
	var request errgroup.Group
	request.Go(func() error { _, err := s.Admin.SplitShard(ctx, s.namespaces[0]); return err })
	testcluster.WaitUntil(s.t, "the child group exists", func() bool {
		status, err := s.Admin.GetCluster(s.t.Context())
		return err == nil && len(status.Groups) == 3
	})
	cancel()
	_ = request.Wait() // The split continues without its request.
}

// waitForBlockedStep returns the leader that next tries step.
func (s *interruptedSplit) waitForBlockedStep(step string) (leader *localcluster.Node) {
	attemptCounts := map[*localcluster.Node]int{}
	testcluster.WaitUntil(s.t, "a leader tries the step "+step, func() bool {
		for _, voter := range s.voters {
			previousCount, isKnown := attemptCounts[voter]
			if attemptCounts[voter] = strings.Count(voter.ReadLogTail(math.MaxInt32), "blocks the split step "+step); isKnown && attemptCounts[voter] > previousCount {
				leader = voter
			}
		}
		return leader != nil
	})
	return leader
}

func (s *interruptedSplit) finishSplit() {
	s.blockSteps()
	result, err := s.Admin.SplitShard(s.t.Context(), s.namespaces[0])
	require.NoError(s.t, err)
	require.Equal(s.t, 2, result.Group)
}

// requireSavesIntact collects garbage, and then reads every revision.
func (s *interruptedSplit) requireSavesIntact() {
	_, err := s.Admin.RunGC(s.t.Context(), api.GCRequest{})
	require.NoError(s.t, err)
	for index, namespace := range s.namespaces {
		require.NoError(s.t, s.saveFile(index))
		for revision := api.Seq(1); uint64(revision) <= s.savedSeqs[index].Load(); revision++ {
			content, err := s.alice.ReadFile(s.t.Context(), namespace, "file", revision)
			require.NoError(s.t, err)
			require.Equal(s.t, generateContent(namespace, revision), content)
		}
	}
	report, err := s.Admin.RunFsck(s.t.Context(), api.FsckRequest{})
	require.NoError(s.t, err)
	require.False(s.t, report.Damaged)
	require.Equal(s.t, s.savedSeqs[0].Load()+s.savedSeqs[1].Load(), report.CheckedBlocks)
}

func TestSplitUnderLoadSurvivesAKilledLeaderBeforeEachStep(t *testing.T) {
	t.Parallel()
	s := newInterruptedSplit(t)
	s.startSplit(splitSteps[0])
	var load, watcher errgroup.Group
	var deliveredSeq atomic.Uint64
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for index := range s.namespaces {
		repeatUntilDone(loadContext, &load, func() error { return s.saveFile(index) })
	}
	repeatUntilDone(loadContext, &load, func() error {
		_, _ = s.Admin.RunGC(loadContext, api.GCRequest{}) // A cycle may fail with its coordinator.
		return nil
	})
	watchContext, stopWatch := context.WithCancel(t.Context())
	defer stopWatch()
	watcher.Go(func() error {
		return s.alice.Watch(watchContext, []api.Cursor{{Namespace: s.namespaces[0]}}, client.WatchHandler{OnEntries: func(event api.WatchEvent) error {
			for _, entry := range event.Entries {
				if expected := deliveredSeq.Add(1); uint64(entry.Seq) != expected {
					return fmt.Errorf("the watch has seq %d, expected %d", entry.Seq, expected)
				}
			}
			return nil
		}})
	})
	for index, step := range splitSteps {
		leader := s.waitForBlockedStep(step)
		require.NoError(t, leader.Kill())
		s.blockSteps(splitSteps[index+1:]...)
		s.StartNodes(leader)
	}
	s.finishSplit()
	stopLoad()
	require.NoError(t, load.Wait())
	s.requireSavesIntact()
	testcluster.WaitUntil(t, "every save is delivered", func() bool { return deliveredSeq.Load() == s.savedSeqs[0].Load() })
	stopWatch()
	require.ErrorIs(t, watcher.Wait(), context.Canceled)
}

func TestSplitSurvivesARestartOfAllNodesBetweenCutAndActivation(t *testing.T) {
	t.Parallel()
	s := newInterruptedSplit(t)
	s.startSplit("activate")
	s.waitForBlockedStep("activate")
	require.NoError(t, s.saveFile(1), "the neighbour does not wait for the child")
	require.NoError(t, localcluster.ForEachNode(s.Nodes, (*localcluster.Node).Kill))
	s.blockSteps()
	s.StartNodes(s.Nodes...)
	s.finishSplit()
	s.requireSavesIntact()
}

// The survivor has missed the step and all later ones, while the other voters have activated the child.
func TestForcedRecoveryCompletesASplitWhoseStepItLoses(t *testing.T) {
	for _, step := range []string{"cut", "activate"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			s := newInterruptedSplit(t)
			s.startSplit(step)
			survivor := s.waitForBlockedStep(step)
			require.NoError(t, survivor.Kill())
			s.blockSteps()
			testcluster.WaitUntil(t, "the child is routed", func() bool {
				status, err := s.Admin.GetCluster(t.Context())
				return err == nil && status.Groups[2].Split.State == api.SplitPruning
			})
			others := slices.DeleteFunc(slices.Clone(s.voters), func(voter *localcluster.Node) bool { return voter == survivor })
			require.NoError(t, localcluster.ForEachNode(others, (*localcluster.Node).Kill))
			require.NoError(t, survivor.Start())
			testcluster.WaitUntil(t, "the forced recovery succeeds", func() bool {
				return s.RunCLI(s.AdminToken, "cluster", "force-recover", "--yes").ExitCode == 0
			})
			for index := range s.namespaces {
				require.NoError(t, s.saveFile(index))
			}
			s.StartNodes(others...)
			s.finishSplit()
			require.Zero(t, s.RunCLI(s.AdminToken, "gc", "resume").ExitCode)
			s.requireSavesIntact()
		})
	}
}
