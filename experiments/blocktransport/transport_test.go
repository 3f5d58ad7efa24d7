// Package blocktransport compares gRPC streams with framed TCP on the block write messages.
package blocktransport

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/tessera-drive/tessera/internal/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/segment"
)

const pipelineDepth = 32

// pooledCodec gives gRPC the same pooled, aliasing vtprotobuf coding that internal/rpc has.
type pooledCodec struct{}

func (pooledCodec) Name() string { return "proto" }

func (pooledCodec) Marshal(value any) (mem.BufferSlice, error) {
	message := value.(rpc.Marshaler)
	if size := message.SizeVT(); mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	buffer := mem.DefaultBufferPool().Get(message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, mem.DefaultBufferPool())}, err
}

func (pooledCodec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return decodeAndChecksum(buffer.ReadOnlyData(), value.(rpc.Unmarshaler))
}

func decodeAndChecksum(body []byte, message rpc.Unmarshaler) error {
	err := message.UnmarshalVTUnsafe(body)
	if request, isRequest := message.(*chainpb.WriteRequest); isRequest {
		request.Checksum = segment.ComputeChecksum(request.Data)
	}
	return err
}

// connector serves listener and returns a function that sends one request. Each reply takes a token from window.
type connector func(b *testing.B, listener net.Listener, serverTLS, clientTLS *tls.Config, window chan struct{}) func(*chainpb.WriteRequest)

func connectFramed(b *testing.B, listener net.Listener, serverTLS, clientTLS *tls.Config, window chan struct{}) func(*chainpb.WriteRequest) {
	server := rpc.NewServer(rpc.ServerOptions{TLS: serverTLS})
	server.Handle(1, func(request *rpc.Request) {
		request.Reply(&chainpb.WriteResponse{GcEpoch: 1}, decodeAndChecksum(request.Body, &chainpb.WriteRequest{}))
		request.Release()
	})
	go server.Serve(b.Context(), listener)
	pool := rpc.NewPool(rpc.PoolOptions{TLS: clientTLS})
	b.Cleanup(pool.Close)
	address := listener.Addr().String()
	return func(request *chainpb.WriteRequest) {
		pool.Start(address, 1, request, func(_ []byte, err error) {
			assert.NoError(b, err)
			<-window
		})
	}
}

func connectGRPC(b *testing.B, listener net.Listener, serverTLS, clientTLS *tls.Config, window chan struct{}) func(*chainpb.WriteRequest) {
	serverCredentials, clientCredentials := insecure.NewCredentials(), insecure.NewCredentials()
	if serverTLS != nil {
		serverCredentials, clientCredentials = credentials.NewTLS(serverTLS), credentials.NewTLS(clientTLS)
	}
	server := grpc.NewServer(grpc.Creds(serverCredentials), grpc.ForceServerCodecV2(pooledCodec{}), grpc.MaxRecvMsgSize(32<<20),
		grpc.InitialWindowSize(64<<20), grpc.InitialConnWindowSize(64<<20), grpc.ReadBufferSize(256<<10),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
			for err == nil {
				if err = stream.RecvMsg(&chainpb.WriteRequest{}); err == nil {
					err = stream.SendMsg(&chainpb.WriteResponse{GcEpoch: 1})
				}
			}
			return err
		}))
	go server.Serve(listener)
	b.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(clientCredentials), grpc.WithWriteBufferSize(256<<10))
	require.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	stream, err := connection.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/chain/Write", grpc.ForceCodecV2(pooledCodec{}))
	require.NoError(b, err)
	go func() {
		for stream.RecvMsg(&chainpb.WriteResponse{}) == nil {
			<-window
		}
	}()
	return func(request *chainpb.WriteRequest) { assert.NoError(b, stream.SendMsg(request)) }
}

func getCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
}

func runHop(b *testing.B, connect connector, size int, isEncrypted bool) {
	var serverTLS, clientTLS *tls.Config
	if isEncrypted {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		serverTLS = &tls.Config{Certificates: certificateSource.TLS.Certificates}
		clientTLS = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		clientTLS.ServerName = "127.0.0.1"
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	window := make(chan struct{}, min(pipelineDepth, 32<<20/size))
	send, request := connect(b, listener, serverTLS, clientTLS, window), &chainpb.WriteRequest{Hash: make([]byte, 32), Data: make([]byte, size)}
	cpuBefore := getCPUMicroseconds(b)
	for b.Loop() {
		window <- struct{}{}
		send(request)
	}
	for range cap(window) {
		window <- struct{}{}
	}
	b.SetBytes(int64(size))
	b.ReportMetric((getCPUMicroseconds(b)-cpuBefore)/float64(b.N), "cpu-us/op")
}

func BenchmarkHop(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 256<<20))
	for _, size := range []int{2 << 10, 64 << 10, 4 << 20} {
		for _, isEncrypted := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/tls=%t/framed", size, isEncrypted), func(b *testing.B) { runHop(b, connectFramed, size, isEncrypted) })
			b.Run(fmt.Sprintf("size=%d/tls=%t/grpc", size, isEncrypted), func(b *testing.B) { runHop(b, connectGRPC, size, isEncrypted) })
		}
	}
}
