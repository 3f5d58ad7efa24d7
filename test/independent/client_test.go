package independent

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
)

const (
	requestTimeout  = time.Minute
	recoveryTimeout = 3 * time.Minute
	retryInterval   = 100 * time.Millisecond
)

// device is an HTTP client with one token and its own connections.
type device struct {
	id, user, token string
	gateways        []string
	gatewayIndex    atomic.Int64
	client          *http.Client
	sdk             *client.Client          // If set, the workload uses it instead of client.
	observeReply    func(request, response) // Optional; called after each attempt.
}

type request struct {
	method, path string
	body         []byte
	headers      []string // Alternating names and values.
}

// response has status 0 and the error text as its body if no complete reply arrived.
type response struct {
	gateway string
	status  int
	header  http.Header
	body    []byte
	fields  responseFields
	// isUnsent is true if the gateway refused the connection.
	isUnsent bool
}

// responseFields is the union of the JSON fields that the tests read.
type responseFields struct {
	ID, Name, Token, Code string
	Detail, User          string
	Revision, Seq, Epoch  int64
	Group                 int
	FileID                string `json:"file_id"`
	CurrentRevision       *int64 `json:"current_revision"`
	HistoryID             string `json:"history_id"`
	HasMore               bool   `json:"has_more"`
	DeferredPartitions    int    `json:"deferred_partitions"`
	SkippedNodes          object `json:"skipped_nodes"`
	Healthy, Damaged      bool
	Tokens                []string
	Namespace, Page       string
	Entries               []journalEntry
	Events                []struct {
		auditEvent
		Seq int64
	}
}

// newRequest encodes body as JSON unless it is nil, a string or a byte slice.
func newRequest(method, path string, body any, headers ...string) request {
	result := request{method: method, path: path, headers: headers}
	switch value := body.(type) {
	case nil:
	case string:
		result.body = []byte(value)
	case []byte:
		result.body = value
	default:
		result.body, _ = json.Marshal(value)
		result.headers = append(result.headers, "Content-Type", "application/json")
	}
	return result
}

type object = map[string]any

func formatETag(revision int64) string { return fmt.Sprintf(`"%d"`, revision) }

func isSuccess(status int) bool { return status/100 == 2 }

func isRetryable(status int) bool { return status == 0 || status == 429 || status >= 500 }

var deviceCount atomic.Int64

// newDevice alternates between HTTP/1.1 and HTTP/2, and spreads devices over the gateways.
func (c *cluster) newDevice(t *testing.T, token string) *device {
	roots := x509.NewCertPool()
	if c.CAFile != "" {
		certificate, err := os.ReadFile(c.CAFile)
		require.NoError(t, err)
		require.True(t, roots.AppendCertsFromPEM(certificate))
	}
	index := deviceCount.Add(1)
	transport := &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: roots},
		ForceAttemptHTTP2: index%2 == 0,
		DialContext:       (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: 2 * time.Second},
	}
	t.Cleanup(transport.CloseIdleConnections)
	result := &device{token: token, gateways: c.Gateways, client: &http.Client{Transport: transport}, observeReply: c.observeReply}
	result.gatewayIndex.Store(index / 2)
	return result
}

func (d *device) getGateway() string {
	return d.gateways[int(d.gatewayIndex.Load())%len(d.gateways)]
}

// bindToGateway returns a device with the same token and connections that never fails over and has no observeReply.
func (d *device) bindToGateway(gateway string) *device {
	return &device{token: d.token, gateways: []string{gateway}, client: d.client}
}

func (d *device) openResponse(ctx context.Context, gateway string, r request) (*http.Response, error) {
	outgoing, err := http.NewRequestWithContext(ctx, r.method, gateway+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if d.token != "" {
		outgoing.Header.Set("Authorization", "Bearer "+d.token)
	}
	for index := 0; index < len(r.headers); index += 2 {
		outgoing.Header.Set(r.headers[index], r.headers[index+1])
	}
	return d.client.Do(outgoing)
}

// sendOnce makes one attempt, and selects the next gateway after a retryable failure.
func (d *device) sendOnce(r request, timeout time.Duration) response {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result := response{gateway: d.getGateway()}
	incoming, err := d.openResponse(ctx, result.gateway, r)
	if err == nil {
		defer incoming.Body.Close()
		result.body, err = io.ReadAll(incoming.Body)
	}
	if err != nil {
		result.body, result.isUnsent = []byte(err.Error()), errors.Is(err, syscall.ECONNREFUSED)
	} else {
		result.status, result.header = incoming.StatusCode, incoming.Header
		_ = json.Unmarshal(result.body, &result.fields) // File content is not JSON.
	}
	if isRetryable(result.status) {
		d.gatewayIndex.Add(1)
	}
	if d.observeReply != nil {
		d.observeReply(r, result)
	}
	return result
}

// sendWithRetries retries under one idempotency key for at most recoveryTimeout.
func (d *device) sendWithRetries(r request) response {
	r.headers = append([]string{"Idempotency-Key", rand.Text()}, r.headers...)
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(retryInterval) {
		if result := d.sendOnce(r, requestTimeout); !isRetryable(result.status) || time.Now().After(deadline) {
			return result
		}
	}
}

// requireStatus sends a request, and also requires that a refusal is a problem document.
func (d *device) requireStatus(t *testing.T, expected int, method, path string, body any, headers ...string) response {
	t.Helper()
	result := d.sendWithRetries(newRequest(method, path, body, headers...))
	require.Equal(t, expected, result.status, "%s %s: %.300s", method, path, result.body)
	if expected >= 400 {
		require.Equal(t, "application/problem+json", result.header.Get("Content-Type"))
		require.NotEmpty(t, result.fields.Code)
	}
	return result
}

func (c *cluster) createDevice(t *testing.T, user string) *device {
	created := c.admin.requireStatus(t, 201, "POST", "/v1/users/"+user+"/devices", object{"name": rand.Text()})
	result := c.newDevice(t, created.fields.Token)
	result.id, result.user = created.fields.ID, user
	return result
}

// createUser returns the first device of a new user.
func (c *cluster) createUser(t *testing.T) *device {
	user := "user-" + rand.Text()[:8]
	c.admin.requireStatus(t, 201, "POST", "/v1/users", object{"name": user})
	return c.createDevice(t, user)
}

// createNamespace returns the ID and URL path of a new namespace.
func (d *device) createNamespace(t *testing.T, name string) (id, prefix string) {
	created := d.requireStatus(t, 201, "POST", "/v1/namespaces", object{"name": name})
	require.Equal(t, name, created.fields.Name)
	return created.fields.ID, "/v1/namespaces/" + created.fields.ID
}

func (d *device) readJournal(t *testing.T, namespace string) (entries []journalEntry) {
	for {
		path := fmt.Sprintf("/v1/namespaces/%s/journal?after=%d&limit=500", namespace, len(entries))
		page := d.requireStatus(t, 200, "GET", path, nil).fields
		if entries = append(entries, page.Entries...); !page.HasMore {
			return entries
		}
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(retryInterval) {
		require.True(t, time.Now().Before(deadline), "timeout of %s expired before %s", recoveryTimeout, description)
	}
}
