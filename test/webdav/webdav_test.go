// Package webdav tests the WebDAV interface of a real cluster with plain HTTP, litmus and rclone.
package webdav

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// TestWebDAV uses no TLS, because litmus then skips its test of "Expect: 100-continue".
func TestWebDAV(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{
		GatewayCount: 2, IsPlaintext: true,
		Settings: map[string]string{"block.size": "2048", "block.chunker": "fixed"},
	})
	t.Run("restart", func(t *testing.T) { testRestart(t, newFixture(t, cluster)) })
	for name, test := range map[string]func(*testing.T, fixture){
		"litmus":                                    testLitmus,
		"rclone":                                    testRclone,
		"rclone keeps an unseen revision":           testRcloneKeepsUnseenRevision,
		"unseen revisions":                          testUnseenRevisions,
		"seen revisions":                            testSeenRevisions,
		"unseen directories":                        testUnseenDirectories,
		"unseen databases":                          testUnseenDatabases,
		"moved databases":                           testMovedDatabases,
		"unconfirmed client":                        testUnconfirmedClient,
		"large packages":                            testLargePackages,
		"own database with a log":                   testOwnDatabaseWithLog,
		"failed upload of an own file":              testFailedUploadOfOwnFile,
		"disconnected upload of an own file":        testDisconnectedUploadOfOwnFile,
		"unfinished upload of an own file":          testUnfinishedUploadOfOwnFile,
		"repeated davfs2 saves":                     testRepeatedFileSystemSaves,
		"package created at a vacated name":         testPackageCreatedAtVacatedName,
		"move to another normalization":             testMoveToAnotherNormalization,
		"trash":                                     testTrash,
		"deletion of a large directory":             testLargeDeletion,
		"database in the trash":                     testDatabaseInTrash,
		"trash of another device":                   testTrashOfAnotherDevice,
		"package save after a rename":               testPackageSaveAfterRename,
		"save after a rename":                       testSaveAfterRename,
		"new directory at a vacated name":           testNewDirectoryAtVacatedName,
		"spellings":                                 testSpellings,
		"rclone keeps files that it cannot replace": testRcloneKeepsFilesThatItCannotReplace,
		"rclone renames by case":                    testRcloneRenamesByCase,
		"unmodified since":                          testUnmodifiedSince,
		"entity tag of another namespace":           testETagOfAnotherNamespace,
		"unescaped destination":                     testUnescapedDestination,
		"unseen packages":                           testUnseenPackages,
		"save to a backup name":                     testSaveToBackupName,
		"expected length":                           testExpectedLength,
		"creation during a save":                    testCreationDuringSave,
		"random requests":                           testRandomRequests,
		"save during an upload":                     testSaveDuringUpload,
		"interrupted upload":                        testInterruptedUpload,
		"locks":                                     testLocks,
		"lock expiry":                               testLockExpiry,
		"access":                                    testAccess,
		"reads":                                     testReads,
		"large directory":                           testLargeDirectory,
		"invalid requests":                          testInvalidRequests,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, cluster))
		})
	}
}

// fixture is a namespace called "campaign" with two editors.
type fixture struct {
	cluster   *testcluster.Cluster
	namespace api.NamespaceID
	ana, ben  *agent
}

// agent sends each request of one device to the next gateway.
type agent struct {
	testcluster.Device
	t            testing.TB
	user         string
	gateways     []string
	requestCount *atomic.Int64
}

var userCount atomic.Int64

func newAgent(t testing.TB, cluster *testcluster.Cluster, prefix string) *agent {
	user := fmt.Sprint(prefix, userCount.Add(1))
	return &agent{Device: cluster.CreateDevice(user, "laptop"), t: t, user: user, gateways: cluster.Gateways, requestCount: new(atomic.Int64)}
}

func newFixture(t testing.TB, cluster *testcluster.Cluster) fixture {
	f := fixture{cluster: cluster, ana: newAgent(t, cluster, "ana"), ben: newAgent(t, cluster, "ben")}
	f.namespace = cluster.CreateNamespace(f.ana.Client, "campaign", f.ben.user)
	return f
}

type reply struct {
	*http.Response
	body string
}

// trySend takes a path beneath the namespace, or an absolute one. headers alternates names and values.
func (a *agent) trySend(method, path string, body io.Reader, headers ...string) (reply, error) {
	if !strings.HasPrefix(path, "/") {
		path = "/dav/campaign/" + path
	}
	gateway := a.gateways[a.requestCount.Add(1)%int64(len(a.gateways))]
	request, err := http.NewRequestWithContext(a.t.Context(), method, gateway+path, body)
	if err != nil {
		return reply{}, err
	}
	request.SetBasicAuth(a.user, a.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return reply{response, string(received)}, err
}

func (a *agent) requireStatus(expectedStatus int, method, path, body string, headers ...string) reply {
	a.t.Helper()
	received, err := a.trySend(method, path, strings.NewReader(body), headers...)
	require.NoError(a.t, err)
	require.Equal(a.t, expectedStatus, received.StatusCode, "%s %s: %.500s", method, path, received.body)
	return received
}

// createFile returns the entity tag.
func (a *agent) createFile(path, content string) string {
	a.t.Helper()
	return a.requireStatus(201, "PUT", path, content).Header.Get("ETag")
}

func (a *agent) requireTransfer(expectedStatus int, method, source, destination string, headers ...string) {
	a.t.Helper()
	a.requireStatus(expectedStatus, method, source, "", append(headers, "Destination", "/dav/campaign/"+destination)...)
}

var (
	fileHrefPattern      = regexp.MustCompile(`<D:href>(/dav/[^<]*[^/])</D:href>`)
	conflictLabelPattern = regexp.MustCompile(`%20%28conflict.*?%29`)
)

// readFiles returns the content of each file beneath directory by its relative path. "!" stands for the label of a conflict copy.
func (a *agent) readFiles(directory string) map[string]string {
	a.t.Helper()
	contents := map[string]string{}
	listing := a.requireStatus(207, "PROPFIND", directory, `<propfind xmlns="DAV:"><prop><getetag/></prop></propfind>`)
	for _, match := range fileHrefPattern.FindAllStringSubmatch(listing.body, -1) {
		path := conflictLabelPattern.ReplaceAllString(strings.TrimPrefix(match[1], "/dav/campaign/"+directory), "!")
		require.NotContains(a.t, contents, path)
		contents[path] = a.requireStatus(200, "GET", match[1], "").body
	}
	return contents
}

func (f fixture) countConflicts(t *testing.T) int {
	conflicts, err := f.ana.ListConflictsAndMarks(t.Context(), f.namespace)
	require.NoError(t, err)
	return len(conflicts)
}
