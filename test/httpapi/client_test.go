// Package httpapi tests the public HTTP interface of a real cluster without the SDK.
package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// object is a JSON object. The tests spell out field names, so renaming one in package api fails them.
type object = map[string]any

// device sends plain HTTP requests to one gateway.
type device struct {
	t               testing.TB
	cluster         *testcluster.Cluster
	transport       *http.Transport
	gateway         string
	user, id, token string
}

var userCount atomic.Int64

func newAdministrator(t testing.TB, cluster *testcluster.Cluster) *device {
	certificate, err := os.ReadFile(cluster.CAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 4096}
	t.Cleanup(transport.CloseIdleConnections)
	return &device{t: t, cluster: cluster, transport: transport, gateway: cluster.Gateways[0], user: "admin", token: cluster.AdminToken}
}

// createUser returns the device of a new user, at the same gateway.
func (d *device) createUser() *device {
	created := newAdministrator(d.t, d.cluster)
	created.gateway, created.user = d.gateway, fmt.Sprint("user-", userCount.Add(1))
	created.send("POST", "/v1/users", object{"name": created.user}).requireStatus(201)
	reply := created.send("POST", "/v1/users/"+created.user+"/devices", object{"name": "laptop"}).requireJSON(201)
	created.id, created.token = reply["id"].(string), reply["token"].(string)
	return created
}

func (d device) withGateway(index int) *device {
	d.gateway = d.cluster.Gateways[index]
	return &d
}

func (d device) withToken(token string) *device {
	d.token = token
	return &d
}

func (d device) withHTTP2() *device {
	d.transport = &http.Transport{TLSClientConfig: d.transport.TLSClientConfig.Clone(), ForceAttemptHTTP2: true}
	d.t.Cleanup(d.transport.CloseIdleConnections)
	return &d
}

// createNamespace returns the new namespace's ID and the prefix of its endpoints.
func (d *device) createNamespace() (id, prefix string) {
	id = d.send("POST", "/v1/namespaces", object{"name": "campaign"}).requireJSON(201)["id"].(string)
	return id, "/v1/namespaces/" + id
}

func (d *device) createMember(prefix, role string) *device {
	member := d.createUser()
	d.send("PUT", prefix+"/members/"+member.user, object{"role": role}).requireStatus(200)
	return member
}

func (d *device) createFile(prefix, path string, body any) object {
	d.t.Helper()
	return d.send("PUT", prefix+"/files/"+path, body, "If-None-Match", "*").requireJSON(201)
}

func (d *device) requireHeadSeq(prefix string, expected int) {
	d.t.Helper()
	require.EqualValues(d.t, expected, d.send("GET", prefix, nil).requireJSON(200)["seq"])
}

// startRequest sends body as it is, or as JSON if it is an object. headers alternates names and values.
func (d *device) startRequest(ctx context.Context, method, path string, body any, headers ...string) (*http.Response, error) {
	var reader io.Reader
	switch body := body.(type) {
	case string:
		reader = strings.NewReader(body)
	case []byte:
		reader = bytes.NewReader(body)
	case io.Reader:
		reader = body
	case object:
		reader = bytes.NewReader(encodeJSON(body))
	}
	request, err := http.NewRequestWithContext(ctx, method, d.gateway+path, reader)
	if err != nil {
		return nil, err
	}
	if d.token != "" {
		request.Header.Set("Authorization", "Bearer "+d.token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return d.transport.RoundTrip(request)
}

func (d *device) trySend(method, path string, body any, headers ...string) (reply, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
	defer cancel()
	response, err := d.startRequest(ctx, method, path, body, headers...)
	if err != nil {
		return reply{}, err
	}
	return readReply(d.t, response)
}

func (d *device) send(method, path string, body any, headers ...string) reply {
	d.t.Helper()
	received, err := d.trySend(method, path, body, headers...)
	require.NoError(d.t, err)
	return received
}

// sendRaw sends head and body on a new connection, and then closes its sending side.
func (d *device) sendRaw(head string, body []byte) reply {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(d.gateway, "https://"), d.transport.TLSClientConfig)
	require.NoError(d.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "%s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n%s", head, d.token, body)
	require.NoError(d.t, err)
	require.NoError(d.t, connection.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(d.t, err)
	received, err := readReply(d.t, response)
	require.NoError(d.t, err)
	return received
}

func encodeJSON(value object) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}

type reply struct {
	*http.Response
	t    testing.TB
	body []byte
}

func readReply(t testing.TB, response *http.Response) (reply, error) {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{Response: response, t: t, body: body}, err
}

func (r reply) requireStatus(status int) {
	r.t.Helper()
	require.Equal(r.t, status, r.StatusCode, "body: %.500s", r.body)
}

func (r reply) requireJSON(status int) (decoded object) {
	r.t.Helper()
	r.requireStatus(status)
	require.NoError(r.t, json.Unmarshal(r.body, &decoded))
	return decoded
}

func (r reply) requireProblem(status int, code string) object {
	r.t.Helper()
	problem := r.requireJSON(status)
	require.Equal(r.t, "application/problem+json", r.Header.Get("Content-Type"))
	require.Equal(r.t, code, problem["code"], problem["detail"])
	require.NotEmpty(r.t, problem["detail"])
	return problem
}

func (r reply) requireConflict(currentRevision int) {
	r.t.Helper()
	require.EqualValues(r.t, currentRevision, r.requireProblem(412, "conflict")["current_revision"])
}

func (r reply) requireContent(status, revision int, expected []byte) {
	r.t.Helper()
	r.requireStatus(status)
	require.Equal(r.t, formatETag(revision), r.Header.Get("ETag"))
	require.True(r.t, bytes.Equal(expected, r.body), "body of %d bytes differs from the expected %d bytes", len(r.body), len(expected))
}

func formatETag(revision int) string { return fmt.Sprintf(`"%d"`, revision) }

// collectField returns one field of each object in a JSON array.
func collectField(array any, field string) []any {
	values := []any{}
	for _, element := range array.([]any) {
		values = append(values, element.(object)[field])
	}
	return values
}
