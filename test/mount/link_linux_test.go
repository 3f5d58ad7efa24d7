package mount

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// link is a TCP proxy that adds a delay and can be disconnected. It does not limit the rate.
type link struct {
	listener  net.Listener
	roundTrip time.Duration

	mutex sync.Mutex
	// ctx ends when the link is disconnected.
	ctx    context.Context
	cancel context.CancelFunc
}

// startLink returns a link to the first gateway.
func startLink(t *testing.T, cluster *testcluster.Cluster, roundTrip time.Duration) *link {
	return startProxy(t, strings.TrimPrefix(cluster.Gateways[0], "https://"), roundTrip)
}

func startProxy(t *testing.T, address string, roundTrip time.Duration) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := &link{listener: listener, roundTrip: roundTrip, cancel: func() {}}
	l.setConnected(true)
	t.Cleanup(func() {
		l.setConnected(false)
		listener.Close()
	})
	go func() {
		for device, err := listener.Accept(); err == nil; device, err = listener.Accept() {
			go l.forwardConnection(device, address)
		}
	}()
	return l
}

func (l *link) getEnvironment() []string {
	return []string{"TESSERA_URL=https://" + l.listener.Addr().String()}
}

func (l *link) setConnected(isConnected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cancel(); isConnected {
		l.ctx, l.cancel = context.WithCancel(context.Background())
	}
}

func (l *link) forwardConnection(device net.Conn, address string) {
	defer device.Close()
	l.mutex.Lock()
	ctx, cancel := context.WithCancel(l.ctx)
	l.mutex.Unlock()
	defer cancel()
	gateway, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer gateway.Close()
	go l.copyDelayed(gateway, device, cancel)
	go l.copyDelayed(device, gateway, cancel)
	<-ctx.Done()
}

func (l *link) copyDelayed(destination, source net.Conn, onEnd func()) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for {
			buffer := bufferpool.Get(256 << 10)
			count, err := source.Read(buffer)
			if segments <- (segment{buffer[:count], time.Now().Add(l.roundTrip / 2)}); err != nil {
				return
			}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.dueTime))
		if _, err := destination.Write(next.data); err != nil {
			onEnd()
		}
		bufferpool.Put(next.data)
	}
	onEnd()
}
