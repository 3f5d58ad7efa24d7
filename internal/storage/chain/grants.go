package chain

import (
	"hash/maphash"
	"time"
)

const (
	// A disk grants each class the bytes that it writes in creditHorizon, within these bounds.
	// maxDiskCredit and one block fit into the send queue of a connection.
	creditHorizon                = 400 * time.Millisecond
	minDiskCredit, maxDiskCredit = 8 << 20, 40 << 20
)

// diskLedger counts the bytes of one class that each gateway has in a disk's queue. It is not safe for concurrent use.
type diskLedger struct {
	// bytesBySender is keyed by hashSender, because a sender's ID aliases the body of its request.
	bytesBySender map[uint64]int64
	totalBytes    int64
}

var senderSeed = maphash.MakeSeed()

func hashSender(senderID string) uint64 { return maphash.String(senderSeed, senderID) }

func (l *diskLedger) addBytes(senderID string, byteCount int64) {
	if l.bytesBySender == nil {
		l.bytesBySender = map[uint64]int64{}
	}
	l.totalBytes += byteCount
	key := hashSender(senderID)
	if l.bytesBySender[key] += byteCount; l.bytesBySender[key] == 0 {
		delete(l.bytesBySender, key)
	}
}

// computeGrant returns what the other senders leave unused, and at least an equal share.
// The disk writes horizonBytes in creditHorizon.
func (l *diskLedger) computeGrant(senderID string, horizonBytes int64) uint32 {
	capacity := min(max(horizonBytes, minDiskCredit), maxDiskCredit)
	ownBytes, hasOwnBytes := l.bytesBySender[hashSender(senderID)]
	senderCount := int64(len(l.bytesBySender))
	if !hasOwnBytes {
		senderCount++
	}
	return uint32(max(capacity-(l.totalBytes-ownBytes), capacity/senderCount))
}
