package segment

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/tessera-drive/tessera/block"
)

const (
	headerScanWindow = 4 << 10
	dataScanWindow   = 1 << 20
)

// scanner finds the record headers of a segment file, skipping bytes that are not one.
type scanner struct {
	file       io.ReaderAt
	windowSize int

	window       []byte
	windowOffset int64
}

// peek returns at least size bytes from offset, or fewer at the end of the file.
func (s *scanner) peek(offset int64, size int) ([]byte, error) {
	if offset < s.windowOffset || offset+int64(size) > s.windowOffset+int64(len(s.window)) {
		size = max(size, s.windowSize)
		s.window = slices.Grow(s.window[:0], size)[:size]
		byteCount, err := s.file.ReadAt(s.window, offset)
		s.window, s.windowOffset = s.window[:byteCount], offset
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return s.window[offset-s.windowOffset:], nil
}

// findHeader returns the first valid header at or after offset, and its offset, or io.EOF.
func (s *scanner) findHeader(offset int64) (recordHeader, int64, error) {
	for {
		buffer, err := s.peek(offset, headerSize)
		if err != nil {
			return recordHeader{}, 0, err
		}
		if len(buffer) < headerSize {
			return recordHeader{}, 0, io.EOF
		}
		if header, isValid := decodeHeader(buffer, uint32(offset)); isValid {
			return header, offset, nil
		}
		if index := bytes.Index(buffer[1:], []byte(recordMagic)); index >= 0 {
			offset += int64(index + 1)
		} else {
			offset += int64(len(buffer) - len(recordMagic) + 1)
		}
	}
}

// scanRecords returns the summary entries of the records of file whose data is intact, or ErrUnknownFormat.
func scanRecords(file io.ReaderAt, fileSize int64) (summary, error) {
	reader := scanner{file: file, windowSize: int(min(fileSize, dataScanWindow))}
	firstHeader, err := reader.peek(0, headerSize)
	if err := errors.Join(err, checkFormatVersion(firstHeader)); err != nil {
		return nil, err
	}
	var entries summary
	hasSkippedBytes := false
	for nextOffset := int64(0); ; {
		header, offset, err := reader.findHeader(nextOffset)
		if errors.Is(err, io.EOF) {
			return entries, nil
		}
		if err != nil {
			return nil, err
		}
		body, err := reader.peek(offset+headerSize, header.getBodySize())
		if err != nil {
			return nil, err
		}
		// After a skip the scan may be inside a user's data, which can imitate a header with any hash.
		hasSkippedBytes = hasSkippedBytes || offset != nextOffset
		decoded, isIntact := header.decodeBody(body)
		if isIntact = isIntact && (!hasSkippedBytes || block.Sum(decoded.Data) == header.Hash); isIntact {
			entries = entries.add(header.locate(location{offset: uint32(offset)}))
		}
		nextOffset = offset + headerSize
		if isIntact || !hasSkippedBytes {
			nextOffset += int64(header.getBodySize())
		}
	}
}

// ScanFile calls visit for each complete record of a segment file that starts at or after offset,
// without verifying its data. The file may be growing: a later call continues from nextOffset.
func ScanFile(file io.ReaderAt, offset int64, visit func(hash block.Hash, dataOffset int64, size int)) (nextOffset int64, err error) {
	reader := scanner{file: file, windowSize: headerScanWindow}
	for {
		header, headerOffset, err := reader.findHeader(offset)
		if errors.Is(err, io.EOF) {
			return offset, nil
		}
		if err != nil {
			return offset, err
		}
		endOffset := headerOffset + headerSize + int64(header.getBodySize())
		if lastByte, err := reader.peek(endOffset-1, 1); len(lastByte) == 0 {
			return offset, err
		}
		visit(header.Hash, headerOffset+headerSize, int(header.Size))
		offset = endOffset
	}
}

// HasRecord reports whether a record that ScanFile found is still there. A hole may have replaced it.
func HasRecord(file io.ReaderAt, dataOffset int64) bool {
	buffer := make([]byte, headerSize)
	_, err := file.ReadAt(buffer, dataOffset-headerSize)
	_, isValid := decodeHeader(buffer, uint32(dataOffset-headerSize))
	return err == nil && isValid
}
