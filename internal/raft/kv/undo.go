package kv

import (
	"bytes"
	"slices"
)

// UndoBatch passes writes on to a batch, and can reverse them.
type UndoBatch struct {
	ReadWriter
	previousPairs []previousPair
}

type previousPair struct {
	key, value []byte
	isPresent  bool
}

func (b *UndoBatch) savePair(key []byte) {
	value, isPresent := b.Get(key)
	b.previousPairs = append(b.previousPairs, previousPair{bytes.Clone(key), value, isPresent})
}

// Set implements Writer.
func (b *UndoBatch) Set(key, value []byte) {
	b.savePair(key)
	b.ReadWriter.Set(key, value)
}

// Merge implements Writer.
func (b *UndoBatch) Merge(key, operand []byte) {
	b.savePair(key)
	b.ReadWriter.Merge(key, operand)
}

// Delete implements Writer.
func (b *UndoBatch) Delete(key []byte) {
	b.savePair(key)
	b.ReadWriter.Delete(key)
}

// DeleteRange implements Writer.
func (b *UndoBatch) DeleteRange(lower, upper []byte) {
	for key := range b.Scan(lower, upper) {
		b.Delete(key)
	}
}

// UndoWrites gives each key that b has written its previous value.
func (b *UndoBatch) UndoWrites() {
	for _, pair := range slices.Backward(b.previousPairs) {
		if pair.isPresent {
			b.ReadWriter.Set(pair.key, pair.value)
		} else {
			b.ReadWriter.Delete(pair.key)
		}
	}
	b.previousPairs = nil
}
