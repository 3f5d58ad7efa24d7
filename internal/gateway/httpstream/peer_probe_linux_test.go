package httpstream

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// forceProbe is ConfirmPeer without the evidence of earlier requests.
func forceProbe(request *http.Request) bool {
	probe := &getConnection(request).probe
	probe.timeMutex.Lock()
	probe.confirmationTime, probe.previousRequestTime = time.Time{}, time.Time{}
	probe.timeMutex.Unlock()
	return ConfirmPeer(request.Context(), request)
}

func TestProbesLeaveResponsesIntact(t *testing.T) {
	for _, protocol := range []string{"plaintext", "HTTP/1.1", "HTTP/2.0"} {
		t.Run(protocol, func(t *testing.T) {
			padding := strings.Repeat("x", 100_000)
			server := startTestServer(t, protocol != "plaintext", 100, func(writer http.ResponseWriter, request *http.Request) {
				fmt.Fprint(writer, forceProbe(request), padding)
			})
			transport, scheme := server.transport.Clone(), "https://"
			transport.ForceAttemptHTTP2 = protocol == "HTTP/2.0"
			defer transport.CloseIdleConnections()
			if protocol == "plaintext" {
				scheme, protocol = "http://", "HTTP/1.1"
			}
			var clients sync.WaitGroup
			for range 8 {
				clients.Go(func() {
					for range 4 {
						response, err := (&http.Client{Transport: transport}).Get(scheme + server.Addr().String())
						if !assert.NoError(t, err) {
							return
						}
						body, err := io.ReadAll(response.Body)
						assert.NoError(t, err)
						assert.NoError(t, response.Body.Close())
						assert.Equal(t, protocol, response.Proto)
						assert.True(t, string(body) == "true"+padding, "body starts with %.10q", body)
					}
				})
			}
			clients.Wait()
		})
	}
}

// dropFinalSegments discards each segment with FIN, as a failed link does.
var dropFinalSegments = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13}, // The flags of the TCP header.
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 1, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
}

func TestProbeDetectsACloseWhoseFINIsLost(t *testing.T) {
	isFiltered, isClosed, results := make(chan struct{}), make(chan struct{}), make(chan bool, 2)
	server := startTestServer(t, false, 1, func(_ http.ResponseWriter, request *http.Request) {
		assert.NoError(t, getConnection(request).raw.Control(func(descriptor uintptr) {
			program := unix.SockFprog{Len: uint16(len(dropFinalSegments)), Filter: &dropFinalSegments[0]}
			assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
		}))
		close(isFiltered)
		<-isClosed
		results <- IsClosedByPeer(request)
		results <- ConfirmPeer(request.Context(), request)
	})
	client := server.openConnection(t)
	client.sendText(t, testRequest)
	<-isFiltered
	require.NoError(t, client.Close())
	close(isClosed)
	require.False(t, <-results, "the close is visible without a probe")
	require.False(t, <-results, "the peer is confirmed")
}
