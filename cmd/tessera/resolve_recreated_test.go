package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestOriginalThatTheSaveDeletedCannotBeKept(t *testing.T) {
	conflict := api.Conflict{
		Copy:     api.FileInfo{FileState: api.FileState{FileID: 3, Path: "poster"}, Device: "laptop", Revision: 8},
		Original: api.FileInfo{FileState: api.FileState{FileID: 2, Path: "poster"}, Device: "laptop", Revision: 7, Op: api.ChangeDelete},
	}
	require.ErrorContains(t, checkKeptVersion(conflict, keepOriginal), "--revision 6")
	require.NoError(t, checkKeptVersion(conflict, keepCopy))
	conflict.Original.Device = "desktop"
	require.NoError(t, checkKeptVersion(conflict, keepOriginal))
}
