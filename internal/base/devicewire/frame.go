// Package devicewire is the wire format of the device channel, one WebSocket that carries a
// device's requests and subscriptions. docs/contributors/channel.md describes the protocol.
//
// The binary messages of each direction form one sequence of frames with big-endian integers:
//
//	| kind (1) | stream ID (4) | payload length (2) | payload |
package devicewire

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	// Path is the endpoint that upgrades to a channel.
	Path = "/v1/channel"
	// Protocol is the WebSocket subprotocol. An incompatible change needs a new one.
	Protocol = "tessera.channel.v1"
	// AcceptPush is the Accept field of a watch request that asks for the blocks of small revisions.
	AcceptPush = "application/vnd.tessera.watch.v1; push=blocks"
	// AcceptAnnouncements is AcceptPush that also asks for frames of KindAnnouncements.
	AcceptAnnouncements = AcceptPush + "; announcements=1"

	// HeaderYield in the response to the upgrade says that requests need a KindRetry, because many devices are still connecting.
	HeaderYield = "Tessera-Yield"
	// HeaderSiteGateways in that response has the URLs of the gateways in the same site, separated by spaces.
	HeaderSiteGateways = "Tessera-Site-Gateways"
	// HeaderSilentGateways in the upgrade request says that the device accepts frames of KindSilentGateways.
	HeaderSilentGateways = "Tessera-Silent-Gateways"
	// MaxYield is the age until which the requests of a channel yield to those devices.
	MaxYield = 4 * time.Second

	// MaxPayloadSize bounds the time for which one frame delays a more urgent one.
	MaxPayloadSize = 16 << 10
	// MaxBodySize admits a commit with 1 MiB of blocks.
	MaxBodySize = 1<<20 + 256<<10

	// InitialCredit is what a device may spend on requests before it receives KindCredit.
	InitialCredit = 4 << 20
	// RequestOverhead is the cost of a request apart from its body.
	RequestOverhead = 16 << 10
	// SubscriptionWindow is the initial credit of the gateway for the entries of one subscription.
	SubscriptionWindow = 256 << 10

	// HeartbeatInterval is the longest silence of a gateway on a channel with a subscription or a deferred request.
	HeartbeatInterval = 1250 * time.Millisecond
	// BusyHeartbeatInterval is the longest silence of a gateway while it has a request.
	BusyHeartbeatInterval = 450 * time.Millisecond

	headerSize = 7
	numberSize = 8
)

// Kind is the type of a frame.
type Kind byte

// The frame kinds. Stream 0 is the channel itself.
const (
	// KindHeartbeat shows that the gateway is running, as every other frame does.
	KindHeartbeat Kind = iota
	// KindOpen starts a stream with a RequestHead, or its response with a ResponseHead.
	KindOpen
	// KindData continues a body.
	KindData
	// KindEnd completes a response.
	KindEnd
	// KindReset aborts a stream. From a gateway, the payload is a problem document.
	KindReset
	// KindCredit grants bytes: to a device on stream 0, and to a gateway on a subscription.
	KindCredit
	// KindGoAway asks the device to move to another gateway; see GoAway.
	KindGoAway
	// KindLossVersion carries a changed api.LossStatus.Version, which starts as 0.
	KindLossVersion
	// KindPushOffer precedes entries. It has the packed references of the blocks that will follow them.
	KindPushOffer
	// KindPush has one packed reference of an offer, and then the block unless the gateway has dropped it.
	KindPush
	// KindDefer ends a request that an overloaded gateway has not run. It counts as a KindRetry of the device.
	KindDefer
	// KindRetry carries a number of deferred requests on stream 0: those that a device holds, or those that it may send again.
	KindRetry
	// KindSharedOutage carries 1 once every gateway lacks the backends that this one lacks, and 0 when that ends.
	KindSharedOutage
	// KindAnnouncements carries encoded announcements on a subscription with AcceptAnnouncements. It costs no credit.
	KindAnnouncements
	// KindSilentGateways has the URLs, separated by spaces, of the only gateways that may have the backends that this one lacks.
	// They do not answer it, and all others lack the same. It starts as empty, which says nothing. It needs HeaderSilentGateways.
	KindSilentGateways
	kindCount
)

// Header precedes the payload of a frame.
type Header struct {
	Kind     Kind
	StreamID uint32
	Length   int
}

// AppendFrame appends a frame whose payload has at most MaxPayloadSize bytes.
func AppendFrame(buffer []byte, kind Kind, streamID uint32, payload []byte) []byte {
	return append(appendHeader(buffer, Header{kind, streamID, len(payload)}), payload...)
}

func appendHeader(buffer []byte, header Header) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(header.Kind)), header.StreamID)
	return binary.BigEndian.AppendUint16(buffer, uint16(header.Length))
}

// AppendNumber appends a frame of KindCredit, KindLossVersion, KindRetry or KindSharedOutage.
func AppendNumber(buffer []byte, kind Kind, streamID uint32, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendHeader(buffer, Header{kind, streamID, numberSize}), number)
}

// ParseNumber decodes the payload of a frame from AppendNumber, whose length Reader has validated.
func ParseNumber(payload []byte) uint64 { return binary.BigEndian.Uint64(payload) }

// ParseCredit is ParseNumber limited to the most credit that can be owed.
func ParseCredit(payload []byte) int { return int(min(ParseNumber(payload), 1<<30)) }

// Reader parses frames. It holds no buffer for payloads.
type Reader struct {
	Source io.Reader
	header [headerSize]byte
}

// ReadHeader returns the next header. The caller must then read its payload.
func (r *Reader) ReadHeader() (Header, error) {
	if _, err := io.ReadFull(r.Source, r.header[:]); err != nil {
		return Header{}, err
	}
	header := Header{Kind(r.header[0]), binary.BigEndian.Uint32(r.header[1:]), int(binary.BigEndian.Uint16(r.header[5:]))}
	hasNumber := header.Kind == KindCredit || header.Kind == KindLossVersion || header.Kind == KindRetry || header.Kind == KindSharedOutage
	if header.Kind >= kindCount || header.Length > MaxPayloadSize || hasNumber && header.Length != numberSize {
		return Header{}, fmt.Errorf("channel frame has the invalid kind %d or length %d", header.Kind, header.Length)
	}
	return header, nil
}

// ReadPayload fills payload, which must have the length from the last header.
func (r *Reader) ReadPayload(payload []byte) error {
	_, err := io.ReadFull(r.Source, payload)
	return err
}
