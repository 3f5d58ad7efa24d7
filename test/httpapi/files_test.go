package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func testFileLifecycle(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	file := prefix + "/files/art/logo.psd"
	created := owner.createFile(prefix, "art/logo.psd", "first")
	require.EqualValues(t, 1, created["revision"])
	require.IsType(t, "", created["file_id"])
	require.Equal(t, object{"file_id": created["file_id"], "revision": 2.0}, owner.send("PUT", file, "second", "If-Match", `"1"`).requireJSON(200))
	require.EqualValues(t, 3, owner.send("PUT", file, "second", "If-Match", `"2"`).requireJSON(200)["revision"], "unchanged bytes take a seq")
	owner.createFile(prefix, "other", "x")

	reader := owner.withGateway(1)
	reader.send("GET", file, nil).requireContent(200, 3, []byte("second"))
	reader.send("GET", file, nil, "If-None-Match", `"3"`).requireContent(304, 3, nil)
	require.EqualValues(t, 6, reader.send("HEAD", file, nil).ContentLength)
	require.EqualValues(t, 5, owner.send("DELETE", file, nil, "If-Match", `"3"`).requireJSON(200)["revision"])
	reader.send("GET", file, nil).requireProblem(404, "not_found")
	reader.send("GET", file+"?revision=1", nil).requireContent(200, 1, []byte("first"))
	reader.send("GET", file+"?revision=4", nil).requireContent(200, 3, []byte("second"))
	reader.send("GET", file+"?revision=5", nil).requireProblem(404, "not_found")
	reader.send("GET", file+"?revision=6", nil).requireProblem(409, "future_cursor")
	reader.send("GET", prefix+"/files/art", nil).requireProblem(404, "not_found")
}

func testConditions(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	file := prefix + "/files/docs/plan"
	owner.createFile(prefix, "docs/plan", "first")
	owner.send("PUT", file, "second", "If-Match", `"1"`).requireStatus(200)

	owner.send("PUT", file, "x", "If-None-Match", "*").requireConflict(2)
	owner.send("PUT", prefix+"/files/DOCS/PLAN", "x", "If-None-Match", "*").requireConflict(2)
	owner.send("PUT", file, make([]byte, 8<<20), "If-Match", `"1"`).requireConflict(2)
	owner.send("GET", file, nil, "If-Match", `"1"`).requireConflict(2)
	owner.send("GET", file, nil, "If-Match", `"1"`, "If-Match", `"2"`).requireStatus(200)
	owner.send("GET", file, nil, "If-None-Match", `"1"`, "If-None-Match", `"2"`).requireStatus(304)
	owner.send("DELETE", file, nil, "If-None-Match", "*").requireProblem(428, "precondition_required")
	for _, method := range []string{"PUT", "DELETE"} {
		for _, tag := range []string{`"0"`, `"1"`, `"3"`, `"02"`, `"text"`} {
			owner.send(method, file, nil, "If-Match", tag).requireConflict(2)
			owner.send(method, prefix+"/files/absent", nil, "If-Match", tag).requireConflict(0)
			owner.send(method, prefix+"/files/docs", nil, "If-Match", tag).requireProblem(412, "conflict")
		}
		owner.send(method, file, nil).requireProblem(428, "precondition_required")
		owner.send(method, file, nil, "If-Match", "*").requireProblem(428, "precondition_required")
		owner.send(method, file, nil, "If-None-Match", `"1"`).requireProblem(428, "precondition_required")
		owner.send(method, file, nil, "If-Match", `"1" "2"`).requireProblem(400, "invalid_request")
	}
	owner.requireHeadSeq(prefix, 2)
}

func testFileSizes(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	clients := []*device{owner, owner.withGateway(1).withHTTP2()}
	require.Equal(t, 2, clients[1].send("GET", prefix, nil).ProtoMajor)
	for index, size := range []int{0, 1, blockSize - 1, blockSize, blockSize + 1, 1 << 20, 1<<20 + 1, pageSize, pageSize + 1, 2 * pageSize} {
		content := testcluster.GenerateContent(index, size)
		body := io.Reader(bytes.NewReader(content))
		if index%3 == 0 {
			body = io.MultiReader(body) // hides the length
		}
		clients[index%2].createFile(prefix, fmt.Sprint(size), body)
		clients[1-index%2].send("GET", fmt.Sprint(prefix, "/files/", size), nil).requireContent(200, index+1, content)
	}
}

