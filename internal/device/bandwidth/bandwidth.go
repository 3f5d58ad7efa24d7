// Package bandwidth limits the combined transfer rate of a set of connections.
// Connections take turns in small chunks, so a small request is not queued behind a bulk transfer.
package bandwidth

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	chunksPerSecond = 100
	minChunkSize    = 1 << 10
	// A smaller read or write, such as a heartbeat, is charged but does not wait.
	minDelayedSize = 256
	// A shorter delay is carried over to later calls. On a fast link, a sleep for each TLS record would cost as much CPU time as the transfer.
	minDelay = time.Second / chunksPerSecond
)

// DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// LimitDialer returns a dialer whose connections share the two limits, in bytes per second. Zero is unlimited.
func LimitDialer(dial DialFunc, uploadRate, downloadRate int64) DialFunc {
	limits := &Limits{}
	limits.SetRates(uploadRate, downloadRate)
	return limits.WrapDialer(dial)
}

// Limits can be changed while its connections are open. The zero value is unlimited.
type Limits struct{ readLimiter, writeLimiter atomic.Pointer[rate.Limiter] }

// SetRates takes bytes per second. Zero is unlimited.
func (l *Limits) SetRates(uploadRate, downloadRate int64) {
	l.writeLimiter.Store(newLimiter(uploadRate))
	l.readLimiter.Store(newLimiter(downloadRate))
}

// WrapDialer returns a dialer whose connections share the limits.
func (l *Limits) WrapDialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return limitedConn{Conn: connection, limits: l}, nil
	}
}

func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(minChunkSize, bytesPerSecond/chunksPerSecond)))
}

func chargeBytes(limiter *rate.Limiter, byteCount int) {
	if delay := limiter.ReserveN(time.Now(), byteCount).Delay(); byteCount >= minDelayedSize && delay >= minDelay {
		time.Sleep(delay)
	}
}

type limitedConn struct {
	net.Conn
	limits *Limits
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	limiter := c.limits.readLimiter.Load()
	if limiter == nil {
		return c.Conn.Read(buffer)
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), limiter.Burst())])
	chargeBytes(limiter, count)
	return count, err
}

func (c limitedConn) Write(data []byte) (written int, err error) {
	limiter := c.limits.writeLimiter.Load()
	if limiter == nil {
		return c.Conn.Write(data)
	}
	for written < len(data) && err == nil {
		var count int
		count, err = c.Conn.Write(data[written:min(len(data), written+limiter.Burst())])
		chargeBytes(limiter, count)
		written += count
	}
	return written, err
}
