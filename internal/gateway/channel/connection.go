package channel

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

// connection is one device's channel.
type connection struct {
	// dueTime is the value of Server.readClock at which sendHeartbeat must run.
	dueTime atomic.Int64
	// shedTime is the value at which the channel was opened or last asked to move.
	shedTime atomic.Int64
	// hasYielded is set once isYielding has been true.
	hasYielded atomic.Bool

	ctx                       context.Context // ends when the channel has closed
	cancel                    context.CancelFunc
	openTime                  time.Duration
	server                    *Server
	group                     *heartbeatGroup
	socket                    *httpstream.Socket
	conn                      *websocket.Conn
	authorization             []string
	user, host, remoteAddress string
	acceptsSilentGateways     bool

	// commits is created by the first commit, because most devices only watch.
	commits     CommitHandler
	commitsOnce sync.Once
	// batchedWatches holds the watch requests of the current message. The goroutine that reads owns it.
	batchedWatches []*Stream

	mutex   sync.Mutex
	queue   devicewire.Queue
	streams map[uint32]*Stream
	// credit is what the device may still spend. It does not include releasedCredit, which is not sent yet.
	credit, releasedCredit int
	// requestCount counts the streams that hold credit, and receivingCount those whose body is incomplete.
	requestCount, receivingCount int
	retries                      retryState
	lastReceiveTime              time.Duration
	// These are the values that were last sent.
	lossVersion, sharedOutage uint64
	silentGateways            string
}

func (c *connection) readFrames() {
	defer c.release()
	reader := devicewire.NewNotifyingReader(c.conn, c.startWatchBatch)
	for {
		header, err := reader.ReadHeader()
		if err != nil {
			return
		}
		if header.Kind == devicewire.KindData { // The rest of the message may take long on a slow link.
			c.startWatchBatch()
		}
		payload := bufferpool.Get(header.Length)
		if err = reader.ReadPayload(payload); err == nil {
			err = c.handleFrame(header, payload)
		}
		if bufferpool.Put(payload); err != nil {
			return
		}
	}
}

// handleFrame fails if the device violates the protocol. It ignores frames of streams that have ended.
func (c *connection) handleFrame(header devicewire.Header, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream := c.streams[header.StreamID]
	switch {
	case header.Kind == devicewire.KindOpen && stream == nil && header.StreamID != 0:
		return c.openStreamLocked(header.StreamID, payload)
	case header.Kind == devicewire.KindData && stream != nil && len(payload) > 0 && len(payload) <= stream.missingByteCount:
		c.receiveBodyLocked(stream, payload)
	case header.Kind == devicewire.KindReset && stream != nil:
		stream.abortLocked()
		c.flushLocked()
	case header.Kind == devicewire.KindCredit && stream != nil && stream.subscription != nil:
		stream.subscription.addCreditLocked(devicewire.ParseCredit(payload))
	case header.Kind == devicewire.KindRetry && header.StreamID == 0:
		c.raiseRetryDemandLocked(devicewire.ParseCredit(payload))
	case stream != nil || header.StreamID == 0:
		return fmt.Errorf("frame of kind %d with %d bytes is invalid on stream %d", header.Kind, len(payload), header.StreamID)
	}
	return nil
}

func (c *connection) openStreamLocked(id uint32, payload []byte) error {
	head, err := devicewire.ParseRequestHead(payload)
	if err != nil {
		return err
	}
	if c.credit -= head.GetCost(); c.credit < 0 {
		return fmt.Errorf("request exceeds the credit by %d bytes", -c.credit)
	}
	stream := &Stream{connection: c, head: head, missingByteCount: head.BodySize, holdsCredit: true}
	stream.message.StreamID = id
	c.streams[id] = stream
	c.requestCount++
	c.moveIfShedLocked()
	if c.server.isBatched(&head) {
		stream.cancel, c.lastReceiveTime, c.batchedWatches = func() {}, c.server.readClock(), append(c.batchedWatches, stream)
	} else {
		c.startBodyLocked(stream)
	}
	c.dueTime.Store(min(c.dueTime.Load(), int64(c.lastReceiveTime+devicewire.BusyHeartbeatInterval)))
	return nil
}

