// Package layout checks the direction of imports between the project's packages.
package layout

import (
	"maps"
	"os/exec"
	"slices"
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

// allowedImports maps each directory to the packages of other directories that it may import, with those below them.
// Every directory may import internal/base, and every one under internal/ or cmd/ may import api and block.
var allowedImports = map[string][]string{
	"block":              {},
	"api":                {"block"},
	"client":             {"api", "block"},
	"internal/base":      {},
	"internal/transport": {},
	"internal/raft":      {"internal/transport", "internal/cluster/node", "internal/cluster/settings"},
	"internal/cluster":   {"internal/transport", "internal/raft/group", "internal/raft/kv", "internal/accounts", "internal/testing/simnet"},
	"internal/accounts": {
		"internal/transport", "internal/cluster/clustermap", "internal/cluster/control/controlpb", "internal/cluster/control/records",
		"internal/cluster/node", "internal/cluster/placement", "internal/cluster/routing", "internal/cluster/settings", "internal/raft/kv", "internal/metadata/shard", "internal/metadata/journal/journalpb",
	},
	"internal/storage": {"internal/transport", "internal/cluster", "internal/accounts", "internal/metadata/shard"},
	"internal/backup":  {"internal/transport", "internal/cluster", "internal/raft/kv", "internal/raft/multiraft"},
	"internal/metadata": {
		"internal/transport", "internal/cluster", "internal/raft", "internal/accounts", "internal/backup",
		"internal/storage/gc", "internal/storage/fsck", "internal/storage/references",
	},
	"internal/gateway": {
		"internal/transport", "internal/cluster", "internal/accounts", "internal/backup", "internal/metadata/shard",
		"internal/storage/chain", "internal/storage/gc", "internal/storage/fsck", "internal/officecache/grant",
		"internal/device/names", // A resolution recognizes packages and names copies as sync does.
	},
	"internal/repository": {
		"internal/transport", "internal/cluster", "internal/accounts", "internal/backup", "internal/metadata", "internal/raft/kv", "internal/storage/chain",
	},
	"internal/officecache":  {"internal/cluster/node"},
	"internal/device":       {"client", "internal/officecache/store"},
	"internal/localcluster": {"client", "internal/transport", "internal/cluster", "internal/accounts", "internal/gateway", "internal/metadata/server", "internal/storage/server"},
	"internal/bench":        {"client", "workloads", "internal/localcluster", "internal/cluster/node", "internal/storage/segment", "internal/device"},
	"internal/testing":      {"client", "internal/localcluster", "internal/accounts/openid"},
	"cmd/tessera": {
		"client", "internal/transport", "internal/cluster", "internal/accounts", "internal/backup", "internal/repository", "internal/device", "internal/localcluster",
		"internal/gateway", "internal/metadata/server", "internal/storage/server", "internal/officecache",
	},
	"cmd/tessera-bench": {"client", "internal/bench", "internal/localcluster"},
}

const controlDirectory = "internal/cluster/control"

// allowedImporters maps a package to the only directories that may import it. Others declare the interface that they need.
var allowedImporters = map[string][]string{
	controlDirectory + "/statemachine": {controlDirectory + "/leader", controlDirectory + "/controltest", "internal/metadata/server"},
	controlDirectory + "/mapedit":      {controlDirectory + "/leader", controlDirectory + "/clusterstatus", controlDirectory + "/admin"},
	controlDirectory + "/leader":       {controlDirectory + "/controltest", "internal/metadata/server"},
	controlDirectory + "/clusterstatus": {
		controlDirectory + "/agent", controlDirectory + "/admin", controlDirectory + "/controltest", "cmd/tessera", "internal/metadata/server",
	},
	controlDirectory + "/agent": {
		controlDirectory + "/admin", controlDirectory + "/controltest",
		"cmd/tessera", "internal/gateway", "internal/gateway/httpapi", "internal/metadata/server", "internal/storage/server",
	},
	controlDirectory + "/admin":       {controlDirectory + "/controltest", "cmd/tessera", "internal/gateway/httpapi", "internal/metadata/server", "internal/repository/restore"},
	controlDirectory + "/controltest": {},
	controlDirectory: {
		controlDirectory + "/statemachine", controlDirectory + "/mapedit", controlDirectory + "/leader", controlDirectory + "/clusterstatus",
		controlDirectory + "/agent", controlDirectory + "/admin", controlDirectory + "/controltest",
		"cmd/tessera", "internal/gateway", "internal/gateway/httpapi", "internal/metadata/server", "internal/storage/server",
	},
	"internal/storage/repair": {"internal/storage/server"},
}

func isWithin(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

func TestDirectoriesImportOnlyWhatIsAllowed(t *testing.T) {
	output, err := exec.Command("go", "list", "-tags", "faults", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		modulePrefix+"api/...", modulePrefix+"block", modulePrefix+"client/...", modulePrefix+"cmd/...", modulePrefix+"internal/...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		name := strings.TrimPrefix(fields[0], modulePrefix)
		directories := slices.DeleteFunc(slices.Collect(maps.Keys(allowedImports)), func(directory string) bool { return !isWithin(name, directory) })
		require.Len(t, directories, 1, "allowedImports has no entry for %s", name)
		allowed := slices.Concat(allowedImports[directories[0]], directories, []string{"internal/base"})
		if strings.Contains(directories[0], "/") && directories[0] != "internal/base" {
			allowed = append(allowed, "api", "block")
		}
		for _, path := range fields[1:] {
			if imported, isOwn := strings.CutPrefix(path, modulePrefix); isOwn {
				assert.True(t, slices.ContainsFunc(allowed, func(directory string) bool { return isWithin(imported, directory) }), "%s imports %s", name, imported)
				if importers, isRestricted := allowedImporters[imported]; isRestricted {
					assert.Contains(t, importers, name, "importers of %s", imported)
				}
			}
		}
	}
}

func TestProductContainsNoTestCode(t *testing.T) {
	for _, dependency := range listPackages(t, "cmd/tessera", "Deps") {
		assert.NotRegexp(t, `^testing$|^internal/base/fault/|^internal/testing/`, dependency)
	}
}

func TestDeterministicPackagesImportNoIO(t *testing.T) {
	for _, name := range []string{"internal/metadata/journal", "internal/cluster/placement", controlDirectory + "/statemachine", controlDirectory + "/mapedit", "internal/raft/core", "internal/device/syncer/planner", "internal/device/syncer/fork", "internal/device/readbase", "internal/device/descent", "internal/device/conflict", "internal/device/saves", "internal/device/names"} {
		for _, imported := range listPackages(t, name, "Imports") {
			assert.NotRegexp(t, `^(os|net|syscall|crypto/rand)(/|$)`, imported, "import of %s", name)
		}
	}
}
