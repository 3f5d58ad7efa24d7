package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// A record is a big-endian seq and its CRC-32.
const recordSize = 12

// ledger lists the commits that this user's imports have made in one history of one namespace. The server
// knows the device of a revision, but not whether sync or an import made it.
// A lost record only turns an update into a conflict copy, so the file is not fsynced.
type ledger struct {
	filePath  string // Empty if there is no ledger.
	revisions map[api.Seq]bool

	mutex sync.Mutex
	file  *os.File // Nil until the first commit.
}

// openLedger reads the earlier records only with isRead.
func openLedger(directory, historyID string, namespace api.NamespaceID, isRead bool) (*ledger, error) {
	if directory == "" {
		return &ledger{}, nil
	}
	hash := block.Sum([]byte(historyID))
	opened := &ledger{filePath: filepath.Join(directory, fmt.Sprintf("%s-%x.v1", namespace, hash[:12]))}
	if !isRead {
		return opened, nil
	}
	records, err := os.ReadFile(opened.filePath)
	if opened.revisions = parseRecords(records); errors.Is(err, fs.ErrNotExist) {
		return opened, nil
	}
	return opened, err
}

// parseRecords skips the bytes of torn records.
func parseRecords(records []byte) map[api.Seq]bool {
	revisions := map[api.Seq]bool{}
	for len(records) >= recordSize {
		if crc32.ChecksumIEEE(records[:8]) != binary.BigEndian.Uint32(records[8:]) {
			records = records[1:]
			continue
		}
		revisions[api.Seq(binary.BigEndian.Uint64(records))], records = true, records[recordSize:]
	}
	return revisions
}

func formatRecord(seq api.Seq) []byte {
	record := binary.BigEndian.AppendUint64(nil, uint64(seq))
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

func (l *ledger) hasRevision(seq api.Seq) bool { return l.revisions[seq] }

// addRevision does not stop an import from a computer whose home directory is full or read-only.
func (l *ledger) addRevision(seq api.Seq) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil && l.filePath != "" && os.MkdirAll(filepath.Dir(l.filePath), 0o700) == nil {
		l.file, _ = os.OpenFile(l.filePath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	if l.file != nil {
		_, _ = l.file.Write(formatRecord(seq))
	}
}

func (l *ledger) close() {
	if l.file != nil {
		_ = l.file.Close()
	}
}
