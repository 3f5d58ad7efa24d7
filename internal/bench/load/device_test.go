package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

func TestUnacknowledgedEntryIsTimedFromItsFirstDelivery(t *testing.T) {
	for name, testCase := range map[string]struct {
		onlineDuration         time.Duration
		expectedViolationCount int64
	}{"device was online": {2 * time.Hour, 1}, "device was offline": {-time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			options := Options{Workload: workload.Workload{Groups: []workload.Group{{WritersPerNamespace: 1}}}}
			generator := &Generator{options: options, recorder: newRecorder(options, 0)}
			space := generator.addDeviceSet(workload.Namespace{DeviceCount: 1}).namespaces[0]
			space.journal.Store(&[]*entry{{firstDeliveryAt: readClock() - time.Hour}})
			receiver := space.members[0]
			receiver.onlineSince = readClock() - testCase.onlineDuration

			require.NoError(t, receiver.receiveFrames([]wire.EntryFrame{{Seq: 1}}))
			require.Equal(t, testCase.expectedViolationCount, generator.recorder.sumShards().Violations[string(history.TimelyDelivery)].Count)
		})
	}
}

func TestRemoteWatcherIsTimedFromTheEntryTimeLessTheClockOffset(t *testing.T) {
	options := Options{Workload: workload.Workload{Groups: []workload.Group{{}}}, Split: &Split{MaxClockOffset: 3 * time.Second}}
	generator := &Generator{options: options, recorder: newRecorder(options, 0)}
	receiver := generator.addDeviceSet(workload.Namespace{DeviceCount: 1, IsRemote: true}).namespaces[0].members[0]
	receiver.onlineSince = readClock() - time.Hour
	encoded, err := wire.EncodeEntry(&api.JournalEntry{Seq: 1, Time: time.Now().Add(-3 * time.Second)})
	require.NoError(t, err)

	require.NoError(t, receiver.receiveFrames([]wire.EntryFrame{{Seq: 1, Encoded: encoded}}))
	require.EqualValues(t, 1, generator.recorder.sumShards().Violations[string(history.TimelyDelivery)].Count)
}

func TestRemoteNamespaceWaitsForLateEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		space, startTime := &namespace{}, time.Now()
		space.journal.Store(new([]*entry))
		time.AfterFunc(time.Second, func() { space.journal.Store(&[]*entry{{}}) })
		space.waitForLastEntry(t.Context(), time.Minute)
		require.Equal(t, 2*time.Minute, time.Since(startTime))
	})
}

func TestDownloadersReceiveTheirShareOfDeliveries(t *testing.T) {
	peak, err := workload.Load("../../../workloads/peak.json")
	require.NoError(t, err)
	generator := &Generator{options: Options{Workload: peak}}
	for _, assignment := range peak.AssignNamespaces(1)[0] {
		generator.addDeviceSet(assignment)
	}
	selectDownloaders(generator.deviceSets)
	downloadsPerRevision := make([]float64, len(peak.Groups))
	for _, space := range generator.namespaces {
		for index, member := range space.members {
			if member.isDownloader {
				require.GreaterOrEqual(t, index, space.group.WritersPerNamespace)
				downloadsPerRevision[space.GroupIndex] += space.Share
			}
		}
	}
	for index, group := range peak.Groups {
		require.InEpsilon(t, group.DownloadFraction*float64(group.CountNamespaceDevices()), downloadsPerRevision[index], 0.001, group.Name)
	}
}
