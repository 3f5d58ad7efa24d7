// Package archive encodes a tree as a ZIP64 stream of stored entries, whose length is known before its first byte.
package archive

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Values of the ZIP format. zip.Writer.CreateRaw, unlike CreateHeader, leaves them to its caller.
const (
	flagDataDescriptor  = 0x8
	flagUTF8            = 0x800
	zipVersion20        = 20
	zipVersion45        = 45
	extendedTimestampID = 0x5455
)

// The range of an MS-DOS timestamp, within that of the extended one.
var (
	minDOSTime = time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	maxDOSTime = time.Unix(math.MaxUint32, 0)
)

// Entry is a file, directory or symlink.
type Entry struct {
	// Name is the path in the archive, without a trailing slash.
	Name                         string
	Kind                         api.Kind
	FileID, ParentID, ConflictOf api.FileID
	Revision                     api.Seq
	// Size is 0 unless the entry is a file. Blocks is api.FileState.Blocks.
	Size   int64
	Blocks block.List
	api.Attributes
}

func (e *Entry) newHeader() *zip.FileHeader {
	size := uint64(e.Size) + uint64(len(e.Target))
	header := &zip.FileHeader{
		Name: e.Name, Method: zip.Store, Flags: flagUTF8 | flagDataDescriptor, CreatorVersion: zipVersion45, ReaderVersion: zipVersion20,
		CompressedSize64: size, UncompressedSize64: size,
	}
	if size >= math.MaxUint32 {
		header.ReaderVersion = zipVersion45
	}
	switch {
	case e.Kind == api.KindDirectory:
		header.Name, header.Flags = e.Name+"/", flagUTF8
		header.SetMode(fs.ModeDir | 0o755)
	case e.Kind == api.KindSymlink:
		header.SetMode(fs.ModeSymlink | 0o777)
	case e.IsExecutable:
		header.SetMode(0o755)
	default:
		header.SetMode(0o644)
	}
	seconds := min(max(e.ModifiedTime.Unix(), 0), maxDOSTime.Unix())
	header.SetModTime(time.Unix(max(seconds, minDOSTime.Unix()), 0)) //nolint:staticcheck // CreateRaw ignores Modified.
	// The field has 5 bytes: the flag of an mtime, and its value.
	header.Extra = append(binary.LittleEndian.AppendUint16(make([]byte, 0, 9), extendedTimestampID), 5, 0, 1)
	header.Extra = binary.LittleEndian.AppendUint32(header.Extra, uint32(seconds))
	return header
}

// Writer takes the concatenated contents of the files among its entries, and writes their archive.
// Only a successful Close writes the central directory, without which the output is no archive.
type Writer struct {
	output  *zip.Writer
	entries []Entry
	// onEntry is called with the index of each entry before any of its bytes is written. Its error ends the archive.
	onEntry        func(index int) error
	skipsChecksums bool

	nextIndex      int
	header         *zip.FileHeader
	content        io.Writer
	remainingBytes int64
}

// NewWriter returns a Writer that calls onEntry with the index of each entry that it begins.
func NewWriter(output io.Writer, entries []Entry, onEntry func(index int) error) *Writer {
	return &Writer{output: zip.NewWriter(output), entries: entries, onEntry: onEntry}
}

// Write takes the next bytes of one file.
func (w *Writer) Write(data []byte) (int, error) {
	if err := w.advanceToContent(); err != nil {
		return 0, err
	}
	if len(data) == 0 || int64(len(data)) > w.remainingBytes {
		return 0, fmt.Errorf("write has %d bytes, expected 1 to %d for entry %d", len(data), w.remainingBytes, w.nextIndex-1)
	}
	w.remainingBytes -= int64(len(data))
	return w.writeContent(data)
}

func (w *Writer) writeContent(data []byte) (int, error) {
	if !w.skipsChecksums {
		// zip.Writer keeps the header, and reads CRC32 for the data descriptor that follows the content.
		w.header.CRC32 = crc32.Update(w.header.CRC32, crc32.IEEETable, data)
	}
	return w.content.Write(data)
}

// advanceToContent writes entries up to the next one that lacks content, or to the end.
func (w *Writer) advanceToContent() (err error) {
	for ; err == nil && w.remainingBytes == 0 && w.nextIndex < len(w.entries); w.nextIndex++ {
		if err := w.onEntry(w.nextIndex); err != nil {
			return err
		}
		entry := &w.entries[w.nextIndex]
		w.header, w.remainingBytes = entry.newHeader(), entry.Size
		if w.content, err = w.output.CreateRaw(w.header); err == nil {
			_, err = w.writeContent([]byte(entry.Target))
		}
	}
	return err
}

// Close completes the archive. It fails if a file lacks bytes.
func (w *Writer) Close() error {
	if err := w.advanceToContent(); err != nil {
		return err
	}
	if w.remainingBytes > 0 {
		return fmt.Errorf("entry %d lacks %d bytes", w.nextIndex-1, w.remainingBytes)
	}
	return w.output.Close()
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// placeholder stands for content in MeasureSize. Few of its pages are ever read, so it occupies little memory.
var placeholder [16 << 20]byte

// MeasureSize returns the length of the archive of entries. It encodes one with placeholder content, which is not copied.
func MeasureSize(entries []Entry) (int64, error) {
	var counter byteCounter
	writer := NewWriter(&counter, entries, func(int) error { return nil })
	writer.skipsChecksums = true
	for index := range entries {
		for remaining := entries[index].Size; remaining > 0; remaining -= int64(len(placeholder)) {
			if _, err := writer.Write(placeholder[:min(remaining, int64(len(placeholder)))]); err != nil {
				return 0, err
			}
		}
	}
	err := writer.Close()
	return int64(counter), err
}
