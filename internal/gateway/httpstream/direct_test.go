package httpstream

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/netio"
)

const directHead = "POST /v1/namespaces/0123456789abcdef/commits HTTP/1.1\r\nHost: localhost\r\n"

func formatDirectRequest(body string) string {
	return fmt.Sprintf("%sContent-Length: %d\r\nAuthorization: Bearer token\r\n\r\n%s", directHead, len(body), body)
}

// echoBody answers with the body, preceded by whether the request was direct.
func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, isDirect := writer.(*directResponse)
	response := fmt.Sprint(isDirect, " ", string(body))
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	if string(body) == "abort" {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprint(writer, response)
}

func TestConnectionAlternatesBetweenDirectAndOtherRequests(t *testing.T) {
	for _, isTLS := range []bool{false, true} {
		connection := startTestServer(t, isTLS, 10, echoBody).openConnection(t)
		exchange := func(request string, bodies ...string) (isDirect bool) {
			_, err := io.WriteString(connection, request)
			require.NoError(t, err)
			for _, expected := range bodies {
				label, body, _ := strings.Cut(connection.readResponse(t), " ")
				require.Equal(t, expected, body)
				isDirect = label == "true"
			}
			return isDirect
		}
		require.True(t, exchange(formatDirectRequest("first"), "first"))
		for index := range 100 {
			body := strings.Repeat("x", index*index*20)
			exchange(formatDirectRequest(body), body)
			require.False(t, exchange(directHead+"Transfer-Encoding: chunked\r\n\r\n1\r\ny\r\n0\r\n\r\n", "y"))
			exchange(formatDirectRequest("one")+formatDirectRequest("two")+testRequest, "one", "two", "")
		}
		connection.sendSlowly(t, formatDirectRequest("abort"))
		connection.requireClosed(t)
	}
}

func FuzzDirectRequestAgreesWithNetHTTP(f *testing.F) {
	f.Add([]byte(formatDirectRequest("body")), []byte("next"))
	f.Add([]byte(directHead+"Content-Length: 9\r\n\r\nbody"), []byte("more"))
	f.Add([]byte(directHead+"Content-Length: 1\r\nContent-Length: 2\r\n\r\n"), []byte("ab"))
	f.Add([]byte(directHead+"Content-Length: 1\r\nAccept: a\nTransfer-Encoding: chunked\r\n\r\n"), []byte("0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, start, remainder []byte) {
		direct := parseDirectRequest(start, bytes.NewReader(remainder))
		if direct == nil {
			return
		}
		expected, err := http.ReadRequest(bufio.NewReader(io.MultiReader(bytes.NewReader(start), bytes.NewReader(remainder))))
		require.NoError(t, err)
		listFields := func(request *http.Request) []any {
			body, err := io.ReadAll(request.Body)
			return []any{request.Method, *request.URL, request.Host, request.Header, request.ContentLength, request.Close, body, err}
		}
		require.Equal(t, listFields(expected), listFields(&direct.Request))
	})
}

// writeSizeRecorder stands in for a TLS connection, on which each write is a record.
type writeSizeRecorder struct {
	net.Conn
	maxSize int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxSize = max(r.maxSize, len(data))
	return len(data), nil
}

func TestDirectResponseOfOneBlockUsesSmallRecords(t *testing.T) {
	recorder := new(writeSizeRecorder)
	parked := &http1Connection{Conn: recorder, accepted: &connection{Conn: netio.NewConn(recorder)}}
	request := parseDirectRequest([]byte(formatDirectRequest(strings.Repeat("x", 64<<10))), nil)
	require.True(t, serveDirect(http.HandlerFunc(echoBody), parked, request))
	require.Equal(t, netio.SmallRecordSize, recorder.maxSize)
}

func TestWriteDeadlineOfADirectRequestDoesNotApplyToTheNextOne(t *testing.T) {
	connection := startTestServer(t, false, 10, func(writer http.ResponseWriter, request *http.Request) {
		echoBody(writer, request)
		if assert.NoError(t, writer.(*directResponse).output.Flush()) {
			assert.NoError(t, http.NewResponseController(writer).SetWriteDeadline(time.Unix(1, 0)))
		}
	}).openConnection(t)
	for range 2 {
		_, err := io.WriteString(connection, formatDirectRequest("body"))
		require.NoError(t, err)
		connection.requireResponse(t, "true body")
	}
}
