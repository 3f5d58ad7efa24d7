//go:build !linux

package netio

import "time"

// CountAcknowledgedBytes returns 0, which means unknown.
func (c *Conn) CountAcknowledgedBytes() uint64 { return 0 }

// LimitUnsentBytes leaves the send buffer to the operating system.
func (c *Conn) LimitUnsentBytes(int) {}

// GetMinRoundTripTime returns 0, which means unknown.
func (*Conn) GetMinRoundTripTime() time.Duration { return 0 }
