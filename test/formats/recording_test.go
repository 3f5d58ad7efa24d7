package formats

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const (
	methodPropfind = "PROPFIND"
	xmlTextsKey    = "xml_texts"
)

// recording holds what the release that wrote a fixture answered and defined.
type recording struct {
	// Revisions read the content of every revision. They also hold after a restore of the backup.
	Revisions []exchange `json:"revisions"`
	// Queries change nothing.
	Queries []exchange `json:"queries"`
	// Continuations finish what users had begun. The writer did not send them.
	Continuations  []exchange        `json:"continuations"`
	ProtobufFields map[string]string `json:"protobuf_fields"`
}

// exchange is an HTTP request and its expected response.
type exchange struct {
	Method string            `json:"method"`
	Target string            `json:"target"`
	Header map[string]string `json:"header,omitempty"`
	Body   any               `json:"body,omitempty"`
	// RawBody is sent without JSON encoding.
	RawBody string `json:"raw_body,omitempty"`
	// Response has "status", and may have "etag" and one of "json", xmlTextsKey and "sha256". A later release may add members to the first two.
	Response map[string]any `json:"response"`
}

func newHTTPClient(t *testing.T, cluster *testcluster.Cluster) *http.Client {
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: testcluster.Timeout}
	t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient
}

// sendRequest returns the actual response in the form of exchange.Response, and its header.
func (e exchange) sendRequest(t *testing.T, httpClient *http.Client, gatewayURL string) (map[string]any, http.Header) {
	body := bytes.NewBufferString(e.RawBody)
	if e.Body != nil {
		require.NoError(t, json.NewEncoder(body).Encode(e.Body))
	}
	var response *http.Response
	var content []byte
	testcluster.WaitUntil(t, "the gateway answers "+e.Target+" without Retry-After", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), e.Method, gatewayURL+e.Target, bytes.NewReader(body.Bytes()))
		require.NoError(t, err)
		for name, value := range e.Header {
			request.Header.Set(name, value)
		}
		response, err = httpClient.Do(request)
		require.NoError(t, err)
		content, err = io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return response.Header.Get("Retry-After") == ""
	})
	actual := map[string]any{"status": response.StatusCode}
	if etag := response.Header.Get("ETag"); etag != "" {
		actual["etag"] = etag
	}
	if len(content) > 0 && strings.HasSuffix(response.Header.Get("Content-Type"), "json") {
		var object map[string]any
		require.NoError(t, json.Unmarshal(content, &object))
		delete(object, "detail") // The wording of a problem may change, and so may an opaque token.
		delete(object, "next_page_token")
		if e.Target == "/v1/me" {
			delete(object, "time") // It is the current time.
		}
		actual["json"] = object
	} else if e.Method == methodPropfind {
		actual[xmlTextsKey] = collectXMLTexts(content)
	} else {
		actual["sha256"] = block.Sum(content).String()
	}
	return actual, response.Header
}

// variableXMLText matches white space, the remaining time of a lease, and an entity tag, which a restore changes.
var variableXMLText = regexp.MustCompile(`^(\s*$|Second-|")`)

// collectXMLTexts returns the set of the text nodes in document that variableXMLText does not match.
func collectXMLTexts(document []byte) map[string]any {
	texts, decoder := map[string]any{}, xml.NewDecoder(bytes.NewReader(document))
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if text, isText := token.(xml.CharData); isText && !variableXMLText.Match(text) {
			texts[string(text)] = true
		}
	}
	return texts
}

func replayExchanges(t *testing.T, cluster *testcluster.Cluster, exchanges []exchange) {
	require.NotEmpty(t, exchanges)
	httpClient := newHTTPClient(t, cluster)
	for _, recorded := range exchanges {
		actual, _ := recorded.sendRequest(t, httpClient, cluster.Gateways[0])
		requireJSONSubset(t, recorded.Response, actual, recorded.Method+" "+recorded.Target+" ")
	}
}

// requireJSONSubset requires equal JSON values, except that the objects of actual may have more members.
func requireJSONSubset(t *testing.T, expected, actual any, location string) {
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, location)
		for name, member := range expected {
			requireJSONSubset(t, member, actual.(map[string]any)[name], location+"."+name)
		}
	case []any:
		require.Len(t, actual, len(expected), location)
		for index, element := range expected {
			requireJSONSubset(t, element, actual.([]any)[index], fmt.Sprintf("%s[%d]", location, index))
		}
	default:
		require.EqualValues(t, expected, actual, location)
	}
}

// listProtobufFields describes every field of the project's messages, including those that no fixture sets.
func listProtobufFields() map[string]string {
	descriptions := map[string]string{}
	protoregistry.GlobalTypes.RangeMessages(func(message protoreflect.MessageType) bool {
		name, fields := string(message.Descriptor().FullName()), message.Descriptor().Fields()
		for index := 0; strings.HasPrefix(name, "tessera.") && index < fields.Len(); index++ {
			field := fields.Get(index)
			descriptions[fmt.Sprint(name, " ", field.Number())] = fmt.Sprint(field.Cardinality(), " ", field.Kind(), " ", field.Name())
		}
		return true
	})
	return descriptions
}
