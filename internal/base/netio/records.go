package netio

import (
	"io"
	"slices"
)

const (
	// SmallRecordSize fits a 4 KiB receive buffer. A longer write needs Cork.
	SmallRecordSize  = 3500
	smallMessageSize = 2 << 20
)

// LimitRecordSize returns the writer for a message of messageSize bytes on a TLS
// stream. crypto/tls keeps a receive buffer of about twice the largest record for
// the life of a connection, so only bulk transfers use full records.
func LimitRecordSize(stream io.Writer, messageSize int64) io.Writer {
	if messageSize <= SmallRecordSize || messageSize > smallMessageSize {
		return stream
	}
	return smallRecordWriter{stream}
}

type smallRecordWriter struct{ stream io.Writer }

func (w smallRecordWriter) Write(data []byte) (total int, err error) {
	for record := range slices.Chunk(data, SmallRecordSize) {
		count, err := w.stream.Write(record)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
