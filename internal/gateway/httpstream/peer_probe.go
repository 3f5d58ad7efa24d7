package httpstream

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// TCP delivers a request up to minutes after its client has closed the connection, and the FIN may arrive much later still.
// Only a round trip shows that the client is waiting: an open socket acknowledges new bytes, and a closed one answers with RST.
// Proxies and clients mishandle interim responses, so the probe is the next byte of the stream, sent early. Every TLS record
// and every HTTP/1 response starts with known bytes. See journal/webdav.md.

const (
	tlsRecordPrefix = "\x17\x03\x03" // Application data, in TLS 1.2 and 1.3.
	responsePrefix  = "HTTP/1."
	// maxUnconfirmedAge is less than a client needs to give up, repeat a request and send a later one.
	maxUnconfirmedAge    = 500 * time.Millisecond
	probeTimeout         = 20 * time.Second
	maxProbePollInterval = 10 * time.Millisecond
)

var errUnexpectedPrefix = errors.New("the data does not start with the bytes that a probe has sent")

// peerProbe is the state of ConfirmPeer for one connection.
type peerProbe struct {
	// writeMutex is held during each write, and guards earlyBytes.
	writeMutex sync.Mutex
	// earlyBytes is the start of the next write, which is already sent.
	earlyBytes []byte

	timeMutex sync.Mutex
	// confirmationTime is the start of the last probe that the peer has acknowledged.
	confirmationTime time.Time
	// An HTTP/1 client sends a request after the response to the previous one, and so after previousRequestTime.
	requestTime, previousRequestTime time.Time
}

func (p *peerProbe) observeState(state http.ConnState) {
	if state == http.StateActive {
		p.timeMutex.Lock()
		defer p.timeMutex.Unlock()
		p.previousRequestTime, p.requestTime = p.requestTime, time.Now()
	}
}

func (p *peerProbe) isRecentlyConfirmed(request *http.Request) bool {
	p.timeMutex.Lock()
	defer p.timeMutex.Unlock()
	return time.Since(p.confirmationTime) < maxUnconfirmedAge || request.ProtoMajor == 1 && time.Since(p.previousRequestTime) < maxUnconfirmedAge
}

func (p *peerProbe) recordConfirmation(startTime time.Time) {
	p.timeMutex.Lock()
	defer p.timeMutex.Unlock()
	if startTime.After(p.confirmationTime) {
		p.confirmationTime = startTime
	}
}

// writeAfterProbe writes data without the bytes that probes have sent.
func (c *connection) writeAfterProbe(data []byte) (int, error) {
	c.probe.writeMutex.Lock()
	defer c.probe.writeMutex.Unlock()
	remainder, hasPrefix := bytes.CutPrefix(data, c.probe.earlyBytes)
	if !hasPrefix {
		return 0, errUnexpectedPrefix // A TLS 1.2 alert, which ends the connection anyway.
	}
	c.probe.earlyBytes = nil
	count, err := c.Conn.Write(remainder)
	return len(data) - len(remainder) + count, err
}

// sendEarlyByte sends the next byte of prefix, unless all are sent or another write is in progress.
func (c *connection) sendEarlyByte(prefix string) (isExhausted bool) {
	if !c.probe.writeMutex.TryLock() {
		return false
	}
	defer c.probe.writeMutex.Unlock()
	index := len(c.probe.earlyBytes)
	if index < len(prefix) && !c.hasFailedWrite.Load() {
		if count, _ := c.writeAvailable([]byte{prefix[index]}); count == 1 { // IsClosedByPeer reports a failed connection.
			c.probe.earlyBytes = append(c.probe.earlyBytes, prefix[index])
		}
	}
	return index == len(prefix)
}

// ConfirmPeer reports whether the peer of request had its connection open at most maxUnconfirmedAge before the call.
// The response must not have started. It is true for a request on a channel, and on a system without TCP counters.
func ConfirmPeer(ctx context.Context, request *http.Request) bool {
	accepted, _ := request.Context().Value(connectionKey{}).(*connection)
	if accepted == nil || accepted.probe.isRecentlyConfirmed(request) {
		return true
	}
	prefix, startTime := responsePrefix, time.Now()
	if request.TLS != nil {
		prefix = tlsRecordPrefix
	}
	// In this order, an acknowledgement between the two reads can only raise the sum.
	queuedBytes, isSupported := accepted.countUnacknowledgedBytes()
	writtenBytes := queuedBytes + accepted.CountAcknowledgedBytes()
	if !isSupported {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for interval := 50 * time.Microsecond; ; interval = min(2*interval, maxProbePollInterval) {
		queuedBytes, _ = accepted.countUnacknowledgedBytes()
		isAcknowledged := accepted.CountAcknowledgedBytes() > writtenBytes
		switch {
		case accepted.IsClosedByPeer() || ctx.Err() != nil:
			return false
		case isAcknowledged:
			accepted.probe.recordConfirmation(startTime)
			return true
		case accepted.probe.isRecentlyConfirmed(request): // By another stream's probe.
			return true
		case queuedBytes == 0 && accepted.sendEarlyByte(prefix) && request.ProtoMajor == 1: // No other stream will write.
			return false
		}
		time.Sleep(interval)
	}
}
