package flow

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallTransferGetsNearlyTheWholeLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, blockCount = 10_000_000, 5
		shared := newLink(bytesPerSecond, 0)
		shared.packetSize = 32 << 10 // As in net/http. A paused request sends one in each maxPauseDuration.
		var large sync.WaitGroup
		defer large.Wait()
		large.Go(func() { shared.transferBlocks(t, 90) })
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		shared.transferBlocks(t, blockCount)
		require.Less(t, time.Since(startTime), blockCount*blockSize*time.Second/bytesPerSecond+time.Second/4)
	})
}
