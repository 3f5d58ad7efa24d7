package httpapi

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// startUpload returns once the gateway reads the body of a PUT. finish sends content and returns the reply.
func (d *device) startUpload(path string) (finish func(content ...[]byte) reply, body io.Writer) {
	reader, writer := io.Pipe()
	uploader := *d
	uploader.transport = d.transport.Clone()
	uploader.transport.ExpectContinueTimeout = testcluster.Timeout
	var received reply
	var request errgroup.Group
	request.Go(func() (err error) {
		received, err = uploader.trySend("PUT", path, reader, "If-None-Match", "*", "Expect", "100-continue")
		return err
	})
	_, err := writer.Write(nil)
	require.NoError(d.t, err)
	return func(content ...[]byte) reply {
		_, err := writer.Write(slices.Concat(content...))
		require.NoError(d.t, err)
		require.NoError(d.t, writer.Close())
		require.NoError(d.t, request.Wait())
		return received
	}, writer
}

func TestIsolatedGatewayEndsStreamsAndRecovers(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	isolated := newAdministrator(t, cluster)
	id, prefix := isolated.createNamespace()
	stream := isolated.openWatch(map[string]int{id: 0})
	setBlockedAddresses := func(addresses ...string) {
		for _, member := range cluster.ListNodes(node.RoleMetadata) {
			require.NoError(t, member.SetConditions(fault.Conditions{BlockedAddresses: addresses}))
		}
	}
	setBlockedAddresses(cluster.ListNodes(node.RoleGateway)[0].Address)
	stream.requireEnd(t, "unavailable")
	isolated.withGateway(1).createFile(prefix, "during", "partition")
	for _, path := range []string{prefix + "/files/during", "/v1/watch?cursor=" + id + ":0"} {
		refusal := isolated.send("GET", path, nil)
		refusal.requireProblem(503, "unavailable")
		require.NotEmpty(t, refusal.Header.Get("Retry-After"))
	}

	setBlockedAddresses()
	testcluster.WaitUntil(t, "the feed is back", func() bool { return isolated.send("HEAD", "/v1/watch?cursor="+id+":0", nil).StatusCode == 200 })
	stream = isolated.openWatch(map[string]int{id: 0})
	isolated.createFile(prefix, "after", "partition")
	stream.readUntilSeq(t, id, 2)
}

func TestGatewayThatCannotSendReportsIsolation(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"storage.request_timeout": "1h"}})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "file", "content")
	var conditions fault.Conditions
	for _, member := range cluster.Nodes {
		conditions.BlockedAddresses = append(conditions.BlockedAddresses, member.Address)
	}
	require.NoError(t, cluster.ListNodes(node.RoleGateway)[0].SetConditions(conditions))
	testcluster.WaitUntil(t, "the partition applies", func() bool { return owner.send("GET", prefix, nil).StatusCode == 503 })
	for method, body := range map[string]string{"GET": "", "PUT": "edit"} {
		problem := owner.send(method, prefix+"/files/file", body, "If-Match", `"1"`).requireProblem(503, "unavailable")
		require.Contains(t, problem["detail"], "another gateway")
	}
}

func TestShutdownEndsStreamsAndFinishesRequests(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	owner := newAdministrator(t, cluster)
	id, prefix := owner.createNamespace()
	owner.send("POST", prefix+"/purge", object{"path": "file", "confirm": true}).requireProblem(403, "forbidden")
	streams := []*eventStream{owner.openWatch(map[string]int{id: 0}), owner.withHTTP2().openWatch(map[string]int{id: 0})}
	finishUpload, _ := owner.startUpload(prefix + "/files/late")

	var shutdown errgroup.Group
	shutdown.Go(cluster.ListNodes(node.RoleGateway)[0].Stop)
	for _, stream := range streams {
		stream.requireEnd(t, "unavailable")
	}
	finishUpload([]byte("content")).requireStatus(201)
	require.NoError(t, shutdown.Wait())
}

func TestBusyNamespaceIsShedWhileOthersAreServed(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gateway.max_requests": "4"}})
	owner := newAdministrator(t, cluster)
	_, busyPrefix := owner.createNamespace()
	_, otherPrefix := owner.createNamespace()
	finishFirst, _ := owner.startUpload(busyPrefix + "/files/first")
	finishSecond, _ := owner.startUpload(busyPrefix + "/files/second")

	refusal := owner.send("PUT", busyPrefix+"/files/third", "x", "If-None-Match", "*")
	refusal.requireProblem(429, "overloaded")
	require.NotEmpty(t, refusal.Header.Get("Retry-After"))
	owner.createFile(otherPrefix, "file", "x")

	finishFirst().requireStatus(201)
	finishSecond().requireStatus(201)
	require.EqualValues(t, 3, owner.createFile(busyPrefix, "third", "x")["revision"])
}

