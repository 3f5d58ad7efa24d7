package replication

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const hashAlarm = "state hash check failed"

func TestTwoWipedVotersRejoinAndThenCarryTheQuorum(t *testing.T) {
	f := startFixture(t, 5)
	f.injectUnderLoad(func() {
		for _, pair := range [][]*localcluster.Node{f.voters[:2], f.voters[2:4]} {
			f.saveFiles(30)
			require.NoError(t, localcluster.ForEachNode(pair, (*localcluster.Node).Wipe))
			f.saveFiles(10)
			f.StartNodes(pair...)
			f.WaitUntilHealthy()
		}
	})
}

// hideCommits commits on voters 0 to 2 only, and leaves voters 1 to 4 running
// without those commits. Voter 0, which holds the only copy, is paused.
func (f *fixture) hideCommits() {
	rollBackFirst := f.saveDisk(f.voters[1])
	rollBackSecond := f.saveDisk(f.voters[2])
	f.WaitUntilHealthy()
	require.NoError(f.t, localcluster.ForEachNode(f.voters[3:], (*localcluster.Node).Kill))
	f.saveFiles(20)
	require.NoError(f.t, f.voters[0].Pause())
	rollBackFirst()
	rollBackSecond()
	require.NoError(f.t, localcluster.ForEachNode(f.voters[1:], (*localcluster.Node).Start))
}

func TestRolledBackVotersWaitForTheLastCopy(t *testing.T) {
	f := startFixture(t, 5)
	f.injectUnderLoad(func() {
		f.hideCommits()
		f.waitForStatus("every group waits for the paused voter", func(status api.Cluster) bool {
			return !slices.ContainsFunc(status.Groups, func(group api.Group) bool {
				return group.Leader != "" || !slices.Equal(group.WaitingFor, []string{f.voters[0].ID})
			})
		})
		require.NoError(t, f.voters[0].Resume())
	})
}

func TestSkippingRestartRecoveryLosesAcknowledgedSaves(t *testing.T) {
	f := startFixture(t, 5, fault.DefectsVariable+"="+string(fault.SkipRestartRecovery))
	f.hideCommits()
	require.ErrorContains(t, f.saveFile(), "was acknowledged for both")
}

func TestReplicasAgreeAfterRepeatedPowerLoss(t *testing.T) {
	f := startFixture(t, 3)
	random := rand.New(rand.NewPCG(1, 0))
	f.injectUnderLoad(func() {
		for _, failedNodes := range [][]*localcluster.Node{f.voters[:1], f.voters, f.voters[1:], f.voters} {
			f.saveFiles(25)
			require.NoError(t, localcluster.ForEachNode(failedNodes, (*localcluster.Node).Kill))
			for _, failedNode := range failedNodes {
				undoLog := powerloss.GetLogPath(failedNode.GetFaultFile())
				require.NoError(t, powerloss.RevertUnsyncedWrites(failedNode.DataDirectory, undoLog, random.Float64()))
			}
			f.StartNodes(failedNodes...)
		}
		// The altered replica's alarm shows that a comparison ran and that the other two agree.
		altered := f.voters[0]
		require.NoError(t, altered.Stop())
		alterFileName(t, altered, "file-1")
		f.StartNodes(altered)
		testcluster.WaitUntil(t, "the altered replica raises an alarm", func() bool { return strings.Contains(altered.ReadLogTail(1000), hashAlarm) })
	})
	for _, voter := range f.voters[1:] {
		require.NotContains(t, voter.ReadLogTail(1000), hashAlarm)
	}
}

// alterFileName changes name in a stopped node's database, with valid checksums.
func alterFileName(t *testing.T, voter *localcluster.Node, name string) {
	directory := filepath.Join(voter.DataDirectory, multiraft.StateDirectory)
	engine, err := pebbleengine.Open(vfs.Default, directory, slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	defer engine.Close()
	batch := engine.NewBatch()
	defer batch.Close()
	for key, value := range batch.Scan(nil, nil) {
		batch.Set(key, bytes.ReplaceAll(value, []byte(name), bytes.ToUpper([]byte(name))))
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, engine.Flush())
}

func TestSavesContinueWhileTheLeadersDiskFails(t *testing.T) {
	f := startFixture(t, 3)
	f.injectUnderLoad(func() {
		for _, conditions := range []fault.Conditions{{IsDiskFull: true}, {IsSyncFailing: true}} {
			var leader *localcluster.Node
			f.waitForStatus("the shard has a leader", func(status api.Cluster) bool {
				leader = f.FindNode(status.Groups[1+uint64(f.namespace)%uint64(len(status.Groups)-1)].Leader)
				return status.Healthy
			})
			require.NoError(t, leader.SetConditions(conditions))
			f.waitForStatus("an alarm names the node", func(status api.Cluster) bool {
				return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool {
					return alarm.Kind == api.AlarmReplicaFault && strings.Contains(alarm.Message, leader.ID)
				})
			})
			f.saveFiles(30)
			require.NoError(t, leader.SetConditions(fault.Conditions{}))
		}
	})
}
