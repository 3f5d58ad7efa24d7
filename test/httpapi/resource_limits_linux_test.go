package httpapi

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func readGatewayPeakMemory(t *testing.T, cluster *testcluster.Cluster) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.ListNodes(node.RoleGateway)[0].PID))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	t.Logf("peak memory of the gateway: %d MiB", kibibytes>>10)
	return kibibytes << 10
}

// startStalledRequest sends head and bodyPrefix on a new connection, and leaves it open.
func (d *device) startStalledRequest(head string, bodyPrefix []byte) (*tls.Conn, error) {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(d.gateway, "https://"), d.transport.TLSClientConfig)
	if err != nil {
		return nil, err
	}
	d.t.Cleanup(func() { _ = connection.NetConn().Close() })
	if d.token != "" {
		head += "\r\nAuthorization: Bearer " + d.token
	}
	_ = connection.SetDeadline(time.Now().Add(time.Minute)) // The write reports a closed connection.
	if _, err = fmt.Fprintf(connection, "%s\r\nHost: localhost\r\n\r\n", head); err == nil {
		_, err = connection.Write(bodyPrefix)
	}
	return connection, err
}

func TestLongJSONArraysAreRefusedInBoundedMemory(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Executable: testcluster.BuildReleaseCommand(t, "tessera")})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	stranger, elements := owner.createUser(), strings.Repeat("{},", 5_500_000)+"{}"
	stranger.send("POST", prefix+"/commits", `{"operations": [`+elements+"]}").requireProblem(413, "too_large")
	stranger.send("POST", prefix+"/commits", `{"operations": [{"blocks": [`+elements+"]}]}").requireProblem(413, "too_large")
	require.Less(t, readGatewayPeakMemory(t, cluster), 256<<20)
	for _, suffix := range []string{"/pages", "/blocks/missing", "/blocks/fetch"} {
		stranger.send("POST", prefix+suffix, `{"blocks": [`+elements+"]}").requireProblem(413, "too_large")
	}
	require.Less(t, readGatewayPeakMemory(t, cluster), 256<<20)
}

func TestStalledTransfersStayWithinTheBufferSize(t *testing.T) {
	const transferCount, largeBlockSize = 80, 4 << 20
	cluster := testcluster.Start(t, localcluster.Options{
		Executable: testcluster.BuildReleaseCommand(t, "tessera"),
		Settings:   map[string]string{"block.size": "4MiB", "gateway.buffer_size": "64MiB", "gateway.cache_size": "1MiB"},
	})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	colleague, content := owner.createMember(prefix, "editor"), testcluster.GenerateContent(1, 3*largeBlockSize)
	var senders sync.WaitGroup
	for index := range transferCount {
		senders.Go(func() {
			head := fmt.Sprintf("PUT %s/files/%d HTTP/1.1\r\nIf-None-Match: *\r\nContent-Length: %d", prefix, index, len(content))
			_, _ = owner.startStalledRequest(head, content[:largeBlockSize+100_000]) // A refusal may close the connection.
		})
	}
	senders.Wait()
	colleague.createFile(prefix, "render", content)
	colleague.send("GET", prefix+"/files/render", nil).requireContent(200, 1, content)
	require.Less(t, readGatewayPeakMemory(t, cluster), 384<<20)

	// Readers of one block share its memory, so each download starts at another block.
	viewer := owner.createMember(prefix, "viewer")
	colleague.createFile(prefix, "film", io.LimitReader(testcluster.NewContentReader(2), (transferCount+4)*largeBlockSize))
	for index := range transferCount {
		senders.Go(func() {
			connection, err := viewer.startStalledRequest(fmt.Sprintf("GET %s/files/film HTTP/1.1\r\nRange: bytes=%d-", prefix, index*largeBlockSize), nil)
			if assert.NoError(t, err) {
				_, err = connection.Read(make([]byte, 1))
				assert.NoError(t, err)
			}
		})
	}
	senders.Wait()
	require.Less(t, readGatewayPeakMemory(t, cluster), 384<<20)
}

