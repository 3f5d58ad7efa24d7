package chain

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

// modelDisk writes blocks in order, at a fixed rate.
type modelDisk struct {
	mutex    sync.Mutex
	ledger   diskLedger
	idleTime time.Time
}

const modelBlockSize = 4 << 20

func (d *modelDisk) writeBlock(senderID string, bytesPerSecond int64) (grant uint32) {
	d.mutex.Lock()
	d.ledger.addBytes(senderID, modelBlockSize)
	duration := max(time.Until(d.idleTime), 0) + time.Duration(modelBlockSize*int64(time.Second)/bytesPerSecond)
	d.idleTime = time.Now().Add(duration)
	d.mutex.Unlock()
	time.Sleep(duration)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ledger.addBytes(senderID, -modelBlockSize)
	return d.ledger.computeGrant(senderID, int64(float64(bytesPerSecond)*creditHorizon.Seconds()))
}

// simulateUploads keeps uploaderCount blocks at each gateway, and returns the share of time for which the disks write.
func simulateUploads(t *testing.T, diskCount, gatewayCount, uploaderCount int, bytesPerSecond int64) (busyShare float64, maxLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var uploaders sync.WaitGroup
		duration := time.Duration(300 * modelBlockSize * int64(time.Second) / bytesPerSecond)
		disks, endTime := make([]modelDisk, diskCount), time.Now().Add(duration)
		for gatewayIndex := range gatewayCount {
			queue, nodes := &creditQueue{class: workclass.Bulk}, make([]nodeHealth, diskCount)
			for uploaderIndex := range uploaderCount {
				random := rand.New(rand.NewPCG(uint64(gatewayIndex), uint64(uploaderIndex)))
				uploaders.Go(func() {
					for time.Now().Before(endTime) {
						order := random.Perm(diskCount)[:3]
						credit := newTestTicket(modelBlockSize+blockOverhead, &nodes[order[0]], &nodes[order[1]], &nodes[order[2]])
						assert.NoError(t, queue.acquire(WithTenant(t.Context(), uint64(uploaderIndex%4)), credit, time.Minute))
						var copies sync.WaitGroup
						chain, grants := make([]holder, len(order)), make([]uint32, len(order))
						for position, diskIndex := range order {
							chain[position].health = &nodes[diskIndex]
							copies.Go(func() { grants[position] = disks[diskIndex].writeBlock(string(rune('a'+gatewayIndex)), bytesPerSecond) })
						}
						copies.Wait()
						queue.recordConfirmation(chain, grants)
						mutex.Lock()
						if maxLatency = max(maxLatency, time.Since(credit.startTime)); time.Now().Before(endTime) {
							busyShare += 3.0 / 300 / float64(diskCount)
						}
						mutex.Unlock()
						queue.release(credit, true)
					}
				})
			}
		}
		uploaders.Wait()
	})
	return busyShare, maxLatency
}

func TestCreditKeepsDisksBusyWithShortQueues(t *testing.T) {
	for _, shape := range []struct {
		diskCount, gatewayCount int
		bytesPerSecond          int64
	}{{6, 1, 40 << 20}, {6, 2, 40 << 20}, {20, 4, 40 << 20}, {6, 4, 150 << 20}} {
		busyShare, maxLatency := simulateUploads(t, shape.diskCount, shape.gatewayCount, bulkLookaheadCount+16, shape.bytesPerSecond)
		require.Greater(t, busyShare, 0.85, "%+v", shape)
		require.Less(t, maxLatency, 2*time.Second, "simulated time; %+v", shape)
	}
}
