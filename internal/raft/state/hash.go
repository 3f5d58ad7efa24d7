package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// throttleBytes is the amount of keys and values between two calls of a throttle function.
const throttleBytes = 256 << 10

// FindKeyRange returns the range from lower that holds maxBytes of keys and values, and at least one key.
// It calls throttle after each throttleBytes and stops at its first error.
func FindKeyRange(reader kv.Reader, lower []byte, maxBytes int, throttle func() error) (*replicapb.KeyRange, error) {
	keys := &replicapb.KeyRange{Lower: lower}
	var size, throttledSize int
	for key, value := range reader.Scan(lower, nil) {
		if size >= maxBytes {
			keys.Upper = bytes.Clone(key)
			break
		}
		if size += len(key) + len(value); size-throttledSize >= throttleBytes {
			throttledSize = size
			if err := throttle(); err != nil {
				return nil, err
			}
		}
	}
	return keys, reader.Err()
}

// ComputeHash returns the SHA-256 of the keys and values in keys, or of all if keys is nil.
// It calls throttle as FindKeyRange does.
func ComputeHash(reader kv.Reader, keys *replicapb.KeyRange, throttle func() error) ([]byte, error) {
	var upper, buffer []byte
	if len(keys.GetUpper()) > 0 {
		upper = keys.Upper
	}
	hash := sha256.New()
	for key, value := range reader.Scan(keys.GetLower(), upper) {
		if buffer = appendPair(buffer, key, value); len(buffer) >= throttleBytes {
			hash.Write(buffer)
			buffer = buffer[:0]
			if err := throttle(); err != nil {
				return nil, err
			}
		}
	}
	hash.Write(buffer)
	return hash.Sum(nil), reader.Err()
}

func appendPair(buffer, key, value []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}
