package httpapi

import (
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// startWaitTimeout is below the second of silence after which the SDK sends probes.
const startWaitTimeout = 800 * time.Millisecond

var errStarting = api.NewProblem(api.CodeUnavailable, "this gateway is starting, and waits for a metadata quorum and a partition table")

// delayUntilStarted returns a handler that calls next once started is closed, or answers 503 after startWaitTimeout.
func delayUntilStarted(started <-chan struct{}, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-started: // Avoids the timer.
		default:
			select {
			case <-started:
			case <-time.After(startWaitTimeout):
				writeProblem(writer, errStarting)
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}
