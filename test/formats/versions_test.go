package formats

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func TestNewerFormatIsRefusedAndUnchanged(t *testing.T) {
	cluster := startCluster(t, extractFixture(t, filepath.Join("testdata", "version-1.zip")), nil)
	// checkRefusal changes the files that match pattern, and runs a command that must leave their directory unchanged.
	checkRefusal := func(pattern string, raiseVersion func(t *testing.T, path string), arguments ...string) {
		t.Run(pattern, func(t *testing.T) {
			paths := findPaths(t, cluster.Directory, pattern)
			for _, path := range paths {
				raiseVersion(t, path)
			}
			before := hashFiles(t, filepath.Dir(paths[0]))
			command := newProfileCommand(t, cluster.Directory, arguments...)
			command.Dir = cluster.Directory
			result := testcluster.RunCommand(t, command)
			require.Equal(t, 1, result.ExitCode, result.Stderr)
			require.Regexp(t, `format (major )?version [2-7]`, result.Stderr)
			require.Equal(t, before, hashFiles(t, filepath.Dir(paths[0])))
		})
	}
	killNode := func(nodeID string) (startArguments []string) {
		require.NoError(t, cluster.FindNode(nodeID).Kill())
		return cluster.FindNode(nodeID).Command[1:]
	}
	checkRefusal(planName, raiseJSONVersion, "cluster", "bootstrap", authorityName, "--seeds", listSeeds(cluster)[0])
	checkRefusal(syncedName+"/.tessera/binding.json", raiseJSONVersion, "sync", "admin", syncedName, "--once")
	checkRefusal(configName+"/tessera/profile.json", raiseJSONVersion, "ls", "admin")
	// A storage node opens its segments only after it has received the cluster map.
	checkRefusal("nodes/storage-0/segments/*.seg", raiseSegmentVersion, killNode("storage-0")...)
	checkRefusal("nodes/storage-1/segments/*.sum", raiseSummaryVersion, killNode("storage-1")...)

	require.NoError(t, cluster.Kill())
	require.NoError(t, os.Remove(filepath.Join(cluster.Directory, localcluster.ManifestFileName))) // It describes only the killed processes.
	checkRefusal(backupName, raiseBackupVersion, "cluster", "verify-backup", backupName)
	for _, nodeID := range []string{"storage-2", "gateway-0", "metadata-0"} {
		checkRefusal("nodes/"+nodeID+"/identity.json", raiseDirectoryVersion, killNode(nodeID)...)
	}
	checkRefusal("nodes/metadata-1/raft-1.log", raiseRaftLogVersion, killNode("metadata-1")...)
	checkRefusal("nodes/metadata-2/state/marker.format-version.*", raisePebbleVersion, killNode("metadata-2")...)
	checkRefusal(authorityName+"/credentials.pem", raiseCredentialsVersion, killNode("storage-3")...)
	checkRefusal("layout.json", raiseJSONVersion, "up", "--dir", ".")
}

func TestNewerJoinTokenIsRefused(t *testing.T) {
	_, err := pki.ParseJoinToken("tessera-join-2.AA.AA.AA")
	require.ErrorContains(t, err, "tessera-join-1.")
}

func TestNewerPeerIsRefused(t *testing.T) {
	pool := rpc.NewPool(rpc.PoolOptions{Dial: func(context.Context, string) (net.Conn, error) {
		local, peer := net.Pipe()
		t.Cleanup(func() { peer.Close() })
		go func() { _, _ = peer.Write([]byte{4: 4, 15: 0}) }() // A frame header of version 4.
		return local, nil
	}})
	defer pool.Close()
	require.ErrorContains(t, pool.Call(t.Context(), "peer", 1, nil, nil), "protocol version 4")
}

func hashFiles(t *testing.T, directory string) map[string]string {
	hashes := map[string]string{}
	for path, content := range readFiles(t, directory) {
		hashes[path] = block.Sum(content).String()
	}
	return hashes
}

func editFile(t *testing.T, path string, edit func(content []byte)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// raiseJSONVersion also changes the type of every other field.
func raiseJSONVersion(t *testing.T, path string) {
	editJSON(t, path, func(object map[string]any) {
		for name, value := range object {
			object[name] = []any{value}
		}
		object["format_version"] = 7
	})
}

func raiseDirectoryVersion(t *testing.T, path string) {
	raiseJSONVersion(t, path)
	markerPath := findPaths(t, filepath.Dir(path), "identity+3+*")[0]
	require.NoError(t, os.Rename(markerPath, strings.Replace(markerPath, "identity+3+", fmt.Sprintf("identity+%d+", api.LatestClusterVersion+1), 1)))
}

func raiseCredentialsVersion(t *testing.T, path string) {
	const firstLine = "-----BEGIN TESSERA CHECKSUM-----\n"
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), firstLine, firstLine+"Format-Version: 2\n\n", 1)), 0o600))
}

func raiseRaftLogVersion(t *testing.T, path string) {
	editFile(t, path, func(content []byte) {
		binary.BigEndian.PutUint32(content[4:], 3)
		binary.BigEndian.PutUint32(content[16:], crc32.Checksum(content[:16], castagnoliTable))
	})
}

func raisePebbleVersion(t *testing.T, path string) {
	require.NoError(t, os.Rename(path, strings.TrimSuffix(path, filepath.Ext(path))+".200"))
}

// raiseSegmentVersion changes the first record, and removes the summary so that the segment is scanned.
func raiseSegmentVersion(t *testing.T, path string) {
	require.NoError(t, os.RemoveAll(strings.TrimSuffix(path, ".seg")+".sum"))
	editFile(t, path, func(content []byte) {
		if len(content) > 0 {
			raiseMagicVersion(content[:48])
		}
	})
}

func raiseSummaryVersion(t *testing.T, path string) { editFile(t, path, raiseMagicVersion) }

// raiseMagicVersion changes a record header or a summary. Both end with their checksum.
func raiseMagicVersion(encoded []byte) {
	encoded[3] = 3
	checksumOffset := len(encoded) - 4
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc32.Checksum(encoded[:checksumOffset], castagnoliTable))
}

func raiseBackupVersion(t *testing.T, path string) {
	require.NoError(t, atomicfile.Write(path, 0o600, func(file *os.File) error {
		compressor, err := zstd.NewWriter(file)
		require.NoError(t, err)
		_, err = protodelim.MarshalTo(compressor, &backuppb.Header{FormatVersion: 2})
		return errors.Join(err, compressor.Close())
	}))
}
