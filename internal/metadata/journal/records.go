package journal

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

type recordPointer[T any] interface {
	*T
	UnmarshalVTUnsafe([]byte) error
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// decodeRecord returns a record that aliases value. It panics with a damageError if value does not decode.
func decodeRecord[T any, P recordPointer[T]](value []byte) P {
	record := P(new(T))
	decodeWithoutContentIDs(record, value)
	restoreContentIDs(record)
	return record
}

// decodeWithoutContentIDs is decodeRecord without its allocation and hashing.
func decodeWithoutContentIDs(record interface{ UnmarshalVTUnsafe([]byte) error }, value []byte) {
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		_, isReference := record.(*journalpb.BlockReference)
		panic(damageError{description: fmt.Sprintf("a stored %T does not decode: %v", record, err), lacksChecksum: isReference})
	}
}

func encodeRecord(record marshaler) []byte {
	return encodeRecordInto(make([]byte, record.SizeVT()), record)
}

// encodeRecordInto fills and returns value, whose length is the size of record.
func encodeRecordInto(value []byte, record marshaler) []byte {
	if _, err := record.MarshalToSizedBufferVT(value); err != nil {
		panic(fmt.Sprintf("%T does not encode: %v", record, err))
	}
	return value
}

// getRecord returns nil if key is absent. The caller owns the record's struct,
// but must not modify the bytes that its fields refer to.
func getRecord[T any, P recordPointer[T]](state *writeBuffer, key []byte) P {
	value, found := state.Get(key)
	if !found {
		return nil
	}
	return decodeRecord[T, P](value)
}

func scanPrefix(state kv.Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return state.Scan(prefix, kv.PrefixEnd(prefix))
}

// decodeRecords yields records that stay valid after the iteration. The keys do not.
func decodeRecords[T any, P recordPointer[T]](pairs iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, P] {
	return func(yield func([]byte, P) bool) {
		for key, value := range pairs {
			if !yield(key, decodeRecord[T, P](bytes.Clone(value))) {
				return
			}
		}
	}
}
