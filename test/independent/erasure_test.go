package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// purgedSeedPrefix is "PURG", so that grep finds purged content on the disks of an existing cluster.
const purgedSeedPrefix = 0x50555247 << 32

// probeErasure purges files whose entries the gateways have cached, and requires tombstones in
// each stream that starts afterwards. It records the purges for checkErasure and checkDeliveries.
func (w *workload) probeErasure(ctx context.Context, t *testing.T) {
	admin := w.cluster.newDevice(t, w.cluster.AdminToken)
	id, prefix := w.record.PurgeNamespace, "/v1/namespaces/"+w.record.PurgeNamespace
	var subscribers []func(context.Context)
	for _, gateway := range admin.gateways {
		subscribers = append(subscribers, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(retryInterval) {
				admin.bindToGateway(gateway).readEvents(ctx, "cursor="+id+":0", requestTimeout, func(string, responseFields) {})
			}
		})
	}
	startTasks(t, subscribers)
	var tombstoneCount atomic.Int64
	purgeCount := 0
	for ; ctx.Err() == nil && !t.Failed(); time.Sleep(5 * *writeInterval) {
		path, marker := fmt.Sprint("file-", purgeCount), purgedSeedPrefix|uint64(rand.Uint32())
		seq := admin.saveFile(t, prefix+"/files/"+path, content{[]uint64{marker}, 4096}.generateBytes(), "If-None-Match", "*")
		saveTime := w.getTime()
		admin.streamEntryFromEachGateway(ctx, id, seq, func(string, journalEntry) {})
		admin.requireStatus(t, 200, "POST", prefix+"/purge", object{"path": path, "confirm": true})
		purge := purgeRecord{marker, w.getTime()}
		admin.streamEntryFromEachGateway(ctx, id, seq, func(gateway string, entry journalEntry) {
			if assert.Len(t, entry.Changes, 1) {
				expected := change{Op: "purge", Path: path, FileID: entry.Changes[0].FileID}
				assert.Equal(t, expected, entry.Changes[0], "seq %d from %s after its purge", seq, gateway)
				tombstoneCount.Add(1)
			}
		})
		w.updateRecord(func(r *record) {
			r.Purges = append(r.Purges, purge)
			r.PurgeNamespaceTimes = append(r.PurgeNamespaceTimes, saveTime, purge.Time)
		})
		purgeCount++
		admin.gatewayIndex.Add(1)
	}
	require.Positive(t, tombstoneCount.Load())
	t.Logf("%d purges, %d streams with a tombstone", purgeCount, tombstoneCount.Load())
}

// streamEntryFromEachGateway opens concurrent streams at seq, and calls handle for each gateway that delivers it in attemptTimeout.
func (d *device) streamEntryFromEachGateway(ctx context.Context, namespace string, seq int64, handle func(gateway string, entry journalEntry)) {
	var group sync.WaitGroup
	for _, gateway := range d.gateways {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			d.bindToGateway(gateway).readEvents(ctx, fmt.Sprintf("cursor=%s:%d", namespace, seq-1), silenceTimeout, func(_ string, data responseFields) {
				if len(data.Entries) > 0 && ctx.Err() == nil {
					handle(gateway, data.Entries[0])
					cancel()
				}
			})
		})
	}
	group.Wait()
}
