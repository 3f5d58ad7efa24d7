package pebbleengine

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// counterMerger has the default merger's name, because Pebble refuses to open a
// database under another. Format version 1 has that name and no merge operands.
var counterMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		return &counterSum{bytes.Clone(operand)}, nil
	},
}

// counterSum implements pebble.ValueMerger.
type counterSum struct{ value []byte }

func (s *counterSum) MergeNewer(operand []byte) error {
	s.value = kv.AddCounters(s.value, operand)
	return nil
}

func (s *counterSum) MergeOlder(operand []byte) error {
	s.value = kv.AddCounters(operand, s.value)
	return nil
}

func (s *counterSum) Finish(bool) ([]byte, io.Closer, error) { return s.value, nil, nil }
