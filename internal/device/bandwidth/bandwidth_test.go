package bandwidth

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type instantConn struct{ net.Conn }

func (instantConn) Read(buffer []byte) (int, error) { return len(buffer), nil }
func (instantConn) Write(data []byte) (int, error)  { return len(data), nil }

func TestConnectionsShareTheLimits(t *testing.T) {
	for _, rates := range [][2]int64{{1e6, 0}, {0, 1e6}} {
		synctest.Test(t, func(t *testing.T) {
			dial := LimitDialer(func(context.Context, string, string) (net.Conn, error) { return instantConn{}, nil }, rates[0], rates[1])
			startTime := time.Now()
			var transfers sync.WaitGroup
			for range 4 {
				connection, err := dial(t.Context(), "", "")
				require.NoError(t, err)
				transfers.Go(func() {
					writtenCount, _ := connection.Write(make([]byte, 1e6))
					readCount, _ := io.ReadFull(connection, make([]byte, 1e6))
					assert.Equal(t, 2_000_000, writtenCount+readCount)
				})
			}
			transfers.Wait()
			assert.InDelta(t, 4, time.Since(startTime).Seconds(), 0.1, "simulated seconds")
		})
	}
}
