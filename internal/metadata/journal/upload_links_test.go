package journal_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// createUploadLink returns the scope of the editor's link to a new directory called inbox.
func (f *fixture) createUploadLink() (shard.Scope, api.FileID) {
	directoryID := f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "inbox"}).Files[0].FileID
	_, versions, err := f.client.GetRoleVersions(f.ctx, f.editor, f.editor.User)
	require.NoError(f, err)
	scope := f.editor
	scope.Device, scope.UploadLink = "link", &shard.UploadLink{Id: "id", DirectoryId: uint64(directoryID), LimitBytes: 1 << 20, CreatorRoleVersion: versions.GetWriteVersion()}
	return scope, directoryID
}

func TestUploadLinkOnlyAddsFilesToItsDirectory(t *testing.T) {
	f := newFixture(t)
	link, directoryID := f.createUploadLink()
	existing := f.mustCommit(newPut("inbox/a", 0, newBlocks("a", 1))).Files[0]
	creation := api.Operation{Op: api.OpPut, ParentID: directoryID, Path: "b"}
	for _, operations := range [][]api.Operation{
		{{Op: api.OpPut, Path: "b"}},
		{{Op: api.OpPut, ParentID: directoryID, Path: "a", BaseRevision: existing.Revision}},
		{{Op: api.OpPut, ParentID: directoryID, Path: "b", FileID: existing.FileID}},
		{{Op: api.OpPut, ParentID: directoryID, Path: "b", ConflictOf: existing.FileID}},
		{{Op: api.OpCopy, ParentID: directoryID, Path: "b", Source: "inbox/a"}},
		{{Op: api.OpMkdir, ParentID: directoryID, Path: "b"}},
		{creation, creation},
	} {
		_, err := f.tryCommit(link, "", operations...)
		f.requireProblem(err, api.CodeForbidden)
	}
	_, err := f.client.StagePage(f.ctx, link, newBlocks("a", 1), shard.Pins{})
	f.requireProblem(err, api.CodeForbidden)
	_, err = f.tryCommit(link, "", creation)
	require.NoError(t, err)

	for _, role := range []api.Role{api.RoleViewer, api.RoleEditor} {
		require.NoError(t, f.client.SetMember(f.ctx, f.owner, f.editor.User, role))
		_, err = f.tryCommit(link, "", creation)
		f.requireProblem(err, api.CodeForbidden)
		f.requireProblem(f.client.ChargeLinkBlocks(f.ctx, link, newBlocks("b", 1)), api.CodeForbidden)
	}
}

func TestUploadLinkAddsNoLogToADatabaseOfAMember(t *testing.T) {
	f := newFixture(t)
	link, directoryID := f.createUploadLink()
	f.mustCommit(newPut("inbox/a.db", 0, newBlocks("a", 1)))
	for _, name := range []string{"a.db-WAL", "A.db-wal"} {
		_, err := f.tryCommit(link, "", api.Operation{Op: api.OpPut, ParentID: directoryID, Path: name})
		require.NoError(t, err)
		_, err = f.client.StatFile(f.ctx, f.owner, shard.Selector{Path: "inbox/a.db-wal"})
		f.requireProblem(err, api.CodeNotFound)
	}
}

func TestUploadLinkPairsOnlyFilesOfOneFileSet(t *testing.T) {
	f := newFixture(t)
	link, directoryID := f.createUploadLink()
	for _, upload := range []struct{ name, fileSet, sender, expectedName string }{
		{"a.db", "", "", "a.db"},
		{"a.db-wal", "first", "", "a (2).db-wal"},
		{"a.db-wal", "", "", "a (3).db-wal"},
		{"a.db", "second", "", "a (4).db"},
		{"a.db", "first", "Ana", "a (2).db"},
		{"a.db-wal", "second", "", "a (4).db-wal"},
	} {
		link.Device = api.LinkOrigin{LinkID: "id", FileSet: upload.fileSet, Sender: upload.sender}.FormatDevice()
		_, err := f.tryCommit(link, "", api.Operation{Op: api.OpPut, ParentID: directoryID, Path: upload.name})
		require.NoError(t, err)
		listing, err := f.client.ListChildren(f.ctx, f.owner, shard.Selector{FileID: directoryID}, shard.Pagination{Limit: 100})
		require.NoError(t, err)
		newest := slices.MaxFunc(listing.Files, func(a, b api.FileInfo) int { return cmp.Compare(a.FileID, b.FileID) })
		require.Equal(t, "inbox/"+upload.expectedName, newest.Path, "%+v", upload)
	}
}

func TestUploadLinkKeepsEveryFileOfAUsedName(t *testing.T) {
	f := newFixture(t)
	link, directoryID := f.createUploadLink()
	names := []string{"a.db", "A.DB", "a (2).db", "a.db-wal", "a (3).db-WAL", "a.db-WAL", "a.shp", "a.shx", strings.Repeat("é", 127), "a." + strings.Repeat("b", 253), strings.Repeat("c", 251) + "-wal"}
	const fileCount = 600
	random := rand.New(rand.NewPCG(1, 2))
	for index := range fileCount {
		link.Device = api.LinkOrigin{LinkID: "id", FileSet: fmt.Sprint(random.IntN(2))}.FormatDevice()
		_, err := f.tryCommit(link, fmt.Sprint(index), api.Operation{Op: api.OpPut, ParentID: directoryID, Path: names[random.IntN(len(names))]})
		require.NoError(t, err)
	}
	listing, err := f.client.ListChildren(f.ctx, f.owner, shard.Selector{FileID: directoryID}, shard.Pagination{Limit: 1000})
	require.NoError(t, err)
	require.Len(t, listing.Files, fileCount)
	deviceByPath := map[string]string{}
	for _, file := range listing.Files {
		require.NoError(t, api.ValidatePath(file.Path))
		deviceByPath[strings.ToLower(file.Path)] = file.Device
	}
	for path, device := range deviceByPath {
		if logDevice, hasLog := deviceByPath[path+"-wal"]; hasLog {
			require.Equal(t, device, logDevice, path)
		}
	}
}