func TestRetryReturnsOriginalResultWithoutStorage(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	save := func(name string) reply {
		return owner.send("PUT", prefix+"/files/"+name, name, "If-None-Match", "*", "Idempotency-Key", name)
	}
	original := save("before").requireJSON(201)
	owner.send("PATCH", "/v1/cluster/settings", object{"storage.request_timeout": "300ms"}).requireStatus(200)
	require.NoError(t, localcluster.ForEachNode(cluster.ListNodes(node.RoleStorage), (*localcluster.Node).Kill))

	require.Equal(t, original, save("before").requireJSON(201))
	save("after").requireProblem(503, "unavailable")
	owner.send("GET", prefix+"/files/before", nil).requireProblem(503, "unavailable")
	owner.requireHeadSeq(prefix, 1)
}

func TestUploadThatSpansGarbageCollectionIsIntactOrRefused(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gc.grace_period": "0s"}})
	owner := newAdministrator(t, cluster)
	for index, trashPeriod := range []string{"1h", "0s"} {
		owner.send("PATCH", "/v1/cluster/settings", object{"gc.trash_period": trashPeriod}).requireStatus(200)
		_, prefix := owner.createNamespace()
		content := testcluster.GenerateContent(index, 3<<20)
		finishUpload, body := owner.startUpload(prefix + "/files/render")
		_, err := body.Write(content[:2<<20])
		require.NoError(t, err)
		testcluster.WaitUntil(t, "a cycle collects uploaded blocks", func() bool {
			return owner.send("POST", "/v1/gc/runs", nil).requireJSON(200)["trashed_copies"] != 0.0
		})
		owner.send("POST", "/v1/gc/runs", nil).requireStatus(200) // collects the copies that were written during that cycle
		result := finishUpload(content[2<<20:])
		if trashPeriod == "0s" {
			result.requireProblem(503, "unavailable")
			owner.requireHeadSeq(prefix, 0)
			continue
		}
		// The retry at the fence has pinned the blocks, which restores them from the trash.
		result.requireStatus(201)
		owner.send("PATCH", "/v1/cluster/settings", object{"gc.trash_period": "0s"}).requireStatus(200)
		owner.send("POST", "/v1/gc/runs", nil).requireStatus(200)
		owner.send("GET", prefix+"/files/render", nil).requireContent(200, 1, content)
	}
}

func corruptEveryCopy(t *testing.T, cluster *testcluster.Cluster, data []byte) {
	copyCount := 0
	for _, member := range cluster.ListNodes(node.RoleStorage) {
		paths, err := filepath.Glob(filepath.Join(member.DataDirectory, segment.FileGlob))
		require.NoError(t, err)
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			content, err := io.ReadAll(io.LimitReader(file, 1<<20))
			require.NoError(t, err)
			// A repair that overlaps the write leaves two records in one segment.
			for offset := bytes.LastIndex(content, data); offset >= 0; offset = bytes.LastIndex(content[:offset], data) {
				_, err = file.WriteAt([]byte{^data[0]}, int64(offset))
				require.NoError(t, err)
				copyCount++
			}
			require.NoError(t, file.Close())
		}
	}
	require.GreaterOrEqual(t, copyCount, 3)
}

func TestDedupHitDoesNotCountCorruptCopies(t *testing.T) {
	// After a hedged write, the bypassed node could store an intact copy later than corruptEveryCopy.
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"storage.min_hedge_delay": "10s"}})
	owner := newAdministrator(t, cluster)
	cluster.WaitUntilHealthy() // A running repair could hold an intact copy in memory.
	for index, isPaged := range []bool{false, true} {
		_, prefix := owner.createNamespace()
		data := testcluster.GenerateContent(index, 100)
		expected, operation := data, newPut("original", owner.uploadBlock(prefix, data))
		duplicate := newPut("duplicate", newRef(data))
		if isPaged {
			page := owner.send("POST", prefix+"/pages", object{"blocks": slices.Repeat(operation["blocks"].([]object), 1024)}).requireJSON(200)["page"]
			expected, operation = bytes.Repeat(data, 2048), object{"op": "put", "path": "original", "pages": []any{page, page}}
			duplicate = object{"op": "put", "path": "duplicate", "pages": []any{page, page}}
		}
		owner.commit(prefix, operation).requireStatus(200)
		corruptEveryCopy(t, cluster, data)

		require.Contains(t, owner.commit(prefix, duplicate).requireProblem(409, "missing_blocks")["missing_blocks"], newRef(data)["hash"])
		owner.uploadBlock(prefix, data)
		owner.commit(prefix, duplicate).requireStatus(200)
		owner.send("GET", prefix+"/files/original", nil).requireContent(200, 1, expected)
	}
}
