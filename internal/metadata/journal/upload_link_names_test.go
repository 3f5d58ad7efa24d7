package journal_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// newPartUploader returns a function that uploads one part of a file set through a link.
func (f *fixture) newPartUploader() func(fileSet, name string) api.FileInfo {
	link, directoryID := f.createUploadLink()
	uploadCount := 0
	return func(fileSet, name string) api.FileInfo {
		uploadCount++
		link.Device = api.LinkOrigin{LinkID: "id", FileSet: fileSet}.FormatDevice()
		result, err := f.tryCommit(link, fmt.Sprint("key-", uploadCount), api.Operation{Op: api.OpPut, ParentID: directoryID, Path: name})
		require.NoError(f, err)
		file, err := f.client.StatFile(f.ctx, f.owner, shard.Selector{FileID: result.Files[0].FileID})
		require.NoError(f, err)
		return file
	}
}

func TestFileSetsGetMatchingNamesBeyondTheNumberedOnes(t *testing.T) {
	upload := newFixture(t).newPartUploader()
	for index := range 104 {
		fileSet := fmt.Sprint(min(index, 102)) // The last set is sent twice.
		require.Equal(t, upload(fileSet, "a.db").Path+"-wal", upload(fileSet, "a.db-wal").Path)
	}
}

func TestFileSetKeepsItsLabelWhileFilesLeaveTheDirectory(t *testing.T) {
	for _, action := range []string{"move earlier", "move both", "purge earlier"} {
		f := newFixture(t)
		upload := f.newPartUploader()
		earlier, database := upload("first", "a.db"), upload("second", "a.db")
		switch action {
		case "move both":
			f.mustCommit(newMove(database.Path, database.Revision, "done/second"))
			fallthrough
		case "move earlier":
			f.mustCommit(newMove(earlier.Path, earlier.Revision, "done/first"))
		default:
			_, err := f.client.Purge(f.ctx, f.owner, "", earlier.Path)
			require.NoError(t, err)
		}
		require.Equal(t, "inbox/a (2).db-wal", upload("second", "a.db-wal").Path, action)
	}
}
