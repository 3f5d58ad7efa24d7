//go:build !linux

package localfs

import (
	"io"
	"os"
)

// NewWritebackWriter returns file. Only Linux can start writeback without waiting for it.
func NewWritebackWriter(file *os.File) io.Writer { return file }