func (c *connection) startBodyLocked(stream *Stream) {
	stream.ctx, stream.cancel = context.WithCancel(context.Background())
	bodySize := stream.head.BodySize
	if bodySize > files.UnreservedBytes {
		stream.isReserved = c.server.config.Buffers.TryAcquireUrgent(c.user, int64(bodySize))
	}
	if stream.isReserved || bodySize <= files.UnreservedBytes {
		stream.body = bufferpool.Get(bodySize)[:0]
	} else {
		stream.isRefused = true
	}
	c.receivingCount++
	c.receiveBodyLocked(stream, nil)
}

func (c *connection) receiveBodyLocked(stream *Stream, data []byte) {
	if c.lastReceiveTime = c.server.readClock(); !stream.isRefused {
		stream.body = append(stream.body, data...)
	}
	if stream.missingByteCount -= len(data); stream.missingByteCount == 0 {
		c.receivingCount--
		c.server.admitRequest(stream)
	}
}

// flushLocked writes as much as the socket accepts. resumeWriting continues after it.
func (c *connection) flushLocked() {
	for (!c.queue.IsEmpty() || c.releasedCredit > 0) && c.socket.IsWritable() {
		buffer := bufferpool.Get(devicewire.BatchSize)
		batch := buffer[:devicewire.MessageHeaderSpace]
		if version := c.server.LossVersion.Load(); version != c.lossVersion {
			batch, c.lossVersion = devicewire.AppendNumber(batch, devicewire.KindLossVersion, 0, version), version
		}
		if c.server.IsOutageShared.Load() != (c.sharedOutage == 1) {
			c.sharedOutage ^= 1
			batch = devicewire.AppendNumber(batch, devicewire.KindSharedOutage, 0, c.sharedOutage)
		}
		if urls := c.server.SilentGateways.Load(); c.acceptsSilentGateways && urls != nil && *urls != c.silentGateways {
			batch, c.silentGateways = devicewire.AppendFrame(batch, devicewire.KindSilentGateways, 0, []byte(*urls)), *urls
		}
		batch = c.queue.AppendBatch(batch)
		if c.releasedCredit > 0 {
			batch = devicewire.AppendNumber(batch, devicewire.KindCredit, 0, uint64(c.releasedCredit))
			c.credit, c.releasedCredit = c.credit+c.releasedCredit, 0
		}
		if c.socket.Send(devicewire.FinishServerMessage(batch)) != nil {
			c.socket.Abort()
		}
		bufferpool.Put(buffer)
		c.scheduleHeartbeatLocked()
	}
}

func (c *connection) scheduleHeartbeatLocked() {
	interval := idleTimeout
	if c.requestCount > 0 {
		interval = devicewire.BusyHeartbeatInterval
	} else if len(c.streams) > 0 || c.retries.demand > 0 {
		interval = devicewire.HeartbeatInterval
	}
	c.dueTime.Store(int64(c.server.readClock() + interval))
}

func (c *connection) resumeWriting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushLocked()
}

func (c *connection) sendHeartbeat() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnused := len(c.streams) == 0 || c.receivingCount > 0
	switch {
	case isUnused && c.server.readClock()-c.lastReceiveTime > idleTimeout-time.Second:
		c.socket.Abort()
	case c.socket.IsWritable():
		c.server.heartbeatCount.Add(1)
		c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindHeartbeat, 0, nil)
		c.flushLocked()
	}
}

func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requestCount == 0 && c.socket.IsWritable() {
		c.socket.Abort()
	}
}

// release ends every stream after the last read.
func (c *connection) release() {
	c.socket.Abort()
	c.cancel()
	c.mutex.Lock()
	for _, stream := range c.streams {
		stream.abortLocked()
	}
	c.mutex.Unlock()
	_ = c.conn.CloseNow() // The socket is already closed.
	c.group.mutex.Lock()
	defer c.group.mutex.Unlock()
	delete(c.group.connections, c)
}
