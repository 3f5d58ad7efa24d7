package load

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

func startGateway(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(fakegateway.Wrap(handler))
	t.Cleanup(server.Close)
	return server.URL
}

// connectGenerator returns a generator whose gateway passes each POST to handler.
func connectGenerator(t *testing.T, handler http.HandlerFunc) *Generator {
	url := startGateway(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			handler(response, request)
		} else {
			fakegateway.WriteProblem(response, api.NewProblem(api.CodeNotFound, "no journal"))
		}
	})
	options := Options{Workload: workload.Workload{Groups: []workload.Group{{WritersPerNamespace: 2}}}, Gateways: []string{url}, Split: &Split{}}
	generator := &Generator{options: options, recorder: newRecorder(options, 0)}
	var err error
	generator.administrator, err = generator.newClient("token", 0, nil)
	require.NoError(t, err)
	t.Cleanup(generator.administrator.Close)
	return generator
}

func TestWrongBytesAreAViolationAlthoughARetryFetchesTheRightOnes(t *testing.T) {
	expected := block.New([]byte("right"))
	var isRetry atomic.Bool
	generator := connectGenerator(t, func(response http.ResponseWriter, _ *http.Request) {
		data := []byte("wrong")
		if isRetry.Swap(true) {
			data = expected.Data
		}
		_, _ = response.Write(append(expected.AppendPacked(nil), data...))
	})
	require.NoError(t, generator.administrator.FetchBlocks(t.Context(), 1, block.List{expected.Ref}, func(int, []byte) error { return nil }))
	require.EqualValues(t, 1, generator.recorder.sumShards().Violations[string(history.ExactRead)].Count)
}

func TestRemoteWatchersWaitUntilTheWritersHaveFinished(t *testing.T) {
	var isAnnounced atomic.Bool
	refusals := make(chan struct{}, 1000)
	handler := func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/devices") {
			isAnnounced.Store(true)
		} else if !isAnnounced.Load() {
			refusals <- struct{}{}
			fakegateway.WriteProblem(response, api.NewProblem(api.CodeNotFound, "no such user"))
			return
		}
		_, _ = response.Write([]byte(`{"name": "created"}`))
	}
	startVerification := func(isRemote bool) (*Generator, <-chan error) {
		generator, results := connectGenerator(t, handler), make(chan error, 1)
		generator.addDeviceSet(workload.Namespace{DeviceCount: 1, IsRemote: isRemote}).devices[0].directClient = generator.administrator
		generator.tasks, generator.stopWatches = newTaskPool(), func() {}
		go func() {
			_, err := generator.Verify(t.Context())
			results <- err
		}()
		return generator, results
	}
	watchers, watcherResults := startVerification(true)
	// The gateway has no journal, so each check of one records a violation.
	countJournalChecks := func() int64 { return watchers.recorder.sumShards().Violations[string(history.DurableCommit)].Count }
	for range 2 {
		select {
		case <-refusals:
		case err := <-watcherResults:
			t.Fatalf("Verify returned before the writers finished, with error %v", err)
		}
	}
	require.Zero(t, countJournalChecks())
	_, writerResults := startVerification(false)
	require.NoError(t, <-writerResults)
	require.NoError(t, <-watcherResults)
	require.EqualValues(t, 1, countJournalChecks())
}
