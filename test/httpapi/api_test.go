package httpapi

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const (
	// blockSize is small, so that a file of a few MiB has several pages.
	blockSize = 2048
	pageSize  = 1024 * blockSize
)

// TestAPI runs the cases that can share one cluster. Each has its own users and namespaces.
func TestAPI(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{
		GatewayCount: 2,
		Settings:     map[string]string{"block.size": "2048", "block.chunker": "fixed", "purge.enabled": "true"},
	})
	for name, test := range map[string]func(*testing.T, *device){
		"file lifecycle":                    testFileLifecycle,
		"conditions":                        testConditions,
		"file sizes":                        testFileSizes,
		"ranges":                            testRanges,
		"special characters in names":       testSpecialCharactersInNames,
		"idempotency":                       testIdempotency,
		"one of concurrent writers wins":    testOneOfConcurrentWritersWins,
		"conflict is final without pins":    testConflictIsFinalWithoutPins,
		"retries repeat no change":          testRetriesRepeatNoChange,
		"journal":                           testJournal,
		"listings":                          testListings,
		"move, copy and restore":            testMoveCopyAndRestore,
		"locks":                             testLocks,
		"purge":                             testPurge,
		"block upload":                      testBlockUpload,
		"hash is not a credential":          testHashIsNotCredential,
		"invalid blocks change nothing":     testInvalidBlocksChangeNothing,
		"invalid requests change nothing":   testInvalidRequestsChangeNothing,
		"oversized requests change nothing": testOversizedRequestsChangeNothing,
		"truncated upload changes nothing":  testTruncatedUploadChangesNothing,
		"request outlives its connection":   testCompleteRequestOutlivesItsConnection,
		"roles":                             testRoles,
		"home namespace":                    testHomeNamespace,
		"watch":                             testWatch,
		"watch refusals":                    testWatchRefusals,
		"watch ends with access":            testWatchEndsWithAccess,
	} {
		t.Run(name, func(t *testing.T) { test(t, newAdministrator(t, cluster).createUser()) })
	}
}
