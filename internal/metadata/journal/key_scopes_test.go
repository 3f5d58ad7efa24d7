package journal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A split would leave the keys of an unclassified prefix behind.
func TestEveryKeyPrefixHasAScope(t *testing.T) {
	filePaths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	namesByPrefix := map[byte]string{}
	for _, filePath := range filePaths {
		file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, 0)
		require.NoError(t, err)
		for syntaxNode := range ast.Preorder(file) {
			declaration, isValue := syntaxNode.(*ast.ValueSpec)
			if !isValue || !strings.HasPrefix(declaration.Names[0].Name, "prefix") || len(declaration.Values) == 0 {
				continue
			}
			if literal, isLiteral := declaration.Values[0].(*ast.BasicLit); isLiteral && literal.Kind == token.CHAR {
				name, prefix := declaration.Names[0].Name, literal.Value[1]
				require.NotContains(t, namesByPrefix, prefix, "%s reuses a prefix", name)
				require.NotEqual(t, scopeUnclassified, keyScopes[prefix], "keyScopes lacks %s", name)
				namesByPrefix[prefix] = name
			}
		}
	}
	require.Len(t, listPrefixes(scopeLocal, scopeLeadingNamespace, scopeTrailingNamespace, scopeShared), len(namesByPrefix))
}
