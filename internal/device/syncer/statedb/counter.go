package statedb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage in its last log for the end of that log, and so drops fsynced batches without an error.
// Each durable save is therefore counted twice: in its batch, and afterwards in a file of its own.
const counterName = "save-count"

func encodeSaveCount(count uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, count)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// decodeSaveCount returns 0 if encoded is absent or torn.
func decodeSaveCount(encoded []byte) uint64 {
	if len(encoded) < 8 || !bytes.Equal(encoded, encodeSaveCount(binary.BigEndian.Uint64(encoded))) {
		return 0
	}
	return binary.BigEndian.Uint64(encoded)
}

// checkSaveCount returns ErrCorrupt if the store has lost a durable save.
func (d *Database) checkSaveCount() error {
	stored, err := d.readValue([]byte{saveCountPrefix})
	if err != nil {
		return err
	}
	var counted []byte
	if file, err := d.filesystem.Open(d.counterPath); err == nil {
		counted, _ = io.ReadAll(file) // An unreadable counter shows nothing.
		file.Close()
	}
	if d.saveCount = decodeSaveCount(stored); d.saveCount < decodeSaveCount(counted) {
		return fmt.Errorf("%w: it has %d of %d durable saves", ErrCorrupt, d.saveCount, decodeSaveCount(counted))
	}
	return nil
}

// writeSaveCount needs no fsync and may fail: a count that lags only detects less.
func (d *Database) writeSaveCount() {
	if file, err := d.filesystem.OpenReadWrite(d.counterPath, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.WriteAt(encodeSaveCount(d.saveCount), 0)
		file.Close()
	}
}
