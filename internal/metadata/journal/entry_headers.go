package journal

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessera-drive/tessera/api/wire"
)

// changesFieldNumber is that of wire.JournalEntry.Changes. The fields of a stored record are in the order of their numbers.
const changesFieldNumber = 5

type entryKey struct{ namespace, seq uint64 }

// getEntryHeader returns the journal entry at seq without its changes, or nil if there is none. The caller must not modify it.
// An entry has up to MaxEntryBytes and may delete any number of files, so a command or query reads each large one once.
func (v *view) getEntryHeader(seq uint64) *wire.JournalEntry {
	key := entryKey{v.namespace, seq}
	if cached := v.state.entryHeaders[key]; cached != nil {
		v.state.lookupCount++ // The count is part of the format.
		return cached
	}
	value, found := v.state.Get(newKey(prefixEntry, v.namespace, seq))
	if !found {
		return nil
	}
	header := decodeRecord[wire.JournalEntry](bytes.Clone(trimChanges(value)))
	if len(value) >= bytesPerLookup {
		if v.state.entryHeaders == nil {
			v.state.entryHeaders = map[entryKey]*wire.JournalEntry{}
		}
		v.state.entryHeaders[key] = header
	}
	return header
}

// trimChanges returns the prefix of an encoded entry before its first change, or all of it if that prefix is malformed.
func trimChanges(value []byte) []byte {
	for offset := 0; offset < len(value); {
		number, _, length := protowire.ConsumeField(value[offset:])
		if length < 0 {
			break
		}
		if number == changesFieldNumber {
			return value[:offset]
		}
		offset += length
	}
	return value
}
