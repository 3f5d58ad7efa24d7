package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testInvalidRequestsChangeNothing(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	for _, path := range []string{
		"", "..", "../x", "a/../b", "a/%2e%2e/b", "a%2F..%2Fb", "a/./b", "a//b", "/a", "a/", "a%00b", "a%ffb",
		strings.Repeat("n", 256), strings.Repeat("d/", 256) + "f",
	} {
		owner.send("PUT", prefix+"/files/"+path, "x", "If-None-Match", "*").requireProblem(400, "invalid_path")
		owner.send("GET", prefix+"/files/"+path, nil).requireProblem(400, "invalid_path")
	}
	problem := owner.commit(prefix, newPut("valid"), newPut("a\x00b")).requireProblem(400, "invalid_path")
	require.EqualValues(t, 1, problem["operation_index"])
	for _, body := range []string{"", "{", "[]", "{}", "{} {}", `{"operations": [{"op": "unknown", "path": "a"}]}`, "{\"operations\": [{\"op\": \"mkdir\", \"path\": \"\xff\"}]}"} {
		owner.send("POST", prefix+"/commits", body).requireProblem(400, "invalid_request")
	}
	owner.send("POST", prefix+"/commits", "\x00\x00\x00\x09{}", "Content-Type", mediaTypeCommit).requireProblem(400, "invalid_request")
	for _, suffix := range []string{"/journal?after=-1", "/journal?limit=x", "/files/a?revision=", "/files/a?revision=1;", "/seq?time=noon", "/tree?page_token=*"} {
		owner.send("GET", prefix+suffix, nil).requireProblem(400, "invalid_request")
	}
	owner.send("PUT", prefix+"/files/a", "x", "If-None-Match", "*", "Content-Range", "bytes 0-0/2").requireProblem(400, "invalid_request")
	owner.send("PUT", prefix+"/members/admin", object{"role": "chief"}).requireProblem(400, "invalid_request")
	owner.send("PUT", prefix+"/members/nobody", object{"role": "editor"}).requireProblem(404, "not_found")
	owner.send("POST", "/v1/namespaces", object{"name": ""}).requireStatus(400)
	owner.send("GET", "/v1/namespaces/malformed/journal", nil).requireProblem(404, "namespace_not_found")
	owner.send("GET", "/v1/unknown", nil).requireProblem(404, "not_found")
	refusal := owner.send("POST", prefix+"/files/a", "x")
	refusal.requireProblem(405, "method_not_allowed")
	require.Equal(t, "GET, HEAD, PUT, DELETE", refusal.Header.Get("Allow"))
	owner.requireHeadSeq(prefix, 0)
}

func testOversizedRequestsChangeNothing(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	padded := append(bytes.Repeat([]byte(" "), 16<<20), `{"operations": [{"op": "mkdir", "path": "d"}]}`...)
	for _, received := range []reply{
		owner.send("POST", prefix+"/commits", padded),
		owner.send("POST", prefix+"/commits", io.MultiReader(bytes.NewReader(padded))),
		owner.commit(prefix, slices.Repeat([]object{{"op": "mkdir", "path": "d"}}, 4097)...),
		owner.send("POST", prefix+"/blocks", bytes.Repeat(encodeFrame([]byte("x")), 4097)),
		owner.send("POST", prefix+"/blocks/missing", object{"blocks": slices.Repeat([]object{newRef([]byte("x"))}, 4097)}),
	} {
		received.requireProblem(413, "too_large")
	}
	owner.send("PUT", prefix+"/files/a", "x", "If-None-Match", "*", "Idempotency-Key", strings.Repeat("k", 256)).requireProblem(400, "invalid_request")
	owner.requireHeadSeq(prefix, 0)
}

func testTruncatedUploadChangesNothing(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	head := "PUT " + prefix + "/files/render HTTP/1.1\r\nIf-None-Match: *\r\n"
	for _, size := range []int{1, blockSize, pageSize + blockSize} {
		body := make([]byte, size)
		owner.sendRaw(fmt.Sprint(head, "Content-Length: ", size+1), body).requireProblem(400, "invalid_request")
		owner.sendRaw(head+"Transfer-Encoding: chunked", fmt.Appendf(nil, "%x\r\n%s\r\n", size, body)).requireProblem(400, "invalid_request")
	}
	// HTTP/1.0 delimits a request body only by Content-Length.
	head = "PUT " + prefix + "/files/render HTTP/1.0\r\nIf-None-Match: *"
	owner.sendRaw(head, []byte("x")).requireProblem(400, "invalid_request")
	owner.sendRaw(head+"\r\nTransfer-Encoding: chunked", []byte("1\r\nx\r\n0\r\n\r\n")).requireProblem(400, "invalid_request")
	owner.requireHeadSeq(prefix, 0)
}
