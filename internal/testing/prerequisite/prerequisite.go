// Package prerequisite handles a test that needs a program, a privilege or a kind of volume that the machine lacks.
package prerequisite

import (
	"os"
	"testing"
)

// RequiredVariable is the environment variable that forbids skipping such a test.
const RequiredVariable = "TESSERA_REQUIRE_PREREQUISITES"

// ReportMissing skips the test with the formatted reason, or fails it if RequiredVariable is set.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv(RequiredVariable) != "" {
		t.Fatalf(RequiredVariable+" is set: "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}
