package accounts

import "math"

// NotifyExpiredSessions runs the callbacks of OnRevocation for the sessions that have expired, without waiting
// for their revocation. It does nothing unless one has expired since the last call. Gateways only.
func (c *Client) NotifyExpiredSessions() {
	nowUnixMs := c.clock.Now().UnixMilli()
	if nowUnixMs < c.cache.nextExpiryUnixMs.Load() {
		return
	}
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	if nowUnixMs < c.cache.nextExpiryUnixMs.Load() {
		return
	}
	var expired []Revocation
	nextExpiryUnixMs := int64(math.MaxInt64)
	for _, session := range c.cache.listDevices(func(device *Device) bool {
		if device.ExpiresUnixMs > nowUnixMs {
			nextExpiryUnixMs = min(nextExpiryUnixMs, device.ExpiresUnixMs)
		}
		return device.ExpiresUnixMs != 0 && device.ExpiresUnixMs <= nowUnixMs
	}) {
		expired = append(expired, Revocation{User: session.User, DeviceID: session.Id})
	}
	c.notifyRevocationsLocked(expired)
	c.cache.nextExpiryUnixMs.Store(nextExpiryUnixMs) // Concurrent callers wait for applyMutex until here.
}
