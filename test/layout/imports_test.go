// Package layout checks the direction of imports between the project's packages.
package layout

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/tessera-drive/tessera/"

// listPackages returns the given field of "go list" for one package, without the module prefix.
func listPackages(t *testing.T, name, field string) []string {
	output, err := exec.Command("go", "list", "-f", `{{join .`+field+` " "}}`, modulePrefix+name).Output()
	require.NoError(t, err)
	return strings.Fields(strings.ReplaceAll(string(output), modulePrefix, ""))
}

func TestLowerLayersDoNotDependOnHigherOnes(t *testing.T) {
	for name, forbiddenPattern := range map[string]string{
		"api":                `^client$|^internal/(rpc|node|settings|netio)$`,
		"client":             `^internal/(rpc|node|settings)$|pebble|raft`,
		"internal/syncer":    `^internal/(rpc|node|journal)$`,
		"internal/multiraft": `^internal/(journal|shard|control)$`,
		"internal/journal":   `^internal/(rpc|shard|multiraft)$`,
		"internal/segment":   `^internal/(rpc|control|chain)$`,
		"internal/storage":   `^client$|^internal/gateway$`,
		"internal/metadata":  `^client$|^internal/gateway$`,
		"internal/gateway":   `^client$|^internal/(metadata|storage)$`,
		"cmd/tessera":        `^testing$|^internal/(bench/|testcluster|simnet|fault/)`,
	} {
		for _, dependency := range listPackages(t, name, "Deps") {
			assert.NotRegexp(t, forbiddenPattern, dependency, "dependency of %s", name)
		}
	}
}

func TestDeterministicPackagesImportNoIO(t *testing.T) {
	for _, name := range []string{"internal/journal", "internal/placement", "internal/multiraft/core", "internal/syncer/planner"} {
		for _, imported := range listPackages(t, name, "Imports") {
			assert.NotRegexp(t, `^(os|net|syscall|crypto/rand)(/|$)`, imported, "import of %s", name)
		}
	}
}
