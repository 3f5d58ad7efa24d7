package link

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	roundTrip      = 80 * time.Millisecond
	bytesPerSecond = 1_000_000
)

func connectPair(t *testing.T, shared *Link) (device, gateway net.Conn) {
	socket, gateway := net.Pipe()
	device, err := shared.WrapDialFunction(func(context.Context, string, string) (net.Conn, error) { return socket, nil })(t.Context(), "tcp", "")
	require.NoError(t, err)
	return device, gateway
}

func measureEcho(t *testing.T, device net.Conn) time.Duration {
	start := time.Now()
	_, err := device.Write([]byte{1})
	require.NoError(t, err)
	_, err = device.Read([]byte{0})
	require.NoError(t, err)
	return time.Since(start)
}

func TestHandshakeAndEchoTakeOneRoundTripEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, start := New(roundTrip, 0), time.Now()
		defer shared.Close()
		device, gateway := connectPair(t, shared)
		require.Equal(t, roundTrip, time.Since(start))
		go func() { _, _ = io.Copy(gateway, gateway) }()
		require.Equal(t, roundTrip, measureEcho(t, device))
	})
}

func TestConnectionsShareTheRateOfEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, expected := New(roundTrip, bytesPerSecond), make([]byte, bytesPerSecond)
		defer shared.Close()
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		type transfer struct {
			sender, receiver net.Conn
			expectedSeconds  float64
		}
		uploader, uploadGateway := connectPair(t, shared)
		transfers := []transfer{{uploader, uploadGateway, 1}}
		for range 3 {
			device, gateway := connectPair(t, shared)
			transfers = append(transfers, transfer{gateway, device, 3})
		}
		interactive, echoGateway := connectPair(t, shared)
		go func() { _, _ = io.Copy(echoGateway, echoGateway) }()

		var running sync.WaitGroup
		start := time.Now()
		for _, next := range transfers {
			running.Go(func() {
				_, err := next.sender.Write(expected)
				assert.NoError(t, err)
				assert.NoError(t, next.sender.Close())
			})
			running.Go(func() {
				actual, err := io.ReadAll(next.receiver)
				assert.NoError(t, err)
				assert.Equal(t, expected, actual)
				assert.InDelta(t, next.expectedSeconds+roundTrip.Seconds()/2, time.Since(start).Seconds(), 0.02)
			})
		}
		time.Sleep(time.Second / 2)
		require.Less(t, measureEcho(t, interactive), roundTrip+20*time.Millisecond, "a small message waits for one segment of each transfer")
		running.Wait()
		uplinkBytes, downlinkBytes := shared.CountBytes()
		require.Equal(t, []int64{bytesPerSecond + 1, 3*bytesPerSecond + 1}, []int64{uplinkBytes, downlinkBytes})
	})
}

func TestSenderWaitsForAReceiverThatDoesNotReadUntilTheLinkCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := New(roundTrip, bytesPerSecond)
		_, gateway := connectPair(t, shared)
		time.AfterFunc(time.Hour, shared.Close)
		byteCount, err := gateway.Write(make([]byte, 10*bytesPerSecond))
		require.Error(t, err)
		require.Less(t, byteCount, bytesPerSecond/2)
		_, err = shared.startForwarding(gateway)
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
