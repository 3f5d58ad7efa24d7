package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// maxUnreadBytes bounds the memory of one response.
const maxUnreadBytes = 4 * wire.MaxFrameSize

// subscriptionReserve is the credit that only subscriptions may spend, so that they never wait for an upload.
const subscriptionReserve = 16 * devicewire.RequestOverhead

var errChannelRetired = errors.New("the client has closed the channel")

// channel is the device's end of a device channel; see package devicewire.
// One goroutine reads, and another runs while there is something to write.
type channel struct {
	gateway *gateway
	conn    *websocket.Conn
	output  *batchWriter
	// received is the last arrival of bytes, and requested the first request after it.
	received, requested activityClock
	// isRetired is set once the channel accepts no new stream, and goAway once the gateway has asked the device to move.
	isRetired atomic.Bool
	goAway    atomic.Pointer[devicewire.GoAway]
	// hasDelivered is set by the first frame.
	hasDelivered atomic.Bool
	// isAvoided is set once requests must wait for another channel. Subscriptions stay until there is one.
	isAvoided atomic.Bool
	// isInterrupted is set from maxUnreportedSilence until the next frame.
	isInterrupted atomic.Bool
	// isOutageShared is set while every gateway lacks the backends that this one lacks.
	isOutageShared atomic.Bool
	// silentURLs holds the last frame of devicewire.KindSilentGateways. isProbing is set while probeSilentGateways runs.
	silentURLs  atomic.Pointer[[]string]
	isProbing   atomic.Bool
	lossVersion atomic.Uint64

	mutex   sync.Mutex
	err     error // Set once the channel is closed.
	streams map[uint32]*channelStream
	// waiting and waitingWatches hold the streams that lack credit, in order.
	waiting, waitingWatches []*channelStream

	queue    devicewire.Queue
	credit   int
	deferred deferredRequests
	// subscriptionCount counts the streams with isSubscribed.
	subscriptionCount int
	lastStreamID      uint32
	isWriting         bool
	timer             *time.Timer // Calls checkSilence.
	isSuspected       bool
}

// channelStream is one request on a channel. The channel's mutex guards it.
type channelStream struct {
	message devicewire.Message
	cost    int
	// scope is the result of request.getScope.
	scope string
	// isWatch reports every frame to onUpdate, and not only the end.
	isWatch, isSubscribed bool
	// onUpdate is called under the mutex.
	onUpdate func()

	head          devicewire.ResponseHead
	unread        []byte // Pooled.
	announcements []api.Announcement
	// err is io.EOF after a complete response.
	err error
	// consumedByteCount is the credit that the gateway is owed for a subscription.
	consumedByteCount int
}

func startChannel(target *gateway, conn *websocket.Conn, output *batchWriter, isYielding bool) *channel {
	c := &channel{gateway: target, conn: conn, output: output, streams: map[uint32]*channelStream{}, credit: devicewire.InitialCredit}
	output.socket.LimitUnsentBytes(devicewire.BatchSize)
	if isYielding {
		c.deferred.yieldEndTime = time.Now().Add(devicewire.MaxYield)
	}
	c.received.record()
	output.socket.ObserveReads(c.received.record)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = time.AfterFunc(idleTimeout, c.checkSilence)
	go func() {
		c.close(c.readFrames())
		_ = conn.CloseNow() // The socket is already closed.
	}()
	return c
}

// openStream sends the messages of streams once there is credit, in one write if they fit. On a closed channel the streams end at once.
func (c *channel) openStream(streams ...*channelStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stream := range streams {
		c.addStreamLocked(stream)
	}
	c.spendCreditLocked()
}

func (c *channel) addStreamLocked(stream *channelStream) {
	if stream.err = c.err; c.err != nil {
		stream.onUpdate()
		return
	}
	for c.lastStreamID++; c.lastStreamID == 0 || c.streams[c.lastStreamID] != nil; {
		c.lastStreamID++
	}
	if !c.requested.isAfter(&c.received) {
		c.requested.record()
	}
	if len(c.streams) == c.subscriptionCount && !c.isSuspected {
		c.timer.Reset(c.getTimeUntilSuspicionLocked())
	}
	stream.message.StreamID, c.streams[c.lastStreamID] = c.lastStreamID, stream
	stream.message.IsUrgent = stream.isWatch
	waiting := c.getWaitingListLocked(stream)
	*waiting = append(*waiting, stream)
}

