package kv

import "encoding/binary"

// counterTag starts a protobuf message whose first field is varint number 1.
const counterTag = 1 << 3

// AddCounters is the associative operation of Writer.Merge. Its arguments are protobuf
// messages with a counter in field 1. It returns a copy of newer that holds their sum.
func AddCounters(older, newer []byte) []byte {
	olderCount, _ := cutCounter(older)
	newerCount, otherFields := cutCounter(newer)
	sum := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(otherFields)), counterTag)
	return append(binary.AppendUvarint(sum, olderCount+newerCount), otherFields...)
}

// cutCounter returns 0 and value if value does not start with a counter.
func cutCounter(value []byte) (count uint64, otherFields []byte) {
	if len(value) > 0 && value[0] == counterTag {
		if count, size := binary.Uvarint(value[1:]); size > 0 {
			return count, value[1+size:]
		}
	}
	return 0, value
}
