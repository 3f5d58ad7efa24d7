package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDatabaseThatReplacesInvalidVersionHasNoStaleLog(t *testing.T) {
	const sqlite, duckDB = "SQLite format 3\x00", "checksumDUCK\x40\x00\x00\x00"
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	for index, test := range []struct {
		previous, next, suffix, logSignature string
		isLogNewer                           bool
		expectedStatuses                     [2]int // Of the save, and of a read of the log.
	}{
		{"", sqlite, "-wal", "\x37\x7f\x06\x82", false, [2]int{200, 404}},
		{"", sqlite, "-wal", "\x37\x7f\x06\x82", true, [2]int{412, 200}},
		{"error: the export failed", sqlite, "-wal", "\x37\x7f\x06\x83", false, [2]int{200, 404}},
		{"", sqlite, "-journal", "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7", false, [2]int{200, 404}},
		{"", sqlite, "-journal", "", false, [2]int{200, 200}},
		{"", duckDB, ".wal", "", false, [2]int{200, 404}},
	} {
		name, logContent := fmt.Sprint("db", index), test.logSignature+"content after the signature"
		if !test.isLogNewer {
			owner.createFile(prefix, name+test.suffix, logContent)
		}
		base := fmt.Sprintf(`"%v"`, owner.createFile(prefix, name, test.previous)["revision"])
		if test.isLogNewer {
			owner.createFile(prefix, name+test.suffix, logContent)
		}
		saveStatus := owner.send("PUT", prefix+"/files/"+name, test.next, "If-Match", base).StatusCode
		assert.Equal(t, test.expectedStatuses, [2]int{saveStatus, owner.send("GET", prefix+"/files/"+name+test.suffix, nil).StatusCode}, "case %d", index)
	}
}
