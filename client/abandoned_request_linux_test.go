package client

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only a reset makes the kernel discard the bytes that it has not delivered.
func TestClosedConnectionIsReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sdk, err := New(Config{Gateways: []string{"http://" + listener.Addr().String()}})
	require.NoError(t, err)
	defer sdk.Close()
	ctx := context.WithValue(t.Context(), dialTargetKey{}, &dialTarget{baseURL: sdk.gateway.Load().baseURL})
	dialed, err := sdk.dialSocket(ctx, "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, dialed.Close())
	_, err = accepted.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
