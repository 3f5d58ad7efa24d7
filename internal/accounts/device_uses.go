package accounts

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A gateway stores the first use of a device in each period of api.LastUsePrecision, in one command for many devices.
// The time is no account change, so it is not sent to the other gateways.
const (
	useStorageInterval = 5 * time.Second
	maxUsesPerCommand  = 2000
)

// deviceUses holds the uses that a gateway has seen. Its zero value is empty.
type deviceUses struct {
	// recorded has a key for the ID of each device that has been used in the current period.
	recorded sync.Map

	mutex sync.Mutex
	// unstoredUnixMs has the time of each use that the control group lacks, by device ID.
	unstoredUnixMs map[string]int64
}

// RecordDeviceUse notes a request of an authenticated device. Most calls take no lock. Gateways only.
func (c *Client) RecordDeviceUse(deviceID string) {
	if _, isRecorded := c.uses.recorded.Load(deviceID); isRecorded {
		return
	}
	c.uses.recorded.Store(deviceID, nil)
	c.uses.mutex.Lock()
	defer c.uses.mutex.Unlock()
	if c.uses.unstoredUnixMs == nil {
		c.uses.unstoredUnixMs = map[string]int64{}
	}
	c.uses.unstoredUnixMs[deviceID] = c.clock.Now().UnixMilli()
}

func (u *deviceUses) copyUnstored() map[string]int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return maps.Clone(u.unstoredUnixMs)
}

func (u *deviceUses) markStored(uses []*controlpb.DeviceUse) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, use := range uses {
		if u.unstoredUnixMs[use.DeviceId] == use.UnixMs {
			delete(u.unstoredUnixMs, use.DeviceId)
		}
	}
}

// storeDeviceUsesPeriodically runs until ctx ends.
func (c *Client) storeDeviceUsesPeriodically(ctx context.Context) error {
	for periodStart := time.Now(); wait.Sleep(ctx, useStorageInterval) == nil; {
		if time.Since(periodStart) >= api.LastUsePrecision-useStorageInterval {
			periodStart = time.Now()
			c.uses.recorded.Clear()
		}
		if c.control.Map().GetClusterVersion() >= 4 {
			c.storeDeviceUses(ctx)
		}
	}
	return nil
}

// storeDeviceUses leaves the uses for the next call after a failure.
func (c *Client) storeDeviceUses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, useStorageInterval)
	defer cancel()
	var uses []*controlpb.DeviceUse
	for deviceID, unixMs := range c.uses.copyUnstored() {
		uses = append(uses, &controlpb.DeviceUse{DeviceId: deviceID, UnixMs: unixMs})
	}
	for part := range slices.Chunk(uses, maxUsesPerCommand) {
		if _, err := c.control.Execute(ctx, &controlpb.Command{UnixMs: c.clock.Now().UnixMilli(), RecordDeviceUses: &controlpb.DeviceUseList{Uses: part}}); err != nil {
			return
		}
		c.uses.markStored(part)
	}
}

// ReadLastUses returns the time of the last use of each of devices that has one, by ID. Gateways only.
func (c *Client) ReadLastUses(ctx context.Context, devices []*Device) (map[string]time.Time, error) {
	if c.control.Map().GetClusterVersion() < 4 {
		return nil, nil
	}
	var query, stored controlpb.DeviceUseList
	for _, device := range devices {
		query.Uses = append(query.Uses, &controlpb.DeviceUse{DeviceId: device.Id})
	}
	unstoredUnixMs := c.uses.copyUnstored() // It precedes the read, because a use is stored before it is deleted here.
	err := c.control.Router().Call(ctx, clustermap.ControlGroupID, methodListDeviceUses, &query, &stored)
	times := map[string]time.Time{}
	for _, use := range stored.Uses {
		if unixMs := max(use.UnixMs, unstoredUnixMs[use.DeviceId]); unixMs != 0 {
			times[use.DeviceId] = time.UnixMilli(unixMs).UTC()
		}
	}
	return times, err
}

// listDeviceUses sets the time of each element of list.
func (s queryService) listDeviceUses(ctx context.Context, list *controlpb.DeviceUseList) (*controlpb.DeviceUseList, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return list, s.replica.View(func(stored kv.Reader) error {
		for _, use := range list.Uses {
			use.UnixMs = int64(records.ReadCounter(stored, prefixDeviceUse+use.DeviceId))
		}
		return stored.Err()
	})
}

func (w *accountWriter) recordDeviceUses(uses []*controlpb.DeviceUse) {
	for _, use := range uses {
		device, key := records.Read[Device](w.batch, prefixDevice+use.DeviceId), prefixDeviceUse+use.DeviceId
		if device != nil && !device.IsRevoked && use.UnixMs > int64(records.ReadCounter(w.batch, key)) {
			records.WriteCounter(w.batch, key, uint64(use.UnixMs))
		}
	}
}

func (w *accountWriter) deleteDeviceUse(deviceID string) {
	if w.hasOutbox {
		w.batch.Delete([]byte(prefixDeviceUse + deviceID))
	}
}
