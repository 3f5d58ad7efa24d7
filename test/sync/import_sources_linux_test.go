package sync

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/importer"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// faultySource changes what a volume reports. Either function may be nil.
type faultySource struct {
	localfs.Filesystem
	changeInfo func(localfs.Info) localfs.Info
	checkOpen  func(filePath string) error
}

func (s faultySource) Stat(entryPath string) (localfs.Info, error) {
	info, err := s.Filesystem.Stat(entryPath)
	if s.changeInfo != nil {
		info = s.changeInfo(info)
	}
	return info, err
}

func (s faultySource) ReadDirectory(directoryPath string) ([]localfs.Info, error) {
	entries, err := s.Filesystem.ReadDirectory(directoryPath)
	for index := 0; index < len(entries) && s.changeInfo != nil; index++ {
		entries[index] = s.changeInfo(entries[index])
	}
	return entries, err
}

func (s faultySource) Open(filePath string) (localfs.File, error) {
	if s.checkOpen != nil {
		if err := s.checkOpen(filePath); err != nil {
			return nil, err
		}
	}
	return s.Filesystem.Open(filePath)
}

// importSource imports the root through source, and returns the result with the manifest.
func (d *device) importSource(source faultySource) (importer.Result, string) {
	root, err := localfs.OpenRootForReading(d.root)
	require.NoError(d.t, err)
	defer root.Close()
	source.Filesystem = root
	var manifest bytes.Buffer
	result, err := importer.Run(d.t.Context(), importer.Config{Client: d.Client, Namespace: d.namespace, RemotePath: "in", Source: source, Manifest: &manifest})
	require.NoError(d.t, err)
	return result, manifest.String()
}

// runScenarios runs each of scenarios with its own devices on one cluster.
func runScenarios(t *testing.T, scenarios map[string]scenario) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster)
			run(t, ana, ben)
		})
	}
}

func TestImportStoresWhatItReports(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"file that is longer than its reported size fails": func(t *testing.T, ana, _ *device) {
			ana.runShell("echo clip > clip; : > empty")
			result, _ := ana.importSource(faultySource{changeInfo: func(info localfs.Info) localfs.Info {
				info.Size = 0
				return info
			}})
			require.Equal(t, []string{"clip"}, listItemPaths(result.Failed))
			require.Equal(t, []string{"empty="}, ana.readImportedFiles())
		},
		"name without a successful lookup fails": func(t *testing.T, ana, _ *device) {
			ana.runShell("echo clip > clip; echo take > take")
			result, _ := ana.importSource(faultySource{changeInfo: func(info localfs.Info) localfs.Info {
				if info.Name == "take" {
					return localfs.Info{Name: "?", Kind: localfs.KindSpecial}
				}
				return info
			}})
			require.Len(t, result.Failed, 1)
			require.Equal(t, localfs.ErrUnreadableEntry.Error(), result.Failed[0].Reason)
		},
		"manifest is correct after a transient error": func(t *testing.T, ana, _ *device) {
			for index := range 60 {
				require.NoError(t, os.WriteFile(filepath.Join(ana.root, fmt.Sprintf("frame%02d", index)), []byte("frame"), 0o600))
			}
			var hasFailed atomic.Bool
			result, manifest := ana.importSource(faultySource{checkOpen: func(filePath string) error {
				if filePath == "frame10" && hasFailed.CompareAndSwap(false, true) {
					return syscall.EWOULDBLOCK
				}
				return nil
			}})
			require.Equal(t, 60, result.CreatedCount)
			require.Equal(t, 60, bytes.Count([]byte(manifest), fmt.Appendf(nil, "%x", sha256.Sum256([]byte("frame")))))
		},
		"conflict copy in the source does not stand for its original": func(t *testing.T, ana, ben *device) {
			const copyName = "'cut (conflict ben laptop 2027-01-08)'"
			ana.runShell("echo old > cut; echo new > " + copyName)
			ana.importRoot(0)
			ana.runShell("cp " + copyName + " cut")
			require.Equal(t, 1, ana.importRoot(0, "--update", "--dry-run").UpdatedCount)
			require.Equal(t, 1, ana.importRoot(3).ConflictCount)
			require.Equal(t, 1, ana.importRoot(0, "--update").UpdatedCount)
			require.Contains(t, ben.readImportedFiles(), "cut=new")
		},
	})
}
