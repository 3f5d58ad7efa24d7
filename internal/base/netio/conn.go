// Package netio holds the socket options and the TLS record sizes of connections between devices and gateways.
package netio

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const (
	// writeBufferSize holds the records of one batch of a channel.
	writeBufferSize = 80 << 10
	// bulkBufferSize stays in a core's cache, and holds 15 full TLS records.
	bulkBufferSize = 256 << 10
	// maxRecordSize is the most plaintext that one TLS record carries.
	maxRecordSize = 16 << 10
)

// Conn is a TCP connection that can gather the small records of a message into one write.
type Conn struct {
	net.Conn

	writeMutex  sync.Mutex
	writeBuffer []byte // Non-nil between Cork and Uncork.

	onRead atomic.Pointer[func()]
}

// NewConn wraps conn.
func NewConn(conn net.Conn) *Conn { return &Conn{Conn: conn} }

// ObserveReads makes Read call onRead whenever bytes arrive, until stop is called or another observer is set.
// A reader above TLS sees nothing until a whole record has arrived, which takes seconds on a slow link.
func (c *Conn) ObserveReads(onRead func()) (stop func()) {
	c.onRead.Store(&onRead)
	return func() { c.onRead.CompareAndSwap(&onRead, nil) }
}

// Read implements io.Reader.
func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if onRead := c.onRead.Load(); onRead != nil && count > 0 {
		(*onRead)()
	}
	return count, err
}

// Cork makes Write accumulate data until Uncork.
func (c *Conn) Cork() { c.corkWithBuffer(writeBufferSize) }

// GatherRecords runs write, which passes byteCount bytes to the TLS stream above c. crypto/tls would make one system
// call for each record, and wake the receiver as often. See journal/download-cpu.md.
func (c *Conn) GatherRecords(byteCount int, write func() error) error {
	if byteCount <= maxRecordSize {
		return write()
	}
	c.corkWithBuffer(bulkBufferSize)
	return cmp.Or(write(), c.Uncork())
}

func (c *Conn) corkWithBuffer(size int) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer == nil {
		c.writeBuffer = bufferpool.Get(size)[:0]
	}
}

// Uncork writes the accumulated data and makes Write direct again.
func (c *Conn) Uncork() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.flushLocked()
	bufferpool.Put(c.writeBuffer)
	c.writeBuffer = nil
	return err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(c.writeBuffer)+len(data) > cap(c.writeBuffer) {
		if err := c.flushLocked(); err != nil {
			return 0, err
		}
		if len(data) > cap(c.writeBuffer) {
			return c.Conn.Write(data)
		}
	}
	c.writeBuffer = append(c.writeBuffer, data...)
	return len(data), nil
}

func (c *Conn) flushLocked() error {
	if len(c.writeBuffer) == 0 {
		return nil
	}
	_, err := c.Conn.Write(c.writeBuffer)
	c.writeBuffer = c.writeBuffer[:0]
	return err
}
