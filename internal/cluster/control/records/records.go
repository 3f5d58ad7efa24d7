// Package records reads and writes the protobuf records and counters of the control group's state.
package records

import (
	"encoding/binary"
	"fmt"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// NoLimit makes Scan return every record.
const NoLimit = -1

// recordPointer is a pointer to a generated message of type Record.
type recordPointer[Record any] interface {
	*Record
	UnmarshalVT([]byte) error
}

// decodeRecord panics on invalid input, because the store has verified the checksum of value.
func decodeRecord[Record any, Pointer recordPointer[Record]](key, value []byte) *Record {
	record := new(Record)
	if err := Pointer(record).UnmarshalVT(value); err != nil {
		panic(fmt.Sprintf("control: key %q does not hold a %T: %v", key, record, err))
	}
	return record
}

// Read returns the record under key, or nil.
func Read[Record any, Pointer recordPointer[Record]](stored kv.Reader, key string) *Record {
	value, found := stored.Get([]byte(key))
	if !found {
		return nil
	}
	return decodeRecord[Record, Pointer]([]byte(key), value)
}

// Scan returns up to limit records whose keys have prefix and are not below firstKey.
func Scan[Record any, Pointer recordPointer[Record]](stored kv.Reader, prefix, firstKey string, limit int) []*Record {
	var records []*Record
	for key, value := range stored.Scan([]byte(firstKey), kv.PrefixEnd([]byte(prefix))) {
		if records = append(records, decodeRecord[Record, Pointer](key, value)); len(records) == limit {
			break
		}
	}
	return records
}

// Write stores record under key.
func Write(batch kv.Writer, key string, record interface{ MarshalVT() ([]byte, error) }) {
	value, err := record.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("control: encode %T for key %q: %v", record, key, err))
	}
	batch.Set([]byte(key), value)
}

// ReadCounter returns the number under key, or 0.
func ReadCounter(stored kv.Reader, key string) uint64 {
	if value, found := stored.Get([]byte(key)); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// WriteCounter stores value under key.
func WriteCounter(batch kv.Writer, key string, value uint64) {
	batch.Set([]byte(key), binary.BigEndian.AppendUint64(nil, value))
}

// FormatNumberKey returns prefix followed by number in big-endian order.
func FormatNumberKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}