func (c *channel) getWaitingListLocked(stream *channelStream) *[]*channelStream {
	if stream.isWatch {
		return &c.waitingWatches
	}
	return &c.waiting
}

func (c *channel) spendCreditLocked() {
	c.waitingWatches = c.admitStreamsLocked(c.waitingWatches, 0)
	c.waiting = c.admitStreamsLocked(c.waiting, subscriptionReserve)
	c.startWriterLocked()
}

// admitStreamsLocked queues the messages of waiting while they leave reservedCredit, and returns the other streams.
func (c *channel) admitStreamsLocked(waiting []*channelStream, reservedCredit int) []*channelStream {
	count := 0
	for ; count < len(waiting) && waiting[count].cost <= c.credit-reservedCredit; count++ {
		c.credit -= waiting[count].cost
		c.queue.Push(&waiting[count].message)
	}
	return slices.Delete(waiting, 0, count)
}

// cancelStream ends stream unless it has ended. Afterwards the channel no longer reads its body.
func (c *channel) cancelStream(stream *channelStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream.err != nil {
		return
	}
	if stream.message.Head == nil {
		c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindReset, stream.message.StreamID, nil)
	} else if stream.message.IsQueued() {
		c.credit += stream.cost
	} else {
		waiting := c.getWaitingListLocked(stream)
		*waiting = slices.DeleteFunc(*waiting, func(other *channelStream) bool { return other == stream })
	}
	c.endStreamLocked(stream, context.Canceled)
	if stream.message.Head != nil && len(c.streams) == c.subscriptionCount {
		c.requested.elapsed.Store(0) // Nothing was sent, so no frame is due.
	}
	c.spendCreditLocked()
}

func (c *channel) endStreamLocked(stream *channelStream, cause error) {
	c.queue.Remove(&stream.message)
	delete(c.streams, stream.message.StreamID)
	if stream.isSubscribed {
		c.subscriptionCount--
	}
	stream.err = cause
	stream.onUpdate()
	if len(c.streams) == 0 && c.isRetired.Load() {
		c.closeLocked(errChannelRetired)
	}
}

// takeUpdate returns what a watch stream has received since the last call, and grants credit for it.
func (c *channel) takeUpdate(stream *channelStream) (head devicewire.ResponseHead, data []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !stream.isSubscribed && stream.err == nil {
		return head, nil, nil // The body is a refusal, which is read when it is complete.
	}
	data, stream.unread = stream.unread, nil
	if stream.consumedByteCount += len(data); stream.consumedByteCount >= devicewire.SubscriptionWindow/2 && stream.err == nil {
		c.queue.Control = devicewire.AppendNumber(c.queue.Control, devicewire.KindCredit, stream.message.StreamID, uint64(stream.consumedByteCount))
		stream.consumedByteCount = 0
		c.startWriterLocked()
	}
	return stream.head, data, stream.err
}

func (c *channel) hasSubscriptions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.subscriptionCount > 0
}

func (c *channel) startWriterLocked() {
	if !c.isWriting && !c.queue.IsEmpty() && c.err == nil {
		c.isWriting = true
		go c.writeFrames()
	}
}

func (c *channel) writeFrames() {
	buffer := bufferpool.Get(devicewire.BatchSize)
	defer bufferpool.Put(buffer)
	for {
		c.mutex.Lock()
		batch := c.queue.AppendBatch(buffer[:0])
		c.isWriting = len(batch) > 0
		c.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		if err := c.output.writeMessage(c.conn, batch); err != nil {
			c.close(err)
			return
		}
	}
}

func (c *channel) readFrames() error {
	reader := devicewire.NewReader(c.conn)
	for {
		header, err := reader.ReadHeader()
		if err != nil {
			return err
		}
		c.received.record()
		c.setInterrupted(false)
		payload := bufferpool.Get(header.Length)
		if err = reader.ReadPayload(payload); err == nil {
			err = c.handleFrame(header, payload)
		}
		if bufferpool.Put(payload); err != nil {
			return err
		}
		if !c.hasDelivered.Swap(true) {
			c.gateway.client.isChannelSuspect.Store(false)
		}
	}
}