// isStored reports whether any file of a storage node contains content.
func isStored(t *testing.T, cluster *testcluster.Cluster, content []byte) (isFound bool) {
	for _, member := range cluster.ListNodes(node.RoleStorage) {
		require.NoError(t, filepath.WalkDir(member.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".seg" {
				return err
			}
			data, err := os.ReadFile(path)
			isFound = isFound || bytes.Contains(data, content)
			return err
		}))
	}
	return isFound
}

func TestRefusedWritesStoreNoBlocks(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	viewer, stranger := owner.createMember(prefix, "viewer"), owner.createUser()
	commitWithBlock := func(author *device, content []byte, operations ...object) reply {
		encoded := encodeJSON(object{"operations": operations})
		body := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, encodeFrame(content))
		return author.send("POST", prefix+"/commits", body, "Content-Type", mediaTypeCommit)
	}
	putFile := func(author *device, content []byte) reply {
		return author.send("PUT", prefix+"/files/a", content, "If-None-Match", "*", "Idempotency-Key", "key")
	}
	newOperation := func(path string, content []byte) object {
		return object{"op": "put", "path": path, "blocks": []object{newRef(content)}}
	}
	for index, request := range []struct {
		status int
		send   func(content []byte) reply
	}{
		{403, func(content []byte) reply { return putFile(viewer, content) }},
		{404, func(content []byte) reply { return putFile(stranger, content) }},
		{403, func(content []byte) reply { return commitWithBlock(viewer, content, newOperation("a", content)) }},
		{404, func(content []byte) reply { return commitWithBlock(stranger, content, newOperation("a", content)) }},
		{400, func(content []byte) reply { return commitWithBlock(owner, content) }},
		{400, func(content []byte) reply { return commitWithBlock(owner, content, newOperation("../a", content)) }},
		{400, func(content []byte) reply { return commitWithBlock(owner, content, object{"op": "put", "path": "b"}) }},
	} {
		content := testcluster.GenerateContent(index, 1000)
		assert.Equal(t, request.status, request.send(content).StatusCode, "request %d", index)
		assert.False(t, isStored(t, cluster, content), "request %d", index)
	}

	editor, saved := owner.createMember(prefix, "editor"), testcluster.GenerateContent(100, 1000)
	original := putFile(editor, saved).requireJSON(201)
	require.True(t, isStored(t, cluster, saved))
	owner.send("PUT", prefix+"/members/"+editor.user, object{"role": "viewer"}).requireStatus(200)
	late := testcluster.GenerateContent(101, 1000)
	commitWithBlock(editor, late, newOperation("c", late)).requireStatus(403)
	assert.False(t, isStored(t, cluster, late))
	require.Equal(t, original, putFile(editor, saved).requireJSON(201), "a retry returns the recorded result")
}

func TestAnonymousStallsTimeOutAndDoNotBlockSignIn(t *testing.T) {
	t.Parallel()
	const maxRequests = 8
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gateway.max_requests": fmt.Sprint(maxRequests)}})
	owner := newAdministrator(t, cluster)
	anonymous := owner.withToken("")
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "film", make([]byte, 32<<20))
	for range maxRequests {
		token := owner.send("POST", prefix+"/links", object{"path": "film"}).requireJSON(201)["token"]
		connection, err := anonymous.startStalledRequest(fmt.Sprintf("GET /v1/shared/%s/content HTTP/1.1", token), nil)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing would read the body.
		require.NoError(t, err)
		require.Contains(t, []int{200, 429}, response.StatusCode)
	}
	connections := map[*tls.Conn]string{}
	for _, line := range append(slices.Repeat([]string{"POST /v1/sign-in"}, maxRequests), "POST /v1/fsck", "POST /v1/unknown", "POST /a/../b", "GET /") {
		connection, err := anonymous.startStalledRequest(line+" HTTP/1.1\r\nContent-Length: 100", []byte("{"))
		require.NoError(t, err)
		connections[connection] = line
	}

	invitation := owner.send("POST", "/v1/users/admin/invitations", object{}).requireJSON(201)
	signIn := anonymous.send("POST", "/v1/sign-in", object{"user": "admin", "code": invitation["code"], "device_name": "phone"})
	assert.Equal(t, 201, signIn.StatusCode)
	for connection, line := range connections {
		_, err := io.Copy(io.Discard, connection)
		assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, line)
	}
}
