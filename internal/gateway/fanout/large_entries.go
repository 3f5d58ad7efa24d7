package fanout

import "sync"

// An entry can have 8 MiB, and six times that in JSON. Streams therefore share one copy of a
// large entry and send it in parts, and the distinct entries that one user's streams hold are limited.
const (
	// maxHeldBytesPerUser exceeds the largest entry several times.
	maxHeldBytesPerUser = 256 << 20
	// minPartBytes lets a sink that parses short writes rely on their holding whole frames.
	minPartBytes = maxWriteBytes / 2
)

// partialEntry is a large entry that a stream has started to send.
type partialEntry struct {
	entry *entry
	// unsent aliases the entry. suffix follows it.
	unsent, suffix []byte
}

// startPartialEntry appends the beginning of large, which is the next entry of subscription.
func (s *Stream) startPartialEntry(buffer []byte, subscription *subscription, large *entry) []byte {
	if !s.holdEntry(large) {
		s.Close(errTooManyHeldBytes)
		return buffer
	}
	subscription.seq++
	s.hub.deliveryCount.Add(1)
	s.partial = &partialEntry{entry: large, unsent: s.encoding.getBytes(large)}
	if s.encoding == ServerSentEvents {
		buffer, s.partial.suffix = appendEventStart(buffer, subscription.topic.namespace), s.appendEventEnd(nil)
	}
	return s.appendNextPart(buffer)
}

func (s *Stream) appendNextPart(buffer []byte) []byte {
	s.Wake()
	partial := s.partial
	if len(partial.unsent) >= maxWriteBytes+minPartBytes {
		buffer, partial.unsent = append(buffer, partial.unsent[:maxWriteBytes]...), partial.unsent[maxWriteBytes:]
		return buffer
	}
	s.partial = nil
	s.releaseEntry(partial.entry)
	return append(append(buffer, partial.unsent...), partial.suffix...)
}

type holdKey struct {
	user     string
	entry    *entry
	encoding Encoding
}

// entryHolds counts the large entries that streams keep in memory.
type entryHolds struct {
	sync.Mutex
	countByKey  map[holdKey]int
	bytesByUser map[string]int
}

// holdEntry returns false if large would take the stream's user beyond maxHeldBytesPerUser.
func (s *Stream) holdEntry(large *entry) bool {
	holds, key, size := &s.hub.holds, holdKey{s.identity.User, large, s.encoding}, len(s.encoding.getBytes(large))
	holds.Lock()
	defer holds.Unlock()
	if holds.countByKey[key] == 0 {
		if heldBytes := holds.bytesByUser[key.user]; heldBytes > 0 && heldBytes+size > maxHeldBytesPerUser {
			return false
		}
		holds.bytesByUser[key.user] += size
	}
	holds.countByKey[key]++
	return true
}

func (s *Stream) releaseEntry(large *entry) {
	holds, key := &s.hub.holds, holdKey{s.identity.User, large, s.encoding}
	holds.Lock()
	defer holds.Unlock()
	if holds.countByKey[key]--; holds.countByKey[key] > 0 {
		return
	}
	delete(holds.countByKey, key)
	if holds.bytesByUser[key.user] -= len(s.encoding.getBytes(large)); holds.bytesByUser[key.user] == 0 {
		delete(holds.bytesByUser, key.user)
	}
}
