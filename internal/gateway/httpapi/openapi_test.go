package httpapi

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const apiDirectory = "../../../api"

func loadOpenAPIDocument(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile(apiDirectory + "/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	return document
}

func TestOpenAPIDescribesExactlyTheRegisteredEndpoints(t *testing.T) {
	undocumented := map[string]bool{}
	for _, route := range endpoints {
		if strings.Contains(route.pattern, " /v1/") {
			undocumented[strings.ReplaceAll(route.pattern, "...}", "}")] = true
		}
	}
	for path, item := range loadOpenAPIDocument(t).Paths.Map() {
		for method := range item.Operations() {
			assert.True(t, undocumented[method+" "+path], "%s %s is not registered", method, path)
			delete(undocumented, method+" "+path)
		}
	}
	require.Empty(t, undocumented)
}

func TestOpenAPIDescribesTheQueryParametersAndBodiesOfEndpoints(t *testing.T) {
	paths := loadOpenAPIDocument(t).Paths
	for _, route := range endpoints {
		method, path, _ := strings.Cut(strings.ReplaceAll(route.pattern, "...}", "}"), " ")
		item := paths.Value(path)
		if item == nil || route.acceptsAnyQuery {
			continue
		}
		operation := item.GetOperation(method)
		require.NotNil(t, operation, route.pattern)
		var documentedNames []string
		for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
			if parameter.Value.In == openapi3.ParameterInQuery {
				documentedNames = append(documentedNames, parameter.Value.Name)
			}
		}
		assert.ElementsMatch(t, documentedNames, route.parameters, route.pattern)
		assert.Equal(t, operation.RequestBody != nil, route.acceptsBody(), "request body of %s", route.pattern)
	}
}

func TestOpenAPISchemasHaveTheFieldsOfTheGoTypes(t *testing.T) {
	schemas := loadOpenAPIDocument(t).Components.Schemas
	paths, err := filepath.Glob(apiDirectory + "/*.go")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if declaration, isType := node.(*ast.TypeSpec); isType && declaration.Name.IsExported() {
				name, fields := declaration.Name.Name, listJSONFields(declaration)
				if len(fields) > 0 && assert.NotNil(t, schemas[name], "schema %s", name) {
					assert.ElementsMatch(t, fields, slices.Collect(maps.Keys(schemas[name].Value.Properties)), "schema %s", name)
				}
			}
		}
	}
}

func listJSONFields(declaration *ast.TypeSpec) (names []string) {
	for node := range ast.Preorder(declaration) {
		if field, isField := node.(*ast.Field); isField && field.Tag != nil {
			name, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("json"), ",")
			names = append(names, name)
		}
	}
	return names
}
