package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDatabaseSaveNeverDeletesOrAdoptsAStaleLog(t *testing.T) {
	const sqlite, duckDB, text = "SQLite format 3\x00", "checksumDUCK\x40\x00\x00\x00", "Project DUCK: draft"
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	for index, test := range []struct {
		previous, next, suffix, sibling string
		expectedStatus                  int
	}{
		{sqlite, sqlite, "-wal", "log", 412},
		{sqlite, sqlite, "-journal", "log", 412},
		{duckDB, duckDB, ".wal", "log", 412},
		{"", sqlite, "-wal", "log", 412},
		{text, sqlite, "-journal", "notes", 412},
		{text, duckDB, ".wal", "notes", 412},
		{sqlite, sqlite, "-journal", "", 200},
		{text, text, "-journal", "notes", 200},
		{text, text, ".wal", "notes", 200},
		{duckDB, duckDB, "-journal", "notes", 200},
		{sqlite, sqlite, ".wal", "notes", 200},
	} {
		for _, hasUnchangedSave := range []bool{false, true} {
			name := fmt.Sprintf("db-%d-%t", index, hasUnchangedSave)
			url, base := prefix+"/files/"+name, fmt.Sprintf(`"%v"`, owner.createFile(prefix, name, test.previous)["revision"])
			owner.createFile(prefix, name+test.suffix, test.sibling)
			if hasUnchangedSave {
				base = owner.send("PUT", url, test.previous, "If-Match", base).Header.Get("ETag")
			}
			assert.Equal(t, test.expectedStatus, owner.send("PUT", url, test.next+"2", "If-Match", base).StatusCode, name)
			assert.Equal(t, 200, owner.send("GET", url+test.suffix, nil).StatusCode, name)
		}
	}
}
