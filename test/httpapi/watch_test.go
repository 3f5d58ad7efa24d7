package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// eventStream reads server-sent events and checks the order of their entries.
type eventStream struct {
	reader         *bufio.Reader
	seqByNamespace map[string]int
}

func (d *device) openWatch(seqByNamespace map[string]int) *eventStream {
	path := "/v1/watch?"
	for id, seq := range seqByNamespace {
		path += fmt.Sprintf("cursor=%s:%d&", id, seq)
	}
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	d.t.Cleanup(cancel)
	response, err := d.startRequest(ctx, "GET", path, nil)
	require.NoError(d.t, err)
	require.Equal(d.t, 200, response.StatusCode)
	require.Equal(d.t, "text/event-stream", response.Header.Get("Content-Type"))
	return &eventStream{reader: bufio.NewReader(response.Body), seqByNamespace: seqByNamespace}
}

type event struct {
	name      string
	Code      string `json:"code"`
	Namespace string `json:"namespace"`
	Entries   []struct {
		Seq int `json:"seq"`
	} `json:"entries"`
}

func (s *eventStream) readEvent() (received event, err error) {
	for line := ""; err == nil && line != "\n"; {
		line, err = s.reader.ReadString('\n')
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); field {
		case "event":
			received.name = value
		case "data":
			err = json.Unmarshal([]byte(value), &received)
		}
	}
	for _, entry := range received.Entries {
		if s.seqByNamespace[received.Namespace]++; entry.Seq != s.seqByNamespace[received.Namespace] {
			return received, fmt.Errorf("received seq %d, expected %d", entry.Seq, s.seqByNamespace[received.Namespace])
		}
	}
	return received, err
}

func (s *eventStream) readUntil(t testing.TB, isDone func(event) bool) event {
	t.Helper()
	for {
		received, err := s.readEvent()
		require.NoError(t, err)
		if isDone(received) {
			return received
		}
	}
}

func (s *eventStream) readUntilSeq(t testing.TB, id string, seq int) {
	t.Helper()
	s.readUntil(t, func(event) bool { return s.seqByNamespace[id] == seq })
}

func (s *eventStream) requireEnd(t testing.TB, code string) {
	t.Helper()
	require.Equal(t, code, s.readUntil(t, func(received event) bool { return received.name == "error" }).Code)
	_, err := s.readEvent()
	require.ErrorIs(t, err, io.EOF)
}

func testWatch(t *testing.T, owner *device) {
	for _, watcher := range []*device{owner.withGateway(1), owner.withHTTP2()} {
		firstID, firstPrefix := owner.createNamespace()
		secondID, secondPrefix := owner.createNamespace()
		for index := range 3 {
			owner.createFile(firstPrefix, fmt.Sprint("before-", index), "x")
		}
		stream := watcher.openWatch(map[string]int{firstID: 1, secondID: 0})
		stream.readUntilSeq(t, firstID, 3)
		for index := range 10 {
			owner.createFile(firstPrefix, fmt.Sprint(index), "x")
			owner.createFile(secondPrefix, fmt.Sprint(index), "x")
		}
		stream.readUntilSeq(t, firstID, 13)
		stream.readUntilSeq(t, secondID, 10)
		stream.readUntil(t, func(received event) bool { return received.name == "heartbeat" })
	}
}

func testWatchRefusals(_ *testing.T, owner *device) {
	id, _ := owner.createNamespace()
	path := "/v1/watch?cursor=" + id
	owner.send("GET", path+":1", nil).requireProblem(409, "future_cursor")
	owner.send("GET", path+":0:foreign", nil).requireProblem(409, "history_mismatch")
	owner.createUser().send("GET", path+":0", nil).requireProblem(404, "namespace_not_found")
	owner.withToken("unknown").send("GET", path+":0", nil).requireProblem(401, "unauthenticated")
	for _, invalid := range []string{"/v1/watch", path, path + ":x", path + ":0&cursor=" + id + ":0"} {
		owner.send("GET", invalid, nil).requireProblem(400, "invalid_request")
	}
}

func testWatchEndsWithAccess(t *testing.T, owner *device) {
	id, prefix := owner.createNamespace()
	removed, revoked := owner.createMember(prefix, "viewer").withGateway(1), owner.createMember(prefix, "editor").withGateway(1)
	removedStream := removed.openWatch(map[string]int{id: 0})
	revokedStreams := []*eventStream{revoked.openWatch(map[string]int{id: 0}), revoked.withHTTP2().openWatch(map[string]int{id: 0})}

	owner.send("DELETE", prefix+"/members/"+removed.user, nil).requireStatus(204)
	owner.createFile(prefix, "later", "x")
	removedStream.requireEnd(t, "namespace_not_found")
	require.Zero(t, removedStream.seqByNamespace[id])

	owner.withToken(owner.cluster.AdminToken).send("DELETE", "/v1/users/"+revoked.user+"/devices/"+revoked.id, nil).requireStatus(204)
	for _, stream := range revokedStreams {
		stream.requireEnd(t, "unauthenticated")
	}
	revoked.send("GET", prefix+"/files/later", nil).requireProblem(401, "unauthenticated")
}
