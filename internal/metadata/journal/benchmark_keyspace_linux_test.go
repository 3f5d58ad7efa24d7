package journal_test

import (
	"iter"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// keyspacePrefix stands for the one that package state adds. Memtables group keys by it and the next byte.
const keyspacePrefix = "\x00\x00\x00\x01"

// keyspaceState prefixes every key. The benchmarks delete no ranges, and their scans have both bounds.
type keyspaceState struct {
	kv.Reader
	kv.Writer
	keyBuffer []byte
}

func (s *keyspaceState) encodeKey(key []byte) []byte {
	s.keyBuffer = append(append(s.keyBuffer[:0], keyspacePrefix...), key...)
	return s.keyBuffer
}

func (s *keyspaceState) Get(key []byte) ([]byte, bool) { return s.Reader.Get(s.encodeKey(key)) }
func (s *keyspaceState) Set(key, value []byte)         { s.Writer.Set(s.encodeKey(key), value) }
func (s *keyspaceState) Merge(key, operand []byte)     { s.Writer.Merge(s.encodeKey(key), operand) }
func (s *keyspaceState) Delete(key []byte)             { s.Writer.Delete(s.encodeKey(key)) }

func (s *keyspaceState) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return scanKeyspace(s.Reader.Scan, lower, upper)
}

func (s *keyspaceState) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return scanKeyspace(s.Reader.ScanReverse, lower, upper)
}

func scanKeyspace(scanPairs func(lower, upper []byte) iter.Seq2[[]byte, []byte], lower, upper []byte) iter.Seq2[[]byte, []byte] {
	pairs := scanPairs(append([]byte(keyspacePrefix), lower...), append([]byte(keyspacePrefix), upper...))
	return func(yield func(key, value []byte) bool) {
		pairs(func(key, value []byte) bool { return yield(key[len(keyspacePrefix):], value) })
	}
}
