package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

func TestGetDoesNotReplaceTheFileOfADescriptor(t *testing.T) {
	report, err := os.Create(filepath.Join(t.TempDir(), "report"))
	require.NoError(t, err)
	defer report.Close()
	linkPath := filepath.Join(t.TempDir(), "stdout")
	require.NoError(t, os.Symlink(fmt.Sprint("/proc/self/fd/", report.Fd()), linkPath))
	fmt.Fprint(report, "header,")
	emptyFile := api.FileInfo{FileState: api.FileState{Kind: api.KindFile, ContentID: block.List{}.ContentID()}}
	require.NoError(t, getFile(t.Context(), remote{sdk: &client.Client{}}, emptyFile, 0, linkPath))
	fmt.Fprint(report, "footer")
	content, err := os.ReadFile(report.Name())
	require.NoError(t, err)
	require.Equal(t, "header,footer", string(content))
}
