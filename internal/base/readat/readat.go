// Package readat is io.ReadFull for an io.ReaderAt.
package readat

import (
	"fmt"
	"io"
)

// ReadFull fills buffer from offset. Unlike ReadAt, it never returns io.EOF with a full buffer.
func ReadFull(source io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := source.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}