// handleFrame fails if the gateway violates the protocol. It ignores frames of streams that have ended.
func (c *channel) handleFrame(header devicewire.Header, payload []byte) (err error) {
	if header.Kind == devicewire.KindHeartbeat {
		return nil
	}
	if header.Kind == devicewire.KindGoAway {
		if request := devicewire.ParseGoAway(payload); !c.gateway.client.ignoresGoAway(request) {
			c.goAway.Store(&request)
			c.gateway.client.replaceChannel(c)
		}
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch stream := c.streams[header.StreamID]; {
	case header.Kind == devicewire.KindCredit:
		c.credit += devicewire.ParseCredit(payload)
		c.spendCreditLocked()
	case header.Kind == devicewire.KindRetry:
		c.handleGrantLocked(devicewire.ParseCredit(payload))
	case header.Kind == devicewire.KindSharedOutage:
		c.isOutageShared.Store(devicewire.ParseNumber(payload) == 1)
	case header.Kind == devicewire.KindSilentGateways:
		c.silentURLs.Store(new(strings.Fields(string(payload))))
	case header.Kind == devicewire.KindLossVersion:
		c.lossVersion.Store(devicewire.ParseNumber(payload))
	case header.Kind == devicewire.KindPushOffer || header.Kind == devicewire.KindPush:
		return c.gateway.client.pushed.handleFrame(header.Kind, payload)
	case stream == nil:
	case stream.message.Head != nil:
		return fmt.Errorf("channel frame precedes the request of stream %d", header.StreamID)
	case header.Kind == devicewire.KindAnnouncements:
		return stream.receiveAnnouncements(payload)
	case header.Kind == devicewire.KindDefer:
		c.deferStreamLocked(stream)
	case header.Kind == devicewire.KindReset:
		c.endStreamLocked(stream, parseReset(payload))
	case (header.Kind == devicewire.KindOpen) != (stream.head.Status == 0) || len(stream.unread) > maxUnreadBytes:
		return fmt.Errorf("channel frame of kind %d is invalid after %d unread bytes of stream %d", header.Kind, len(stream.unread), header.StreamID)
	case header.Kind == devicewire.KindOpen:
		if stream.head, err = devicewire.ParseResponseHead(payload); stream.isWatch && stream.head.Status == 200 {
			stream.isSubscribed = true
			c.subscriptionCount++
			stream.onUpdate()
		}
	default:
		stream.appendData(payload)
		if header.Kind == devicewire.KindEnd {
			c.endStreamLocked(stream, io.EOF)
		} else if stream.isSubscribed {
			stream.onUpdate()
		}
	}
	return err
}

func (s *channelStream) appendData(data []byte) {
	if size := len(s.unread) + len(data); size > cap(s.unread) {
		grown := append(bufferpool.Get(max(size, 2*len(s.unread), 512))[:0], s.unread...)
		bufferpool.Put(s.unread)
		s.unread = grown
	}
	s.unread = append(s.unread, data...)
}

func parseReset(payload []byte) error {
	problem := new(api.Problem)
	if json.Unmarshal(payload, problem) != nil || problem.Code == "" {
		return io.ErrUnexpectedEOF
	}
	return problem
}

// retire closes the channel once its requests have finished and its watches have left.
func (c *channel) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRetired.Store(true); len(c.streams) == 0 {
		c.closeLocked(errChannelRetired)
	}
	c.deferred.releaseWaiters(len(c.deferred.waiters))
	c.wakeWatchesLocked()
}

func (c *channel) wakeWatchesLocked() {
	for _, stream := range c.streams {
		if stream.isWatch {
			stream.onUpdate()
		}
	}
}

func (c *channel) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && len(c.streams) > 0 && c.gateway.channel.Load() == c {
		c.gateway.client.lastFailedGateway.Store(c.gateway)
	}
	if c.err == nil && !c.hasDelivered.Load() {
		c.gateway.client.isChannelSuspect.Store(true)
	}
	c.closeLocked(cause)
}

func (c *channel) closeLocked(cause error) {
	if c.err != nil {
		return
	}
	if errors.Is(cause, io.EOF) {
		cause = io.ErrUnexpectedEOF
	}
	c.err, c.waiting, c.waitingWatches = cause, nil, nil
	c.isRetired.Store(true)
	c.timer.Stop()
	c.deferred.releaseWaiters(len(c.deferred.waiters))
	go c.output.Close() // It waits for the reader, which may be waiting for the mutex.
	for _, stream := range c.streams {
		c.endStreamLocked(stream, cause)
	}
}
