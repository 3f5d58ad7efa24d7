package archive

import (
	"archive/zip"
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestArchiveHasTheMeasuredSizeAndTheAttributes(t *testing.T) {
	modifiedTime := time.Unix(1e9+1, 0)
	entries := []Entry{
		{Name: "é", Kind: api.KindDirectory},
		{Name: "é/run", Kind: api.KindFile, Size: 4, Attributes: api.Attributes{IsExecutable: true, ModifiedTime: modifiedTime}},
		{Name: "empty", Kind: api.KindFile},
		{Name: "link", Kind: api.KindSymlink, Attributes: api.Attributes{Target: "é/run"}},
	}
	var output bytes.Buffer
	writer := NewWriter(&output, entries, func(int) error { return nil })
	_, err := writer.Write([]byte("ab"))
	require.NoError(t, err)
	require.ErrorContains(t, writer.Close(), "lacks 2 bytes")
	_, err = writer.Write([]byte("cde"))
	require.Error(t, err)
	_, err = writer.Write([]byte("cd"))
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	size, err := MeasureSize(entries)
	require.NoError(t, err)
	require.EqualValues(t, output.Len(), size)
	reader, err := zip.NewReader(bytes.NewReader(output.Bytes()), size)
	require.NoError(t, err)
	require.True(t, modifiedTime.Equal(reader.File[1].Modified))
	for index, expectedMode := range []fs.FileMode{fs.ModeDir | 0o755, 0o755, 0o644, fs.ModeSymlink | 0o777} {
		require.Equal(t, expectedMode, reader.File[index].Mode())
		source, err := reader.File[index].Open()
		require.NoError(t, err)
		content, err := io.ReadAll(source)
		require.NoError(t, err)
		require.Equal(t, []string{"", "abcd", "", "é/run"}[index], string(content))
	}
}

func TestMeasuredSizeIncludesTheZIP64Records(t *testing.T) {
	measureOverhead := func(size int64) int64 {
		archiveSize, err := MeasureSize([]Entry{{Name: "a", Kind: api.KindFile, Size: size}, {Name: "b", Kind: api.KindFile}})
		require.NoError(t, err)
		return archiveSize - size
	}
	const descriptorGrowth, extraFieldSize, endRecordsSize = 8, 28, 56 + 20
	require.EqualValues(t, descriptorGrowth+2*extraFieldSize+endRecordsSize, measureOverhead(5<<30)-measureOverhead(5))
}

func TestSanitizedNamesAreDistinctAndStayInsideTheArchive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var entries []Entry
		isTaken, directories := map[string]bool{}, []Entry{{FileID: api.RootID}}
		for index := range 60 {
			parent, name := directories[random.IntN(min(len(directories), 4))], ""
			for range 1 + random.IntN(3) {
				name += []string{".", "..", " ", `\`, "_", "C", "c", ":"}[random.IntN(8)]
			}
			entry := Entry{Name: path.Join(parent.Name, name), Kind: api.KindDirectory, FileID: api.FileID(index + 2), ParentID: parent.FileID}
			if api.ValidateName(name) == nil && !isTaken[api.FoldName(entry.Name)] {
				isTaken[api.FoldName(entry.Name)], entries, directories = true, append(entries, entry), append(directories, entry)
			}
		}
		SanitizeNames(entries)
		isSeen := map[string]bool{".": true}
		for _, entry := range entries {
			require.NotRegexp(t, `\\|^.:|^/|(^|/)[. ]*(/|$)`, entry.Name)
			require.True(t, isSeen[api.FoldName(path.Dir(entry.Name))], entry.Name)
			require.False(t, isSeen[api.FoldName(entry.Name)], entry.Name)
			isSeen[api.FoldName(entry.Name)] = true
		}
	}
}
