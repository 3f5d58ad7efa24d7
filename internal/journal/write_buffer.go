package journal

import "github.com/tessera-drive/tessera/internal/multiraft/kv"

// maxReusedWriteCount bounds the map that a writeBuffer keeps, because the cost of clearing it follows its capacity.
const maxReusedWriteCount = 64

type bufferedWrite struct {
	key, value []byte
	isPresent  bool
}

// writeBuffer holds the writes of one command until it is accepted. Get observes
// them; scans do not. It retains the keys and values passed to it.
type writeBuffer struct {
	kv.Reader
	writes     []bufferedWrite
	indexByKey map[string]int
}

// Get implements kv.Reader, except that the value is shared.
func (b *writeBuffer) Get(key []byte) ([]byte, bool) {
	if index, found := b.indexByKey[string(key)]; found {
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
	if index, found := b.indexByKey[string(write.key)]; found {
		b.writes[index] = write
		return
	}
	if b.indexByKey == nil {
		b.indexByKey = map[string]int{}
	}
	b.indexByKey[string(write.key)] = len(b.writes)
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
	if len(b.writes) > maxReusedWriteCount {
		b.writes, b.indexByKey = nil, nil
	}
	b.writes = b.writes[:0]
	clear(b.indexByKey)
}
