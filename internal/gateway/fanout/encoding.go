package fanout

import (
	"encoding/json"
	"fmt"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// entryOverheadBytes approximates the memory of an entry apart from its frame.
const entryOverheadBytes = 96

// entry is a journal entry that all streams share.
type entry struct {
	seq   uint64
	frame []byte // a wire entry frame

	jsonOnce sync.Once
	json     []byte
}

func newEntry(frame wire.EntryFrame) *entry {
	return &entry{seq: uint64(frame.Seq), frame: frame.AppendTo(make([]byte, 0, wire.EntryHeaderSize+len(frame.Encoded)))}
}

func (e *entry) getMemorySize() int {
	return len(e.frame) + entryOverheadBytes
}

// getJSON encodes the entry on first use.
func (e *entry) getJSON() []byte {
	e.jsonOnce.Do(func() {
		decoded, err := wire.DecodeEntry(e.frame[wire.EntryHeaderSize:])
		if err == nil {
			e.json, err = json.Marshal(&decoded)
		}
		if err != nil {
			panic(fmt.Sprintf("fanout: the shard sent an invalid journal entry at seq %d: %v", e.seq, err))
		}
	})
	return e.json
}

// Encoding is the format of a stream.
type Encoding int

const (
	// ServerSentEvents is text/event-stream with JSON data.
	ServerSentEvents Encoding = iota
	// CompactFrames is api.MediaTypeWatch.
	CompactFrames
	// ChannelFrames is CompactFrames without heartbeats, which a device channel sends once for all its streams.
	ChannelFrames
)

// getBytes returns the shared encoding of source.
func (e Encoding) getBytes(source *entry) []byte {
	if e == ServerSentEvents {
		return source.getJSON()
	}
	return source.frame
}

// isLarge reports whether source is sent in parts.
func (e Encoding) isLarge(source *entry) bool { return len(e.getBytes(source)) > maxWriteBytes }

// appendEntries appends a prefix of entries, until buffer reaches maxWriteBytes, and advances subscription.
func (s *Stream) appendEntries(buffer []byte, subscription *subscription, entries []*entry) []byte {
	count := 0
	for count < len(entries) && len(buffer) < maxWriteBytes {
		if s.encoding.isLarge(entries[count]) {
			buffer = s.startPartialEntry(buffer, subscription, entries[count])
			break
		}
		appendedCount := 1
		if s.encoding == ServerSentEvents {
			buffer, appendedCount = s.appendEntriesEvent(buffer, subscription, entries[count:])
		} else {
			buffer = append(buffer, entries[count].frame...)
			subscription.seq++
		}
		count += appendedCount
	}
	s.hub.deliveryCount.Add(int64(count))
	return buffer
}

// maxEventBytes keeps an event's data line within the 64 KiB that common line
// readers accept, unless one entry is longer.
const maxEventBytes = 32 << 10

func appendEventStart(buffer []byte, namespace api.NamespaceID) []byte {
	buffer = append(buffer, "event: entries\ndata: {\"namespace\":\""...)
	buffer = append(buffer, namespace.String()...)
	return append(buffer, `","entries":[`...)
}

func (s *Stream) appendEntriesEvent(buffer []byte, subscription *subscription, entries []*entry) ([]byte, int) {
	limit := len(buffer) + maxEventBytes
	buffer = append(appendEventStart(buffer, subscription.topic.namespace), entries[0].getJSON()...)
	count := 1
	for ; count < len(entries) && len(buffer)+len(entries[count].getJSON()) < limit; count++ {
		buffer = append(append(buffer, ','), entries[count].getJSON()...)
	}
	subscription.seq += uint64(count)
	return s.appendEventEnd(buffer), count
}

func (e Encoding) appendHeartbeat(buffer []byte) []byte {
	if e == CompactFrames {
		return append(buffer, wire.HeartbeatFrame...)
	}
	return append(buffer, "event: heartbeat\ndata: {}\n\n"...)
}

// appendError appends the event that ends a stream. Compact streams have none: the
// device reconnects, and receives the reason as that request's status.
func (e Encoding) appendError(buffer []byte, reason *api.Problem) []byte {
	if e != ServerSentEvents {
		return buffer
	}
	data, _ := json.Marshal(reason) // A Problem always encodes.
	return fmt.Appendf(buffer, "event: error\ndata: %s\n\n", data)
}
