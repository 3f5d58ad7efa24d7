package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDatabaseSaveDeletesOnlyTheLogOfItsBase(t *testing.T) {
	const sqlite, duckDB, text = "SQLite format 3\x00", "checksumDUCK\x40\x00\x00\x00", "Project DUCK: draft"
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	for _, test := range []struct {
		previous, next, suffix string
		isSiblingNewer         bool
		expectedStatuses       [2]int // Of the save, and of a read of the sibling.
	}{
		{sqlite, sqlite, "-wal", false, [2]int{200, 404}},
		{duckDB, duckDB, ".wal", false, [2]int{200, 404}},
		{sqlite, sqlite, "-wal", true, [2]int{412, 200}},
		{duckDB, duckDB, ".wal", true, [2]int{412, 200}},
		{text, text, "-journal", false, [2]int{200, 200}},
		{text, text, ".wal", true, [2]int{200, 200}},
		{text, sqlite, "-journal", false, [2]int{200, 200}},
		{duckDB, duckDB, "-journal", false, [2]int{200, 200}},
		{sqlite, sqlite, ".wal", false, [2]int{200, 200}},
	} {
		_, prefix := owner.createNamespace()
		if !test.isSiblingNewer {
			owner.createFile(prefix, "db"+test.suffix, "sibling")
		}
		base := fmt.Sprintf(`"%v"`, owner.createFile(prefix, "db", test.previous+"1")["revision"])
		if test.isSiblingNewer {
			owner.createFile(prefix, "db"+test.suffix, "sibling")
		}
		saveStatus := owner.send("PUT", prefix+"/files/db", test.next+"2", "If-Match", base).StatusCode
		assert.Equal(t, test.expectedStatuses, [2]int{saveStatus, owner.send("GET", prefix+"/files/db"+test.suffix, nil).StatusCode}, "%+v", test)
	}
}
