package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	syncerDirectory = "internal/device/syncer"
	engineDirectory = syncerDirectory + "/engine"
)

// engineComponents lists the packages beneath engineDirectory, as docs/contributors/sync-engine.md does. Each may import only earlier ones.
var engineComponents = []string{
	"inbox", "workqueue", "checkpoint", "remote", "selection", "copies", "access", "storage", "volumes", "usage", "predecessors", "siblings",
	"holds", "ignorefile", "sequences", "streaming", "jobs", "classifier", "marks", "commits", "listings", "permissions", "stale", "uploads", "restorecheck",
	"install", "recovery", "follower", "scrub", "observer",
}

// restrictedEngineImports maps a package to the only components that may import it.
var restrictedEngineImports = map[string][]string{
	"client":                     {"remote", "commits"},
	syncerDirectory + "/planner": {"commits", "uploads"}, // For the kinds of the batched actions.
}

func TestEngineComponentsImportOnlyEarlierOnes(t *testing.T) {
	filePaths, err := filepath.Glob("../../" + engineDirectory + "/*/*.go")
	require.NoError(t, err)
	for _, filePath := range filePaths {
		assert.Contains(t, engineComponents, filepath.Base(filepath.Dir(filePath)))
	}
	for index, component := range engineComponents {
		for _, imported := range listPackages(t, engineDirectory+"/"+component, "Imports") {
			if isWithin(imported, engineDirectory) {
				assert.Contains(t, engineComponents[:index], filepath.Base(imported), "import of %s", component)
			}
			if importers, isRestricted := restrictedEngineImports[imported]; isRestricted {
				assert.Contains(t, importers, component, "importers of %s", imported)
			}
		}
	}
}

// inspectEngine calls visit with each syntax node of the engine and of its components.
func inspectEngine(t *testing.T, visit func(packageName string, node ast.Node)) {
	for _, component := range append([]string{"."}, engineComponents...) {
		filePaths, err := filepath.Glob(filepath.Join("../..", engineDirectory, component, "*.go"))
		require.NoError(t, err)
		for _, filePath := range filePaths {
			file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, 0)
			require.NoError(t, err)
			ast.Inspect(file, func(node ast.Node) bool { visit(file.Name.Name, node); return true })
		}
	}
}

// findStateField returns the field of statedb.State that expression is, or is a part of, or "".
func findStateField(expression ast.Expr) string {
	switch expression := expression.(type) {
	case *ast.IndexExpr:
		return findStateField(expression.X)
	case *ast.SelectorExpr:
		if owner, isSelector := expression.X.(*ast.SelectorExpr); isSelector && strings.EqualFold(owner.Sel.Name, "state") {
			return expression.Sel.Name
		}
		return findStateField(expression.X)
	}
	return ""
}

var mutatorName = regexp.MustCompile(`^(Set|Delete|Apply)`)

// listModifiedExpressions returns what node assigns, takes the address of, or passes to a call that modifies it.
func listModifiedExpressions(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return node.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	case *ast.UnaryExpr:
		if node.Op == token.AND {
			return []ast.Expr{node.X}
		}
	case *ast.CallExpr:
		if function, isName := node.Fun.(*ast.Ident); isName && (function.Name == "delete" || function.Name == "clear") {
			return node.Args[:1]
		} else if method, isMethod := node.Fun.(*ast.SelectorExpr); isMethod && mutatorName.MatchString(method.Sel.Name) {
			return []ast.Expr{method.X}
		}
	}
	return nil
}

func TestEachStoredFieldOfTheEngineHasOneWriter(t *testing.T) {
	writers := map[string]map[string]bool{}
	inspectEngine(t, func(packageName string, node ast.Node) {
		for _, expression := range listModifiedExpressions(node) {
			if field := findStateField(expression); field != "" {
				if writers[field] == nil {
					writers[field] = map[string]bool{}
				}
				writers[field][packageName] = true
			}
		}
	})
	require.Equal(t, map[string]bool{"commits": true}, writers["Commit"])
	require.Equal(t, map[string]bool{"follower": true}, writers["Cursor"])
	for field, packageNames := range writers {
		assert.Len(t, packageNames, 1, "writers of %s: %s", field, slices.Sorted(maps.Keys(packageNames)))
	}
}

func TestOnlyTheCommitQueueCommits(t *testing.T) {
	callers := map[string]bool{}
	inspectEngine(t, func(packageName string, node ast.Node) {
		if call, isCall := node.(*ast.CallExpr); isCall {
			if method, isMethod := call.Fun.(*ast.SelectorExpr); isMethod && method.Sel.Name == "Commit" {
				callers[packageName] = true
			}
		}
	})
	assert.Equal(t, map[string]bool{"commits": true}, callers)
}
