package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func FuzzAcceptedQueryHasOnlyKnownParameters(f *testing.F) {
	f.Add("path=a%2Fb&cursor=1&cursor=2")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		query, err := parseQuery(rawQuery, []string{"path", repeatableParameter})
		if err != nil {
			require.Equal(t, api.CodeInvalidRequest, api.GetCode(err))
			return
		}
		require.LessOrEqual(t, len(query["path"]), 1)
		query.Del("path")
		query.Del(repeatableParameter)
		require.Empty(t, query)
	})
}
