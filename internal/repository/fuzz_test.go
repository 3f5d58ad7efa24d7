package repository

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
)

// The fuzzers seal or checksum their input, so that it reaches the parsers.

func FuzzKeyObject(f *testing.F) {
	valid := encodeKeyObject(testPassword, make([]byte, keySize), "cluster")
	f.Add(valid[:len(valid)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := sha256.Sum256(body)
		if masterKey, _, err := decodeKeyObject(slices.Concat(body, checksum[:]), testPassword); err == nil {
			require.Len(t, masterKey, keySize)
		}
		_, _, _ = decodeKeyObject(body, testPassword)
	})
}

func FuzzIndex(f *testing.F) {
	f.Add(pack{refs: block.List{block.New([]byte("a")).Ref}}.appendIndexEntry(nil))
	f.Fuzz(func(t *testing.T, index []byte) {
		packs, err := decodeIndex(index)
		encoded := []byte{}
		for _, entry := range packs {
			require.LessOrEqual(t, entry.getSize(), int64(maxObjectSize))
			encoded = entry.appendIndexEntry(encoded)
		}
		require.True(t, err != nil || slices.Equal(index, encoded))
	})
}

func FuzzTrailer(f *testing.F) {
	f.Add(block.New([]byte("a")).AppendPacked(nil), []byte{0, 0, 0, 1}, int64(97))
	opened := &Repository{masterKey: make([]byte, keySize)}
	f.Fuzz(func(t *testing.T, plaintext, suffix []byte, packSize int64) {
		tail := append(opened.getSealer(pack{}.getName()).appendSealed(nil, plaintext, nil), suffix...)
		if decoded, err := opened.decodeTrailer(objectID{}, tail, packSize); err == nil {
			require.Equal(t, packSize, decoded.getSize())
		}
		_, _ = opened.decodeTrailer(objectID{}, suffix, packSize)
	})
}

func FuzzManifestAndMetadata(f *testing.F) {
	cluster := newFakeCluster()
	cluster.addBlocks(3)
	var frame []byte
	require.NoError(f, cluster.DownloadBackupGroup(f.Context(), "", 1, func(body io.Reader) (err error) {
		frame, err = io.ReadAll(body)
		return err
	}))
	part := stream{{"metadata/part", int64(len(frame) + sealOverhead)}}
	valid, _ := json.Marshal(manifest{Summary: Summary{ID: "1-00000000"}, Groups: []stream{part, part}, PurgedBlocks: part})
	f.Add(valid, frame)
	f.Fuzz(func(t *testing.T, encoded, frame []byte) {
		opened := &Repository{store: newMemoryStore(), masterKey: make([]byte, keySize), ParallelCount: 1}
		_, err := opened.putObject(t.Context(), "points/1-00000000", encoded)
		require.NoError(t, err)
		_, err = opened.putObject(t.Context(), "metadata/part", frame)
		require.NoError(t, err)
		if point, err := opened.OpenPoint(t.Context(), ""); err == nil {
			var references externalsort.Sorter
			defer references.Close()
			for group := range point.Groups {
				_ = point.ReadGroup(t.Context(), group, newReferenceCollector(group, &references))
			}
			_ = point.addPurgedBlocks(t.Context(), &references)
			_, _ = point.ListRevocations(t.Context())
		}
	})
}

func FuzzReference(f *testing.F) {
	f.Add(append([]byte("R"), make([]byte, 40)...), []byte{8, 1, 16, 5})
	f.Add([]byte("A"), []byte{8, 4})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if ref, isReference, err := new(journal.ExportedReferenceParser).ParseReference(key, value); isReference && err == nil {
			require.NoError(t, ref.Validate())
			require.Equal(t, ref, parseBlockKey(makeBlockKey(ref)))
		}
	})
}
