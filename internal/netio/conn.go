// Package netio reduces the number of system calls beneath crypto/tls, which
// otherwise reads and writes one 16 KiB record at a time.
package netio

import (
	"net"
	"sync"

	"github.com/tessera-drive/tessera/internal/bufferpool"
)

const (
	readAheadSize   = 256 << 10
	writeBufferSize = 320 << 10
	// A read that fills a buffer of at least this size indicates a bulk transfer.
	bulkReadSize = 2 << 10
)

// Conn batches reads and writes. It holds a buffer only during a bulk transfer.
type Conn struct {
	net.Conn

	// Owned by the reading goroutine.
	readBuffer      []byte
	unread          []byte
	shouldReadAhead bool

	writeMutex  sync.Mutex
	writeBuffer []byte // Non-nil between Cork and Uncork.
}

// NewConn wraps conn.
func NewConn(conn net.Conn) *Conn { return &Conn{Conn: wrapSocket(conn)} }

// Read reads ahead into a pooled buffer while the socket has a backlog.
func (c *Conn) Read(output []byte) (int, error) {
	if len(c.unread) == 0 {
		if !c.shouldReadAhead || len(output) >= readAheadSize/4 {
			count, err := c.Conn.Read(output)
			c.shouldReadAhead = count == len(output) && count >= bulkReadSize
			return count, err
		}
		c.readBuffer = bufferpool.Get(readAheadSize)
		count, err := c.Conn.Read(c.readBuffer)
		c.unread, c.shouldReadAhead = c.readBuffer[:count], count == readAheadSize
		if count == 0 {
			c.releaseReadBuffer()
			return 0, err
		}
	}
	count := copy(output, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		c.releaseReadBuffer()
	}
	return count, nil
}

func (c *Conn) releaseReadBuffer() {
	bufferpool.Put(c.readBuffer)
	c.readBuffer, c.unread = nil, nil
}

// Cork makes Write accumulate data until Uncork.
func (c *Conn) Cork() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeBuffer == nil {
		c.writeBuffer = bufferpool.Get(writeBufferSize)[:0]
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
