package httpapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// startWaitTimeout is below the second of silence after which the SDK sends probes.
const startWaitTimeout = 800 * time.Millisecond

var errStarting = api.NewProblem(api.CodeUnavailable, "this gateway is starting, and waits for a metadata quorum and a partition table; "+
	"a new one also waits for another gateway or every metadata node")

// errStartingForOperator names the path that needs no gateway. This one cannot load the accounts without a quorum, so it can verify no token.
var errStartingForOperator = api.NewProblem(api.CodeUnavailable, "%s; until then, add --seeds and --credentials "+
	"to `tessera cluster status`, `cluster force-recover` and `node remove --destroyed`", errStarting.Detail)

// delayUntilStarted returns a handler that calls next once started is closed, or answers 503 after startWaitTimeout.
func delayUntilStarted(started <-chan struct{}, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-started: // Avoids the timer.
		default:
			select {
			case <-started:
			case <-time.After(startWaitTimeout):
				if strings.HasPrefix(request.URL.Path, "/v1/cluster") {
					writeProblem(writer, errStartingForOperator)
				} else {
					writeProblem(writer, errStarting)
				}
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}
