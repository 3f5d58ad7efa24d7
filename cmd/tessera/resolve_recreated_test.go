package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestOriginalThatTheSaveDeletedCannotBeKept(t *testing.T) {
	conflict := api.Conflict{
		Copy:     api.FileInfo{FileState: api.FileState{FileID: 3, Path: "poster"}, Device: "laptop", Revision: 8},
		Original: api.FileInfo{FileState: api.FileState{FileID: 2, Path: "poster"}, Device: "laptop", Revision: 7, Op: api.ChangeDelete},
	}
	creation := api.FileInfo{Device: "laptop"}
	listHistory := func(client.Query) (api.Listing, error) {
		return api.Listing{Files: []api.FileInfo{conflict.Copy, creation}}, nil
	}
	require.ErrorContains(t, checkKeptVersion(conflict, keepOriginal, listHistory), "--revision 6")
	require.NoError(t, checkKeptVersion(conflict, keepCopy, listHistory))
	creation.Device = "desktop"
	require.NoError(t, checkKeptVersion(conflict, keepOriginal, listHistory))
}
