package httpstream

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHijackKeepsTheBytesThatFollowTheRequest(t *testing.T) {
	const expected = "first frame"
	server := startTestServer(t, true, 10, func(writer http.ResponseWriter, request *http.Request) {
		if socket, err := Hijack(writer, request, func() {}); assert.NoError(t, err) {
			defer socket.Abort()
			_, err := io.CopyN(socket, socket, int64(len(expected)))
			assert.NoError(t, err)
			assert.NoError(t, socket.Flush())
		}
	})
	connection := server.openConnection(t)
	connection.sendText(t, testRequest+expected)
	actual, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}
