package drive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var cacheScenarios = map[string]scenario{
	"BackingDirectoryIsNotSynced": testBackingDirectoryIsNotSynced,
	"CacheCleanerDeletesNothing":  testCacheCleanerDeletesNothing,
	"LargeStubIsMovedOntoAFile":   testLargeStubIsMovedOntoAFile,
	"SmallerCacheAfterARestart":   testSmallerCacheAfterARestart,
}

func testBackingDirectoryIsNotSynced(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("clip", "clip")
	ana.startDrive()
	require.Equal(t, "clip", ana.readFile("clip"))
	ana.waitUntilSynced()
	ana.stopDrive()
	require.Contains(t, ana.runCLI(1, "sync", "--once", "project", ana.getBackingPath(".")), "is in the cache of a drive")
	require.Contains(t, ana.runCLI(0, "status", ana.getBackingPath(".")), "synced")
	ana.requireRemoteFiles(map[string]string{"clip": "clip"})
}

func testCacheCleanerDeletesNothing(t *testing.T, ana, ben *device) {
	expected := map[string]string{"job/clip": "clip", "cut": "cut", "own": "own"}
	ben.saveRemoteFile("job/clip", "clip")
	ben.saveRemoteFile("cut", "cut")
	ana.startDrive()
	require.Equal(t, "clip", ana.readFile("job/clip"))
	ana.writeFile("own", "own")
	ana.waitUntilSynced()
	ana.stopDrive()
	seq := ana.getSeq()
	for _, path := range []string{"job", "own", stub.Directory} {
		require.NoError(t, os.RemoveAll(ana.getBackingPath(path)))
	}
	ana.startDrive()
	require.Equal(t, "cut", ana.readFile("cut"))
	ana.waitUntilSynced()
	for path, content := range expected {
		require.Equal(t, content, ana.readFile(path))
	}
	require.Equal(t, seq, ana.getSeq())
}

func testLargeStubIsMovedOntoAFile(t *testing.T, ana, ben *device) {
	const blockSize = 1024
	take := generateText(1, (block.PageLength+100)*blockSize) // Its block list has two pages.
	var list block.List
	for data := range slices.Chunk([]byte(take), blockSize) {
		list = append(list, block.New(data).Ref)
	}
	content, err := ben.UploadContent(t.Context(), ben.namespace, list, strings.NewReader(take), nil)
	require.NoError(t, err)
	_, err = ben.Commit(t.Context(), ben.namespace, client.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: "take", Pages: content.Pages}}})
	require.NoError(t, err)
	ben.saveRemoteFile("cut", "cut")
	ana.startDrive()
	ana.runShell("mv take cut && touch cut")
	ana.waitUntilSynced()
	ana.requireRemoteFiles(map[string]string{"cut": take})
	report := ana.getStatus()
	require.Zero(t, report.UploadedBytes+report.DownloadedBytes)
	require.True(t, take == ana.readFile("cut"))
}

func testSmallerCacheAfterARestart(t *testing.T, ana, _ *device) {
	ana.startDrive()
	ana.writeFile("render", generateText(1, 80<<20))
	ana.waitUntilSynced()
	ana.stopDrive()
	require.FileExists(t, filepath.Join(ana.getBackingPath("."), stub.SharePath))
	ana.startDrive("--cache-size", "64MiB")
	testcluster.WaitUntil(t, "the render is evicted", func() bool { return ana.measureCache() < 20<<20 })
	ana.requireStub("render")
}
