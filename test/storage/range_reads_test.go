package storage

import (
	"bytes"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const (
	rangeBlockSize = 4 * pieces.Size
	// The tested range is within the second piece of the second block.
	rangeOffset, rangeLength = rangeBlockSize + pieces.Size + 100, 1000

	fetchedBytesMetric = "tessera_gateway_fetched_bytes_total"
)

func startRangeCluster(t *testing.T, clusterVersion uint32, cacheSize string) *cluster {
	return startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1, ClusterVersion: clusterVersion, Settings: map[string]string{
		"block.size": strconv.Itoa(rangeBlockSize), "gateway.cache_size": cacheSize, "storage.request_timeout": "1m", "purge.enabled": "true",
	}})
}

func (c *cluster) readMetric(member *localcluster.Node, name string) int {
	response, err := http.Get("http://" + member.MonitoringAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`).FindSubmatch(body)
	require.NotNil(c.t, match, "metric %s", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return int(value)
}

// countFetchedBytes returns the bytes that the gateway accepts from storage nodes during action.
func (c *cluster) countFetchedBytes(action func()) int {
	gateway := c.ListNodes(node.RoleGateway)[0]
	previousBytes := c.readMetric(gateway, fetchedBytesMetric)
	action()
	return c.readMetric(gateway, fetchedBytesMetric) - previousBytes
}

// rangeReader returns an error unless it reads the expected bytes of a file.
type rangeReader func(offset, length int) error

// saveForRanges saves a new file, and returns readers for the SDK, HTTP and a share link.
func (c *cluster) saveForRanges(path string, content []byte) []rangeReader {
	ctx := c.t.Context()
	require.NoError(c.t, c.saveFile(path, content))
	file, err := c.Admin.Stat(ctx, c.namespace, client.Query{Path: path})
	require.NoError(c.t, err)
	link, err := c.Admin.CreateShareLink(ctx, c.namespace, path, time.Hour)
	require.NoError(c.t, err)
	compareBytes := func(actual []byte, offset, length int, err error) error {
		if err == nil && !bytes.Equal(content[offset:offset+length], actual) {
			err = fmt.Errorf("%w: %d bytes of %s at offset %d", errWrongBytes, len(actual), path, offset)
		}
		return err
	}
	newHTTPReader := func(url, token string) rangeReader {
		return func(offset, length int) error {
			data, err := c.getRange(url, token, offset, length)
			return compareBytes(data, offset, length, err)
		}
	}
	return []rangeReader{
		func(offset, length int) error {
			data := make([]byte, length)
			_, err := c.Admin.NewContentReader(c.namespace, file).ReadAtContext(ctx, data, int64(offset))
			return compareBytes(data, offset, length, err)
		},
		newHTTPReader(fmt.Sprintf("%s/v1/namespaces/%s/files/%s", c.Gateways[0], c.namespace, path), c.AdminToken),
		newHTTPReader(fmt.Sprintf("%s/v1/shared/%s/content", c.Gateways[0], link.Token), ""),
	}
}

var errWrongBytes = errors.New("the read returned wrong bytes")

func (c *cluster) getRange(url, token string, offset, length int) ([]byte, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	authority, err := os.ReadFile(c.CAFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusPartialContent {
		return nil, fmt.Errorf("status %d: %.200s", response.StatusCode, body)
	}
	return body, err
}

// damageCopies applies damage to the data and piece table of the second block of content, on each of storageNodes.
func (c *cluster) damageCopies(storageNodes []*localcluster.Node, content []byte, damage func(body []byte)) {
	data, damagedCount := content[rangeBlockSize:2*rangeBlockSize], 0
	for path, offset := range c.findCopies(data) {
		if !slices.ContainsFunc(storageNodes, func(member *localcluster.Node) bool { return strings.HasPrefix(path, member.DataDirectory+"/") }) {
			continue
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(c.t, err)
		body := make([]byte, len(data)+pieces.GetTableSize(rangeBlockSize))
		_, readError := file.ReadAt(body, int64(offset))
		damage(body)
		_, writeError := file.WriteAt(body, int64(offset))
		require.NoError(c.t, errors.Join(readError, writeError, file.Close()))
		damagedCount++
	}
	require.Equal(c.t, len(storageNodes), damagedCount)
}

// readWhileNodeIsPaused makes the intact copy answer last, so that each of reads tries and quarantines the damaged ones.
func (c *cluster) readWhileNodeIsPaused(intactNode *localcluster.Node, damagedNodes []*localcluster.Node, reads []func() error) {
	require.NoError(c.t, intactNode.Pause())
	var running errgroup.Group
	for _, read := range reads {
		running.Go(read)
	}
	for _, damagedNode := range damagedNodes {
		testcluster.WaitUntil(c.t, "every damaged copy is quarantined", func() bool {
			return c.readMetric(damagedNode, "tessera_storage_quarantined_blocks_total") >= len(reads)
		})
	}
	require.NoError(c.t, intactNode.Resume())
	require.NoError(c.t, running.Wait())
}

func TestRangeReadsFetchOnlyTheirPiecesOnceTheClusterIsFinalized(t *testing.T) {
	t.Parallel()
	c := startRangeCluster(t, 3, "0")
	requireFetchedBytes := func(readers []rangeReader, offset, length, expectedBytes int) {
		t.Helper()
		for _, read := range readers {
			require.Equal(t, expectedBytes, c.countFetchedBytes(func() { require.NoError(t, read(offset, length)) }))
		}
	}
	older := c.saveForRanges("older", testcluster.GenerateContent(1, 2*rangeBlockSize))
	requireFetchedBytes(older, rangeOffset, rangeLength, rangeBlockSize)
	require.Zero(t, c.RunCLI(c.AdminToken, "cluster", "finalize").ExitCode)
	c.restartNodes(node.RoleStorage) // Every node then has the finalized map.
	c.restartNodes(node.RoleGateway)
	c.WaitUntilHealthy()
	content := testcluster.GenerateContent(2, 3*rangeBlockSize+pieces.Size+5)
	newer := c.saveForRanges("newer", content)
	requireFetchedBytes(older, rangeOffset, rangeLength, rangeBlockSize)
	requireFetchedBytes(newer, rangeOffset, rangeLength, pieces.Size)
	requireFetchedBytes(newer, rangeBlockSize-1, rangeBlockSize+2, rangeBlockSize+2*pieces.Size)
	requireFetchedBytes(newer, len(content)-1, 1, 5)

	random := rand.New(rand.NewPCG(1, 0))
	for index := range 60 {
		offset := random.IntN(len(content))
		require.NoError(t, newer[index%len(newer)](offset, 1+random.IntN(len(content)-offset)))
	}
}

func TestDamagedPieceNeverReachesAReaderAndRepairRestoresItsChecksums(t *testing.T) {
	t.Parallel()
	c := startRangeCluster(t, 4, "0")
	storageNodes := c.ListNodes(node.RoleStorage)
	intactNode, damagedNodes := storageNodes[0], storageNodes[1:]
	otherData := testcluster.GenerateContent(1000, rangeBlockSize)
	_, _, otherTable := pieces.Digest(otherData)
	var readers []rangeReader
	for _, damage := range []func(body []byte){
		func(body []byte) { body[rangeOffset-rangeBlockSize] ^= 1 },
		func(body []byte) { body[rangeBlockSize+4] ^= 1 },
		func(body []byte) { copy(body, slices.Concat(otherData, otherTable)) },
		func(body []byte) { // Every piece and its entry move to the preceding offset.
			copy(body, body[pieces.Size:rangeBlockSize])
			copy(body[rangeBlockSize:], body[rangeBlockSize+4:])
		},
	} {
		for interfaceIndex := range 3 {
			content := testcluster.GenerateContent(len(readers), 2*rangeBlockSize)
			readers = append(readers, c.saveForRanges(fmt.Sprint("clip-", len(readers)), content)[interfaceIndex])
			c.damageCopies(damagedNodes, content, damage)
		}
	}

	var reads []func() error
	for _, read := range readers {
		reads = append(reads, func() error { return read(rangeOffset, rangeLength) })
	}
	c.readWhileNodeIsPaused(intactNode, damagedNodes, reads)

	for _, damagedNode := range damagedNodes {
		testcluster.WaitUntil(t, "repair has replaced every copy", func() bool { return c.readMetric(damagedNode, "tessera_storage_blocks") == 2*len(readers) })
	}
	require.NoError(t, intactNode.Kill())
	for _, read := range readers {
		require.Equal(t, pieces.Size, c.countFetchedBytes(func() { require.NoError(t, read(rangeOffset, rangeLength)) }))
	}
}

// A copy with other bytes and matching checksums stands for a corruption that the checksums miss.
func TestWholeBlocksAreVerifiedByTheirHashAlsoWhenTheChecksumsMatch(t *testing.T) {
	t.Parallel()
	c := startRangeCluster(t, 4, "1GiB")
	storageNodes := c.ListNodes(node.RoleStorage)
	intactNode, damagedNodes := storageNodes[0], storageNodes[1:]
	// XOR with the generator polynomial changes no CRC32C.
	addPolynomial := func(body []byte) { subtle.XORBytes(body, body[:5], []byte{0xf1, 0x76, 0xec, 0x05, 0x01}) }
	var reads []func() error
	for index := range 2 {
		// The SDK sends a smaller request over its channel, where the gateway always hashes.
		path, content := fmt.Sprint("clip-", index), testcluster.GenerateContent(index, 5*rangeBlockSize)
		readers := c.saveForRanges(path, content)
		c.damageCopies(damagedNodes, content, addPolynomial)
		reads = append(reads, func() error {
			if index == 0 {
				return readers[1](0, len(content))
			}
			actual, err := c.Admin.ReadFile(t.Context(), c.namespace, path, 0)
			if err == nil && !bytes.Equal(content, actual) {
				err = errWrongBytes
			}
			return err
		})
	}
	c.readWhileNodeIsPaused(intactNode, damagedNodes, reads)
}

func TestRangeWithoutAnIntactCopyFails(t *testing.T) {
	t.Parallel()
	c := startRangeCluster(t, 4, "0")
	content := testcluster.GenerateContent(1, 2*rangeBlockSize)
	readers := c.saveForRanges("clip", content)
	c.damageCopies(c.ListNodes(node.RoleStorage), content, func(body []byte) { body[rangeOffset-rangeBlockSize] ^= 1 })
	for _, read := range readers {
		require.ErrorContains(t, read(rangeOffset, rangeLength), "has no valid copy")
	}
}

func TestConcurrentDownloadsShareEachFetchAndTheCacheServesNoPurgedFile(t *testing.T) {
	t.Parallel()
	c := startRangeCluster(t, 4, "1GiB")
	content := testcluster.GenerateContent(1, 8*rangeBlockSize)
	readers := c.saveForRanges("render", content)
	require.Equal(t, len(content), c.countFetchedBytes(func() {
		var downloads errgroup.Group
		for index := range 30 {
			downloads.Go(func() error { return readers[index%len(readers)](0, len(content)) })
		}
		require.NoError(t, downloads.Wait())
		require.NoError(t, readers[0](rangeOffset, rangeLength))
	}))
	_, err := c.Admin.Purge(t.Context(), c.namespace, "render")
	require.NoError(t, err)
	require.Equal(t, api.CodePurged, api.GetCode(readers[0](rangeOffset, rangeLength)))
	require.ErrorContains(t, readers[1](rangeOffset, rangeLength), "status 410")
	require.ErrorContains(t, readers[2](rangeOffset, rangeLength), "status 404")
}
