//go:build !linux

package httpstream

import "math"

// writeAvailable writes nothing, so every send completes in its own goroutine.
func (c *connection) writeAvailable([]byte) (int, error) {
	return 0, nil
}

// GetDefaultConnectionLimit leaves the limit to the operating system.
func GetDefaultConnectionLimit() int64 { return math.MaxInt32 }

// hasPeerClosed leaves the detection to the next read.
func (c *connection) hasPeerClosed() bool { return false }

func (c *connection) countUnacknowledgedBytes() (byteCount uint64, isSupported bool) { return 0, false }
