package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestEachBlockIsFetchedOnceAcrossDevicesAndRestarts(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 24), o.startCache(t.TempDir())
	var downloads sync.WaitGroup
	for range 8 {
		sdk := o.connectWithCache(o.alice.Token, cache.url)
		downloads.Go(func() { o.checkDownload(sdk, file) })
	}
	downloads.Wait()
	o.downloadThroughCache(cache, file)
	cache.waitForBlockCount(24)
	assert.Equal(t, len(file.content), cache.getMetric("tessera_cache_fetched_bytes_total"))

	cache.kill()
	cache = o.startCache(cache.directory)
	o.downloadThroughCache(cache, file)
	assert.Zero(t, cache.getMetric("tessera_cache_fetched_bytes_total"))
	assert.GreaterOrEqual(t, cache.getMetric("tessera_cache_served_bytes_total"), len(file.content)-blockSize)
}

func TestUploadsFillTheCache(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	cache, seed := o.startCache(t.TempDir()), 0
	uploader := o.connectWithCache(o.alice.Token, cache.url)
	testcluster.WaitUntil(t, "an uploaded file is read without a fetch", func() bool { // A fill is dropped if its grant expires.
		seed++
		file, fetchedBytes := o.saveFile(uploader.Client, seed, 20), cache.getMetric("tessera_cache_fetched_bytes_total")
		uploader.Close()
		o.downloadThroughCache(cache, file)
		return cache.getMetric("tessera_cache_fetched_bytes_total") == fetchedBytes
	})
	assert.GreaterOrEqual(t, cache.getMetric("tessera_cache_filled_bytes_total"), 20*blockSize)
}

// announceBlock uploads and announces one block, which it returns.
func (o *office) announceBlock(seed int) block.Block {
	uploaded := block.New(testcluster.GenerateContent(seed, blockSize))
	tokens, err := o.alice.UploadBlocks(o.t.Context(), o.namespace, []block.Block{uploaded})
	require.NoError(o.t, err)
	announced := api.AnnouncedBlock{BlockClaim: api.BlockClaim{Ref: uploaded.Ref, Token: tokens[0]}}
	require.NoError(o.t, o.alice.AnnounceBlocks(o.t.Context(), o.namespace, api.Announcement{UploadID: "id", Path: "clip", Blocks: []api.AnnouncedBlock{announced}}))
	return uploaded
}

func TestAnnouncedBlocksAreFetchedThroughTheCache(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	cache, announced := o.startCache(t.TempDir()), o.announceBlock(1)
	testcluster.WaitUntil(t, "the cache has served the block", func() bool {
		require.NoError(t, o.connectWithCache(o.alice.Token, cache.url).FetchBlocks(t.Context(), o.namespace, block.List{announced.Ref}, func(_ int, data []byte) error {
			assert.True(t, bytes.Equal(announced.Data, data))
			return nil
		}))
		return cache.getMetric("tessera_cache_served_bytes_total") >= blockSize
	})
	_, err := o.grantRead(o.CreateDevice("outsider", "laptop").Client, block.List{announced.Ref})
	assert.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
}

func TestCommandsFindTheCacheThroughTheSettingOrTheEnvironment(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 4), o.startCache(t.TempDir())
	// runDownload returns the bytes that the cache served to a command, whose last argument is a new directory.
	runDownload := func(cacheURL string, arguments ...string) int {
		directory, servedBytes := t.TempDir(), cache.getMetric("tessera_cache_served_bytes_total")
		command := o.NewCommand(o.alice.Token, append(arguments, directory)...)
		command.Env = append(command.Env, "TESSERA_CACHE_URL="+cacheURL)
		result := testcluster.RunCommand(t, command)
		require.Zero(t, result.ExitCode, result.Stderr)
		content, err := os.ReadFile(filepath.Join(directory, file.Path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(file.content, content))
		return cache.getMetric("tessera_cache_served_bytes_total") - servedBytes
	}
	setOffices := func(text string) {
		_, err := o.Admin.UpdateSettings(t.Context(), map[string]string{"cache.offices": text})
		require.NoError(t, err)
	}
	get := []string{"get", "project:" + file.Path}

	setOffices("192.0.2.0/24=" + cache.url)
	assert.Zero(t, runDownload("", get...), "the device is in no office")
	setOffices("127.0.0.0/8=" + cache.url)
	assert.Zero(t, runDownload(client.NoCache, get...))
	for _, arguments := range [][]string{get, {"get", "-r", "project"}, {"sync", "--once", "project"}} {
		testcluster.WaitUntil(t, "the command uses the cache of the setting", func() bool { return runDownload("", arguments...) >= len(file.content) })
	}
	setOffices("")
	testcluster.WaitUntil(t, "get uses the cache of the environment", func() bool { return runDownload(cache.url+"/", get...) >= len(file.content) })
}

func TestClusterOfVersion3WorksWithoutTheCache(t *testing.T) {
	o := startOffice(t, localcluster.Options{ClusterVersion: 3})
	cache := o.launchCache(t.TempDir())
	_, err := o.Admin.UpdateSettings(t.Context(), map[string]string{"cache.offices": "127.0.0.0/8=" + cache.url})
	assert.Equal(t, api.CodeUpgradePending, api.GetCode(err))
	sdk := o.connectWithCache(o.alice.Token, cache.url)
	file := o.saveFile(sdk.Client, 1, 20)
	o.checkDownload(sdk, file)
	assert.Zero(t, cache.getMetric("tessera_cache_blocks"))
	missing, err := sdk.FindMissingBlocks(t.Context(), o.namespace, block.List{o.announceBlock(2).Ref})
	require.NoError(t, err)
	assert.Empty(t, missing, "the SDK stages a block that it cannot announce")

	testcluster.WaitUntil(t, "the upgrade is finalized", func() bool {
		_, err := o.Admin.FinalizeUpgrade(t.Context())
		return err == nil
	})
	o.downloadThroughCache(cache, file)
}

func TestDiskIsBoundedAndUnusedBlocksAreDeleted(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 24), o.startCache(t.TempDir(), "--size", "1MiB")
	o.downloadThroughCache(cache, file)
	cache.waitForBlockCount(4)
	cache.kill()
	assert.LessOrEqual(t, len(cache.listBlockFiles()), 4)

	cache = o.startCache(cache.directory, "--retention", "1s")
	o.downloadThroughCache(cache, file)
	testcluster.WaitUntil(t, "no block file remains", func() bool { return len(cache.listBlockFiles()) == 0 })
}

func TestBadOptionsAreRefused(t *testing.T) {
	t.Parallel()
	executable, occupied := testcluster.BuildCommand(t, "tessera"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(occupied, "notes.txt"), []byte("text"), 0o600))
	for expected, flags := range map[string][]string{
		"are required":           {"--size", ""},
		`--size is "many"`:       {"--size", "many"},
		`--size is "500"`:        {"--size", "500"},
		"--retention is 0s":      {"--retention", "0"},
		"does not have the form": {"--url", "drive"},
		"use an empty directory": {"--data-directory", occupied},
	} {
		arguments := append([]string{"serve", "cache", "--url", "http://127.0.0.1:1", "--data-directory", t.TempDir(), "--size", "1GB"}, flags...)
		result := testcluster.RunCommand(t, localcluster.NewChildCommand(t.Context(), executable, arguments...))
		assert.NotZero(t, result.ExitCode)
		assert.Contains(t, result.Stderr, expected)
	}
	assert.FileExists(t, filepath.Join(occupied, "notes.txt"))
}
