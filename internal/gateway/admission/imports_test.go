package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

func TestHeldImportDoesNotDelaySmallSavesOfItsNamespace(t *testing.T) {
	getDelay := func(resource Resource) time.Duration {
		if resource.Kind == KindNamespace && resource.Priority == Priority(workclass.Bulk) {
			return time.Second
		}
		return 0
	}
	runController(t, getDelay, func(t *testing.T, controller *Controller) {
		held := newSave(1)
		held.HasManyOperations = true
		var load sync.WaitGroup
		load.Go(func() { offerLoad(t, controller, held, 2000, time.Millisecond, func() { time.Sleep(time.Second) }) })
		latencies := offerLoad(t, controller, newSave(1), 200, 10*time.Millisecond, func() { time.Sleep(time.Millisecond) })
		load.Wait()
		require.Len(t, latencies, 200)
		require.Equal(t, time.Millisecond, latencies[199])
	})
}
