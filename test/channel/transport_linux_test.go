package channel

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

// startTrivialGateway serves channels and HTTP/2 with one handler, which reads the body and answers with an empty commit result.
func startTrivialGateway(b *testing.B) (gatewayURL string, tlsConfig *tls.Config) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	var channels *channel.Server
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == devicewire.Path {
			_ = channels.Accept(writer, request, "user")
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(writer, `{"seq":1}`)
	})
	channels = channel.NewServer(handler, channel.Config{IsInStorm: func() bool { return false }})
	go func() { _ = channels.Run(b.Context()) }()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server := &http.Server{Handler: handler}
	go func() { _ = httpstream.NewListener(inner, certificateSource.TLS, 1<<20).RunServer(server) }()
	b.Cleanup(func() { server.Close() })
	return "https://" + inner.Addr().String(), &tls.Config{RootCAs: certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
}

func measureLiveMemory() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTransport sends commits of 4 KiB over 2,000 connections in turn. Its figures cover both ends.
func BenchmarkTransport(b *testing.B) {
	const connectionCount = 2000
	commit := client.Commit{Blocks: []block.Block{block.New(make([]byte, 4<<10))}}
	for name, connect := range map[string]func(*testing.B, string, *tls.Config) func() error{
		"channel": func(b *testing.B, gatewayURL string, tlsConfig *tls.Config) func() error {
			sdk, err := client.New(client.Config{Gateways: []string{gatewayURL}, Token: "token", TLS: tlsConfig})
			require.NoError(b, err)
			b.Cleanup(sdk.Close)
			return func() error {
				_, err := sdk.Commit(b.Context(), 1, commit)
				return err
			}
		},
		"http2": func(b *testing.B, gatewayURL string, tlsConfig *tls.Config) func() error {
			transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true}
			b.Cleanup(transport.CloseIdleConnections)
			return func() error {
				response, err := (&http.Client{Transport: transport}).Post(gatewayURL, "", bytes.NewReader(commit.Blocks[0].Data))
				if err != nil {
					return err
				}
				defer response.Body.Close()
				require.Equal(b, 2, response.ProtoMajor)
				_, err = io.Copy(io.Discard, response.Body)
				return err
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			gatewayURL, tlsConfig := startTrivialGateway(b)
			senders, initialMemory, initialGoroutines := make([]func() error, connectionCount), measureLiveMemory(), runtime.NumGoroutine()
			for index := range senders {
				senders[index] = connect(b, gatewayURL, tlsConfig)
				require.NoError(b, senders[index]())
			}
			memory, goroutineCount, startCPUTime := measureLiveMemory()-initialMemory, runtime.NumGoroutine()-initialGoroutines, measureCPUTime()
			for index := 0; b.Loop(); index++ {
				require.NoError(b, senders[index%connectionCount]())
			}
			b.ReportMetric(float64((measureCPUTime()-startCPUTime).Microseconds())/float64(b.N), "CPU-µs/op")
			b.ReportMetric(float64(memory>>10)/connectionCount, "KiB/connection")
			b.ReportMetric(float64(goroutineCount)/connectionCount, "goroutines/connection")
		})
	}
}

// BenchmarkReconnection resumes the TLS sessions of 4,000 devices and sends one request for each. Its figure covers both ends.
func BenchmarkReconnection(b *testing.B) {
	const deviceCount = 4000
	for _, concurrency := range []int{8, 256, deviceCount} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			gatewayURL, tlsConfig := startTrivialGateway(b)
			devices := make([]*client.Client, deviceCount)
			for index := range devices {
				var err error
				devices[index], err = client.New(client.Config{Gateways: []string{gatewayURL}, Token: "token", TLS: tlsConfig})
				require.NoError(b, err)
			}
			connectAll := func() {
				var group errgroup.Group
				group.SetLimit(concurrency)
				for _, device := range devices {
					group.Go(func() error {
						_, err := device.Apply(b.Context(), 1)
						return err
					})
				}
				require.NoError(b, group.Wait())
				for _, device := range devices {
					device.Close()
				}
			}
			connectAll()
			startCPUTime := measureCPUTime()
			for b.Loop() {
				connectAll()
			}
			b.ReportMetric(float64((measureCPUTime()-startCPUTime).Microseconds())/float64(b.N*deviceCount), "CPU-µs/device")
		})
	}
}
