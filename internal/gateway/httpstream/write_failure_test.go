package httpstream

import (
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The handler writes as crypto/tls does when it closes a connection after a timeout.
func TestConnectionSendsNothingAfterAFailedWrite(t *testing.T) {
	server := startTestServer(t, false, 10, func(writer http.ResponseWriter, _ *http.Request) {
		if accepted, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			defer accepted.Close()
			assert.NoError(t, accepted.SetWriteDeadline(time.Unix(1, 0)))
			_, err = io.WriteString(accepted, "record")
			assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
			assert.NoError(t, accepted.SetWriteDeadline(time.Time{}))
			_, err = io.WriteString(accepted, "alert")
			assert.Error(t, err)
		}
	})
	connection := server.openConnection(t)
	connection.sendText(t, testRequest)
	actual, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Empty(t, actual)
}