func testRanges(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	const size = 2*pageSize + 100
	file, content := prefix+"/files/clip", testcluster.GenerateContent(1, size)
	owner.createFile(prefix, "clip", content)
	expectedByHeader := map[string][2]int{"-150": {size - 150, size}, "4194000-": {4194000, size}, "4194400-99999999999999999999": {4194400, size}}
	for _, bounds := range [][2]int{{0, 1}, {5, blockSize}, {blockSize, 2*blockSize + 1}, {pageSize - 1, pageSize + 1}, {pageSize, pageSize + 9}, {pageSize + 5000, size}} {
		expectedByHeader[fmt.Sprint(bounds[0], "-", bounds[1]-1)] = bounds
	}
	for header, bounds := range expectedByHeader {
		partial := owner.send("GET", file, nil, "Range", "bytes="+header, "If-Range", `"1"`)
		partial.requireContent(206, 1, content[bounds[0]:bounds[1]])
		require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, size), partial.Header.Get("Content-Range"))
	}
	owner.send("GET", file, nil, "Range", "bytes=0-1", "If-Range", `"9"`).requireContent(200, 1, content)
	refusal := owner.send("GET", file, nil, "Range", fmt.Sprintf("bytes=%d-", size))
	refusal.requireProblem(416, "range_not_satisfiable")
	require.Equal(t, fmt.Sprint("bytes */", size), refusal.Header.Get("Content-Range"))

	list := owner.send("GET", prefix+"/block-list?path=clip&offset=2040", nil).requireJSON(200)
	require.EqualValues(t, 2049, list["block_count"])
	require.Equal(t, newRef(content[2040*blockSize:][:blockSize])["hash"], collectField(list["blocks"], "hash")[0])
}

func testSpecialCharactersInNames(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	for index, name := range []string{"a b+c", "100%2F", "what?#", "café 日本語", `back\slash`, "line\nbreak", "...", "<script>.html"} {
		owner.createFile(prefix, url.PathEscape(name), name)
		download := owner.send("GET", prefix+"/files/"+url.PathEscape(name), nil)
		download.requireContent(200, index+1, []byte(name))
		require.Equal(t, "nosniff", download.Header.Get("X-Content-Type-Options"))
		require.Equal(t, name, owner.send("GET", prefix+"/stat?path="+url.QueryEscape(name), nil).requireJSON(200)["path"])
	}
}

func testIdempotency(t *testing.T, owner *device) {
	for _, size := range []int{10, pageSize + 10} {
		_, prefix := owner.createNamespace()
		file, content := prefix+"/files/render", testcluster.GenerateContent(2, size)
		headers := []string{"If-None-Match", "*", "Idempotency-Key", "save-1"}
		original := owner.send("PUT", file, content, headers...).requireJSON(201)
		for range 2 {
			owner.send("DELETE", file, nil, "If-Match", `"1"`, "Idempotency-Key", "delete-1").requireStatus(200)
		}
		require.Equal(t, original, owner.withGateway(1).send("PUT", file, content, headers...).requireJSON(201))
		owner.send("PUT", file, "other bytes", headers...).requireProblem(422, "idempotency_key_reused")
		owner.requireHeadSeq(prefix, 2)
		owner.createMember(prefix, "editor").send("PUT", file, "other device", headers...).requireStatus(201)
	}
	original := owner.send("POST", "/v1/namespaces", object{"name": "one"}, "Idempotency-Key", "create").requireJSON(201)
	require.Equal(t, original, owner.send("POST", "/v1/namespaces", object{"name": "one"}, "Idempotency-Key", "create").requireJSON(201))
	owner.send("POST", "/v1/namespaces", object{"name": "two"}, "Idempotency-Key", "create").requireProblem(422, "idempotency_key_reused")
}

func testOneOfConcurrentWritersWins(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "edit", "base")
	replies := make([]reply, 20)
	var writers errgroup.Group
	for index := range replies {
		writers.Go(func() (err error) {
			replies[index], err = owner.withGateway(index%2).trySend("PUT", prefix+"/files/edit", fmt.Sprint(index), "If-Match", `"1"`)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	winner := string(owner.send("GET", prefix+"/files/edit", nil).body)
	for index, received := range replies {
		if fmt.Sprint(index) == winner {
			received.requireStatus(200)
		} else {
			received.requireConflict(2)
		}
	}
}
