package journal

import (
	"bytes"

	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

// maxUnindexedWrites is the number of writes up to which a linear search is faster than a map.
const maxUnindexedWrites = 32

type bufferedWrite struct {
	key, value []byte
	isPresent  bool
}

// writeBuffer holds the writes of one command until it is accepted. Get observes
// them; scans do not. It retains the keys and values passed to it.
type writeBuffer struct {
	kv.Reader
	writes []bufferedWrite
	// indexByKey covers the writes after the first maxUnindexedWrites.
	indexByKey map[string]int
}

func (b *writeBuffer) findWrite(key []byte) (int, bool) {
	for index := range min(len(b.writes), maxUnindexedWrites) {
		if bytes.Equal(b.writes[index].key, key) {
			return index, true
		}
	}
	index, found := b.indexByKey[string(key)]
	return index, found
}

// Get implements kv.Reader, except that the value is shared.
func (b *writeBuffer) Get(key []byte) ([]byte, bool) {
	if index, found := b.findWrite(key); found {
		return b.writes[index].value, b.writes[index].isPresent
	}
	return b.Reader.Get(key)
}

func (b *writeBuffer) setValue(key, value []byte) {
	b.addWrite(bufferedWrite{key: key, value: value, isPresent: true})
}

func (b *writeBuffer) setRecord(key []byte, record marshaler) { b.setValue(key, encodeRecord(record)) }

func (b *writeBuffer) deleteKey(key []byte) { b.addWrite(bufferedWrite{key: key}) }

func (b *writeBuffer) addWrite(write bufferedWrite) {
	if index, found := b.findWrite(write.key); found {
		b.writes[index] = write
		return
	}
	if len(b.writes) == maxUnindexedWrites {
		b.indexByKey = map[string]int{}
	}
	if b.indexByKey != nil {
		b.indexByKey[string(write.key)] = len(b.writes)
	}
	b.writes = append(b.writes, write)
}

func (b *writeBuffer) flushWrites(destination kv.Writer) {
	for _, write := range b.writes {
		if write.isPresent {
			destination.Set(write.key, write.value)
		} else {
			destination.Delete(write.key)
		}
	}
	b.discardWrites()
}

func (b *writeBuffer) discardWrites() {
	clear(b.writes)
	b.writes, b.indexByKey = b.writes[:0], nil
}
