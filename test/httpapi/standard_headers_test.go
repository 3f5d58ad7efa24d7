package httpapi

import (
	"bufio"
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestStandardRequestHeadersAreEvaluated(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	t.Run("If-Match", func(t *testing.T) {
		owner := newAdministrator(t, cluster)
		_, prefix := owner.createNamespace()
		owner.createFile(prefix, "cut", "content")
		owner.send("GET", prefix+"/files/cut", nil, "If-Match", "").requireConflict(1)
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			owner.send(method, prefix+"/files/cut", nil, "If-Match", `W/"1"`).requireConflict(1)
		}
	})
	t.Run("Last-Event-ID", func(t *testing.T) {
		owner := newAdministrator(t, cluster)
		idleID, _ := owner.createNamespace()
		id, prefix := owner.createNamespace()
		path := "/v1/watch?cursor=" + idleID + ":0&cursor=" + id + ":0"
		// readEntries returns the data and the ID of the first event with entries.
		readEntries := func(lastEventID string) (data, eventID string) {
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			response, err := owner.startRequest(ctx, "GET", path, nil, "Last-Event-ID", lastEventID)
			require.NoError(t, err)
			defer response.Body.Close()
			for lines := bufio.NewScanner(response.Body); lines.Scan() && (data == "" || lines.Text() != ""); {
				if value, isID := strings.CutPrefix(lines.Text(), "id: "); isID {
					eventID = value
				} else if strings.Contains(lines.Text(), `"entries"`) {
					data = lines.Text()
				}
			}
			return data, eventID
		}
		owner.createFile(prefix, "first", "content")
		_, eventID := readEntries("")
		owner.createFile(prefix, "second", "content")
		data, _ := readEntries(eventID)
		require.Contains(t, data, "second")
		require.NotContains(t, data, "first")
		owner.send("GET", path, nil, "Last-Event-ID", "other,0,1").requireProblem(409, "history_mismatch")
		owner.send("GET", path, nil, "Last-Event-ID", "other").requireProblem(400, "invalid_request")
	})
}
