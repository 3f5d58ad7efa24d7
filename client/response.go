package client

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/api"
)

// Only a response that a gateway sent, for this request and with the expected shape, settles a request;
// see journal/foreign-responses.md. exchange.roundTrip checks the origin, and the decoders check the shape.

const (
	mediaTypeBytes     = "application/octet-stream"
	ownMediaTypePrefix = "application/vnd.tessera."
	// maxProblemBytes holds a problem that lists every block of a commit.
	maxProblemBytes = api.MaxJSONBytes
)

// ErrForeignResponse matches the error for a response that no gateway sent, or that was altered on its way.
// The outcome of the request is unknown.
var ErrForeignResponse = errors.New("a proxy or another server answered instead of a gateway")

// foreignResponseError has the code and the handling of a 5xx problem, whatever its status.
type foreignResponseError struct {
	status int
	reason string
}

func newForeignResponseError(response *http.Response, format string, arguments ...any) error {
	return foreignResponseError{response.StatusCode, fmt.Sprintf(format, arguments...)}
}

func (e foreignResponseError) Error() string {
	return fmt.Sprintf("%v: response with status %d %s", ErrForeignResponse, e.status, e.reason)
}

func (e foreignResponseError) Unwrap() []error {
	return []error{ErrForeignResponse, api.NewProblem(api.CodeInternal, "%s", e.Error())}
}

// checkOrigin returns an error unless a gateway sent response for the request of e.
func (e *exchange) checkOrigin(ctx context.Context, response *http.Response) error {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")) // An invalid one is empty.
	expectedType := cmp.Or(e.call.accept, api.MediaTypeJSON)
	switch response.StatusCode {
	case http.StatusOK, http.StatusCreated:
	case http.StatusNoContent:
		expectedType = mediaType // Only callJSON accepts an empty body.
	default:
		expectedType = api.MediaTypeProblem
	}
	echoedID := response.Header.Get(api.HeaderRequestID)
	switch {
	case echoedID == "" && response.StatusCode == http.StatusRequestEntityTooLarge && e.call.getBodySize() >= minProxyBodyLimit && mediaType != expectedType:
		return e.client.recordProxyRefusal(e.call.getBodySize())
	case response.StatusCode == http.StatusNoContent && e.call.accept != "":
		return newForeignResponseError(response, "has no body, expected %s", e.call.accept)
	case !slices.Contains(strings.Split(expectedType, ","), mediaType):
		return newForeignResponseError(response, "has content type %q, expected %s", mediaType, expectedType)
	case echoedID == e.requestID:
		return nil
	case echoedID != "" || response.Header.Get("Age") != "":
		return newForeignResponseError(response, "is a cached response to another request")
	case strings.HasPrefix(mediaType, ownMediaTypePrefix) || response.StatusCode == http.StatusServiceUnavailable:
		return nil // No other server sends the former, and the latter settles nothing.
	}
	return e.checkRouteWithoutEcho(ctx, response)
}

// checkRouteWithoutEcho accepts a response without api.HeaderRequestID only on a route that loses this header: through a
// gateway that predates it, or a proxy that removes it. Every gateway quotes an unknown path, which serves as the challenge.
func (e *exchange) checkRouteWithoutEcho(ctx context.Context, response *http.Response) error {
	nonce := cryptorand.Text()
	challenge := &exchange{attempt: &attempt{client: e.client, gateway: e.gateway, call: &request{method: http.MethodGet, path: "/v1/challenge/" + nonce}}}
	defer e.recordProgress()
	return challenge.transmit(ctx, func(reply *http.Response) error {
		problem, _ := errors.AsType[*api.Problem](readProblem(reply))
		isFromGateway := problem != nil && strings.HasPrefix(problem.Detail, api.UnknownPathDetail) && strings.Contains(problem.Detail, nonce)
		isEchoExpected := reply.Header.Get(api.HeaderAllGatewaysEcho) != "" && reply.Header.Get(api.HeaderRequestID) != ""
		if !isFromGateway || isEchoExpected {
			return newForeignResponseError(response, "lacks the header %s", api.HeaderRequestID)
		}
		return nil
	})
}

// readProblem returns the *api.Problem in the body of a refusal, or the reason why there is none.
func readProblem(response *http.Response) error {
	problem := new(api.Problem)
	err := json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem)
	if err != nil || problem.Code == "" || problem.Status != response.StatusCode {
		return newForeignResponseError(response, "has no problem document")
	}
	return problem
}

// readBody returns the whole body. A proxy that frames it anew can make a truncated body look complete.
func readBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(response.Body)
	if length := response.Header.Get(api.HeaderBodyLength); err == nil && length != "" && length != strconv.Itoa(len(body)) {
		return nil, newForeignResponseError(response, "has %d bytes, expected %s", len(body), length)
	}
	return body, err
}

// decodeJSON returns the Output in a successful response. The Output struct{} requires status 204.
func decodeJSON[Output any](response *http.Response) (output Output, err error) {
	if _, isEmpty := any(output).(struct{}); isEmpty {
		if response.StatusCode != http.StatusNoContent {
			err = newForeignResponseError(response, "has a body, expected status %d", http.StatusNoContent)
		}
		return output, err
	}
	encoded, err := readBody(response)
	if err != nil {
		return output, err
	}
	var decoded Output
	if !hasAnyMember(encoded, getRequiredMembers[Output]()) || json.Unmarshal(encoded, &decoded) != nil {
		return output, newForeignResponseError(response, "has %d bytes that are no JSON encoding of %T", len(encoded), output)
	}
	return decoded, nil
}

// requiredMembersByType caches the results of getRequiredMembers.
var requiredMembersByType sync.Map

// getRequiredMembers returns the members that every encoding of Output has.
func getRequiredMembers[Output any]() map[string]json.RawMessage {
	if cached, isCached := requiredMembersByType.Load(reflect.TypeFor[Output]()); isCached {
		return cached.(map[string]json.RawMessage)
	}
	var members map[string]json.RawMessage
	if encoded, err := json.Marshal(new(Output)); err == nil {
		_ = json.Unmarshal(encoded, &members) // Output is a struct.
	}
	requiredMembersByType.Store(reflect.TypeFor[Output](), members)
	return members
}

// hasAnyMember reports whether encoded begins a JSON object with one of members, or any object if members is empty.
// It does not require all, because another release may have fewer.
func hasAnyMember(encoded []byte, members map[string]json.RawMessage) bool {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return false
	}
	for decoder.More() {
		token, _ := decoder.Token()
		if name, _ := token.(string); members[name] != nil {
			return true
		}
		if decoder.Decode(new(json.RawMessage)) != nil {
			return false
		}
	}
	return len(members) == 0
}
