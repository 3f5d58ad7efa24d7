package netio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (sender, receiver *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return NewConn(dialed), NewConn(accepted)
}

func TestCorkedAndPartialWritesArriveInOrderBeforeEOF(t *testing.T) {
	sender, receiver := connectPair(t)
	expected := make([]byte, 24<<20) // Larger than the socket buffers.
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		defer sender.Close()
		sender.Cork()
		for chunk := range slices.Chunk(expected[:1<<20], 10_000) {
			_, err := sender.Write(chunk)
			assert.NoError(t, err)
		}
		assert.NoError(t, sender.Uncork())
		byteCount, err := sender.Write(expected[1<<20:])
		assert.NoError(t, err)
		assert.Equal(t, 23<<20, byteCount)
	})
	actual, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDeadlineResetAndCloseAreReported(t *testing.T) {
	sender, receiver := connectPair(t)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, receiver.Close())
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = sender.Write(make([]byte, 24<<20))
	require.ErrorAs(t, err, new(*net.OpError))
}

type recordingConn struct {
	net.Conn
	writes [][]byte
	err    error
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(data))
	return len(data), c.err
}

func TestGatherRecordsWritesEverythingInFewCallsAndReportsTheLastError(t *testing.T) {
	expected := make([]byte, 4*bulkBufferSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	socket := &recordingConn{}
	conn := NewConn(socket)
	writeRecords := func(data []byte) error {
		return conn.GatherRecords(len(data), func() error {
			for record := range slices.Chunk(data, maxRecordSize) {
				if _, err := conn.Write(record); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writeRecords(expected))
	require.Len(t, socket.writes, 5)
	require.Equal(t, expected, slices.Concat(socket.writes...))
	socket.err = io.ErrClosedPipe
	require.ErrorIs(t, writeRecords(expected[:2*maxRecordSize]), io.ErrClosedPipe)
}
