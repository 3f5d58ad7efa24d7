package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var (
	ErrInvalidToken = api.NewProblem(api.CodeUnauthenticated, "the token is unknown or revoked, or its user is disabled")
)

var codesBySentinel = []struct {
	sentinel error
	code     api.Code
}{
	{chain.ErrFull, api.CodeStorageFull},
	{chain.ErrOverloaded, api.CodeOverloaded},
	{chain.ErrNotFound, api.CodeBlockLost},
	{chain.ErrUnavailable, api.CodeUnavailable},
	{accounts.ErrUserNotFound, api.CodeNotFound},
}

// codesByRPCCode omits rpc.Overloaded: an earlier attempt of the same call may
// have taken effect, and a 4xx status promises that nothing changed.
var codesByRPCCode = map[rpc.Code]api.Code{
	rpc.InvalidArgument:    api.CodeInvalidRequest,
	rpc.NotFound:           api.CodeNotFound,
	rpc.AlreadyExists:      api.CodeAlreadyExists,
	rpc.PermissionDenied:   api.CodeForbidden,
	rpc.FailedPrecondition: api.CodeInvalidState,
	rpc.DiskFull:           api.CodeStorageFull,
}

// convertError returns the response for a handler's error. An error of unknown
// kind becomes api.CodeUnavailable, which means that the outcome is unknown.
func convertError(ctx context.Context, err error) *api.Problem {
	if problem, isProblem := errors.AsType[*api.Problem](errors.Join(err, context.Cause(ctx))); isProblem {
		return problem
	}
	for _, mapping := range codesBySentinel {
		if errors.Is(err, mapping.sentinel) {
			return api.NewProblem(mapping.code, "%v", err)
		}
	}
	if rpcError, isRPC := errors.AsType[*rpc.Error](err); isRPC && codesByRPCCode[rpcError.Code] != "" {
		return api.NewProblem(codesByRPCCode[rpcError.Code], "%s", rpcError.Message)
	}
	return api.NewProblem(api.CodeUnavailable, "%v", err)
}

func writeProblem(writer http.ResponseWriter, problem *api.Problem) {
	header := writer.Header()
	switch problem.Status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", cmp.Or(header.Get("WWW-Authenticate"), "Bearer"))
	case http.StatusTooManyRequests:
		header.Set("Retry-After", "2")
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	if problem == errNoProgress {
		header.Set("Connection", "close") // The watchdog has expired the connection's deadlines.
	}
	encoded, _ := json.Marshal(problem) // A Problem always encodes.
	writeBody(writer, problem.Status, []string{api.MediaTypeProblem}, encoded)
}
