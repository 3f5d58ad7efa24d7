package journal

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// Until its cut, a split logs the keys that commands change in its range. Changes are numbered from 0.
// A record holds consecutive ones:
//
//	number of the first change (varint) | key length (varint) | key | key length | key ...

// maxChangeRecordBytes bounds a record, except for its last key.
const maxChangeRecordBytes = 32 << 10

// logChangedKeys logs the buffered writes of a command for namespace.
func (m *Machine) logChangedKeys(namespace uint64) {
	split := findUncutSplit(m.shard.SplitStatus)
	if split == nil {
		return
	}
	var record []byte
	storeRecord := func() {
		m.checked.Set(newKey(prefixChangeLog, split.ChangeCount), record)
		record = record[:0]
	}
	for _, write := range m.buffer.writes {
		isCopied := keyScopes[write.key[0]] == scopeShared || isKeyInRange(write.key, split.Child)
		if !isCopied || write.key[0] == prefixIdempotency && !split.Child.ContainsID(namespace) {
			continue
		}
		if len(record) == 0 {
			record = binary.AppendUvarint(record, split.ChangeCount)
		}
		record = protowire.AppendBytes(record, write.key)
		if split.ChangeCount++; len(record) >= maxChangeRecordBytes {
			storeRecord()
		}
	}
	if len(record) > 0 {
		storeRecord()
	}
}

// scanChangeLog yields the number and the key of each change from firstNumber on. A key is valid for one iteration.
func scanChangeLog(state kv.Reader, firstNumber uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, record := range state.Scan(newKey(prefixChangeLog, firstNumber+1), []byte{prefixChangeLog + 1}) {
			number, length := binary.Uvarint(record)
			for record = record[length:]; len(record) > 0; number++ {
				var key []byte
				key, length = protowire.ConsumeBytes(record)
				if record = record[length:]; number >= firstNumber && !yield(number, key) {
					return
				}
			}
		}
	}
}

func (m *Machine) deleteChangeLog() {
	deleteKeyRange(&m.checked, []byte{prefixChangeLog}, []byte{prefixChangeLog + 1})
}
