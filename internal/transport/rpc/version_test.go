package rpc

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientOfAnotherVersionLearnsTheServersVersion(t *testing.T) {
	client, peer := net.Pipe()
	defer client.Close()
	go NewServer(ServerOptions{}).serveConnection(t.Context(), peer)
	_, err := client.Write([]byte{4: protocolVersion - 1, headerSize - 1: 0})
	require.NoError(t, err)
	reply, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Greater(t, len(reply), headerSize)
	require.EqualValues(t, protocolVersion, reply[4])
	require.Contains(t, string(reply), "protocol version")
}
