package channel

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

type commitRecorder chan Commit

func (r commitRecorder) ServeCommit(_ context.Context, stream *Stream, commit Commit) {
	r <- commit
	stream.RespondJSON([]byte(`{"seq": 7, "files": []}`))
}

func TestCommitOfTheSDKReachesTheCommitHandler(t *testing.T) {
	commits := make(commitRecorder, 10)
	_, url := startTestServer(t, http.NotFound, Config{IsInStorm: func() bool { return false }, NewCommitHandler: func([]string) CommitHandler { return commits }})
	device, err := client.New(client.Config{Gateways: []string{url}, Token: "token"})
	require.NoError(t, err)
	defer device.Close()
	result, err := device.Commit(t.Context(), busyNamespace, client.Commit{IdempotencyKey: "key"})
	require.NoError(t, err)
	require.EqualValues(t, 7, result.Seq)
	require.Equal(t, Commit{busyNamespace.String(), "key"}, <-commits)
}

func TestOtherRequestsAreNotTakenForCommits(t *testing.T) {
	owner := &connection{server: &Server{config: Config{NewCommitHandler: func([]string) CommitHandler { return nil }}}}
	for name, change := range map[string]func(*devicewire.RequestHead){
		"none":         func(*devicewire.RequestHead) {},
		"method":       func(head *devicewire.RequestHead) { head.Method = http.MethodPut },
		"query":        func(head *devicewire.RequestHead) { head.Query = "a=b" },
		"content type": func(head *devicewire.RequestHead) { head.ContentType = api.MediaTypeJSON },
		"file path":    func(head *devicewire.RequestHead) { head.Path = "/v1/namespaces/1/files/commits" },
		"no namespace": func(head *devicewire.RequestHead) { head.Path = "/v1/namespaces//commits" },
		"no prefix":    func(head *devicewire.RequestHead) { head.Path = "1/commits" },
	} {
		stream := Stream{connection: owner, head: devicewire.RequestHead{Method: http.MethodPost, Path: "/v1/namespaces/1/commits", ContentType: api.MediaTypeCommit}}
		change(&stream.head)
		_, isCommit := stream.parseCommit()
		require.Equal(t, name == "none", isCommit, name)
	}
}
