package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			space := newNamespace(generator, workload.Namespace{})
			space.journal.Store(&[]*entry{{firstDeliveryAt: readClock() - time.Hour}})
			receiver := space.devices[0]
			receiver.onlineSince = readClock() - testCase.onlineDuration

			require.NoError(t, receiver.receiveFrames([]wire.EntryFrame{{Seq: 1}}))
			require.Equal(t, testCase.expectedViolationCount, generator.recorder.sumShards().Violations[string(history.TimelyDelivery)].Count)
		})
	}
}
