package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
)

func TestNameSelectsOnlyWhatTheCallerHasChosen(t *testing.T) {
	earlier, between, later := time.Unix(1, 0), time.Unix(2, 0), time.Unix(3, 0)
	newList := func(namespaces ...api.Namespace) api.NamespaceList { return api.NamespaceList{Namespaces: namespaces} }
	shared, used, own := api.Namespace{ID: 1, JoinedAt: earlier}, api.Namespace{ID: 1, JoinedAt: earlier, FirstCommitAt: between}, api.Namespace{ID: 2, JoinedAt: later, IsCreator: true}
	homeID := api.DeriveHomeNamespaceID("a")
	for name, test := range map[string]struct {
		list         api.NamespaceList
		expectedID   api.NamespaceID
		expectedCode api.Code
	}{
		"version 1 and shared":  {list: newList(shared, api.Namespace{ID: 2}), expectedCode: api.CodeInvalidRequest},
		"used version 1":        {list: newList(api.Namespace{ID: 1, JoinedAt: later}, api.Namespace{ID: 2, FirstCommitAt: between}), expectedID: 2},
		"two shared":            {list: newList(shared, api.Namespace{ID: 2, JoinedAt: later}), expectedCode: api.CodeInvalidRequest},
		"used before the other": {list: newList(api.Namespace{ID: 2, JoinedAt: later}, used), expectedID: 1},
		"used after the other":  {list: newList(shared, api.Namespace{ID: 2, JoinedAt: between, FirstCommitAt: later}), expectedCode: api.CodeInvalidRequest},
		"own after shared":      {list: newList(shared, own), expectedID: 2},
		"own after used":        {list: newList(used, own), expectedCode: api.CodeInvalidRequest},
		"two own":               {list: newList(api.Namespace{ID: 1, JoinedAt: earlier, IsCreator: true}, own), expectedCode: api.CodeInvalidRequest},
		"two of version 1":      {list: api.NamespaceList{Namespaces: []api.Namespace{{ID: 1}, {ID: 2}}}, expectedCode: api.CodeInvalidRequest},
		"own home":              {list: api.NamespaceList{Namespaces: []api.Namespace{{ID: 1}, {ID: homeID, JoinedAt: later, IsCreator: true}}}, expectedID: homeID},
		"another's home":        {list: api.NamespaceList{Namespaces: []api.Namespace{used, {ID: homeID, JoinedAt: later}}}, expectedID: 1},
		"absent":                {list: api.NamespaceList{}, expectedCode: api.CodeNamespaceNotFound},
		"absent and stale":      {list: api.NamespaceList{IsStale: true}, expectedCode: api.CodeUnavailable},
		"incomplete, shared":    {list: api.NamespaceList{Namespaces: []api.Namespace{{ID: 1, JoinedAt: later}}, IsIncomplete: true}, expectedCode: api.CodeUnavailable},
		"incomplete, own":       {list: api.NamespaceList{Namespaces: []api.Namespace{{ID: 1, JoinedAt: later, IsCreator: true}}, IsIncomplete: true}, expectedID: 1},
	} {
		for index := range test.list.Namespaces {
			test.list.Namespaces[index].Name = "a"
		}
		selected, err := test.list.SelectByName("a")
		assert.Equal(t, test.expectedCode, api.GetCode(err), name)
		assert.Equal(t, test.expectedID, selected.ID, name)
	}
}
