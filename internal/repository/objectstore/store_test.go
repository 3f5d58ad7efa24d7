package objectstore

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/s3test"
)

func listSizes(t *testing.T, store Store, directory string) map[string]int64 {
	sizes := map[string]int64{}
	require.NoError(t, store.List(t.Context(), directory, func(name string, size int64) error {
		sizes[name] = size
		return nil
	}))
	return sizes
}

func checkStore(t *testing.T, open func() Store) {
	ctx, store := t.Context(), open()
	require.Empty(t, listSizes(t, store, ""))
	_, unlock, err := store.Lock(ctx)
	require.NoError(t, err)
	_, _, err = open().Lock(ctx)
	require.ErrorIs(t, err, ErrLocked)

	require.NoError(t, store.Create(ctx, "keys/0", []byte("first")))
	require.ErrorIs(t, store.Create(ctx, "keys/0", []byte("second")), fs.ErrExist)
	require.NoError(t, store.Put(ctx, "packs/ab/c", []byte("0123456789")))
	require.NoError(t, store.Put(ctx, "packs2/d", []byte("x")))
	require.Equal(t, map[string]int64{"packs/ab/c": 10}, listSizes(t, store, "packs"))
	require.Equal(t, map[string]int64{"keys/0": 5, "packs/ab/c": 10, "packs2/d": 1}, listSizes(t, store, ""))
	buffer := make([]byte, 4)
	require.NoError(t, store.Read(ctx, "packs/ab/c", 6, buffer))
	require.Equal(t, "6789", string(buffer))
	require.ErrorIs(t, store.Read(ctx, "packs/ab/c", 7, buffer), ErrUnreadable)
	require.ErrorIs(t, store.Read(ctx, "packs/ab/c", 20, buffer), ErrUnreadable)
	require.ErrorIs(t, store.Read(ctx, "packs/ab/absent", 0, buffer), ErrUnreadable)

	ended, cancel := context.WithCancel(ctx)
	cancel()
	require.ErrorIs(t, store.List(ended, "", func(string, int64) error { return nil }), context.Canceled)
	unlock()
	_, unlock, err = open().Lock(ctx)
	require.NoError(t, err)
	unlock()
}

func TestDirectoryStore(t *testing.T) {
	root := filepath.Join(t.TempDir(), "new", "repository")
	checkStore(t, func() Store { return &directoryStore{root: root} })

	unfinishedPath := filepath.Join(root, stagingName, "unfinished")
	require.NoError(t, os.MkdirAll(filepath.Dir(unfinishedPath), 0o700))
	require.NoError(t, os.WriteFile(unfinishedPath, nil, 0o600))
	store := &directoryStore{root: root}
	_, unlock, err := store.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.NoFileExists(t, unfinishedPath)
	require.NoError(t, os.RemoveAll(root))
	require.Error(t, store.Put(t.Context(), "packs/ab/c", nil), "the volume is gone")
}

func TestBucketStore(t *testing.T) {
	server, ctx := s3test.Start(t), t.Context()
	open := func(location string, leaseInterval time.Duration) *bucketStore {
		store, err := Open("s3://"+location, server.GetVariable)
		require.NoError(t, err)
		store.(*bucketStore).leaseInterval = leaseInterval
		return store.(*bucketStore)
	}
	t.Run("common behavior", func(t *testing.T) {
		require.NoError(t, open(s3test.Bucket+"/a/bc", time.Hour).Put(ctx, "neighbor", []byte("x")))
		leaseInterval := 50 * time.Millisecond
		checkStore(t, func() Store {
			defer func() { leaseInterval = 4 * time.Second }() // The holder renews far more often than the others require.
			return open(s3test.Bucket+"/a/b/", leaseInterval)
		})
	})
	t.Run("the lease of a dead process expires, and its paused holder stops", func(t *testing.T) {
		store := open(s3test.Bucket+"/lease", 20*time.Millisecond)
		require.NoError(t, store.writeLease(ctx, lease{Owner: [16]byte{1}}))
		lockContext, unlock, err := store.Lock(ctx)
		require.NoError(t, err)
		defer unlock()
		for lockContext.Err() == nil { // A renewal can overwrite one write.
			require.NoError(t, store.writeLease(ctx, lease{Owner: [16]byte{2}}))
		}
		require.ErrorIs(t, context.Cause(lockContext), ErrLocked)
	})
	t.Run("retention only grows", func(t *testing.T) {
		store, endTime := open(s3test.LockedBucket, time.Hour), time.Now().Add(2*time.Hour).Truncate(time.Second)
		require.NoError(t, store.Put(ctx, "pack", []byte("x")))
		for _, requested := range []time.Time{endTime.Add(-time.Hour), endTime, endTime.Add(-time.Hour)} {
			require.NoError(t, store.Retain(ctx, "pack", requested))
		}
		_, actual, err := server.Client.GetObjectRetention(ctx, s3test.LockedBucket, "pack", "")
		require.NoError(t, err)
		require.True(t, endTime.Equal(*actual))
		require.Error(t, open(s3test.Bucket+"/a/bc", time.Hour).Retain(ctx, "neighbor", endTime))
	})
	t.Run("a refusal is not damage", func(t *testing.T) {
		variables := maps.Clone(server.Variables)
		variables["AWS_SECRET_ACCESS_KEY"] = "wrong-secret"
		store, err := Open("s3://"+s3test.Bucket, func(name string) string { return variables[name] })
		require.NoError(t, err)
		for _, refusing := range []Store{store, open("absent-bucket", time.Hour)} {
			err := refusing.Read(ctx, "a/bc/neighbor", 0, make([]byte, 1))
			require.Error(t, err)
			require.NotErrorIs(t, err, ErrUnreadable)
			require.Error(t, refusing.List(ctx, "", func(string, int64) error { return nil }))
		}
	})
}

func TestBucketNeedsAnExplicitEndpointAndCredentials(t *testing.T) {
	complete := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:9/\r\n", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
	_, err := Open("s3://bucket/prefix", func(name string) string { return complete[name] })
	require.NoError(t, err)
	for absentName := range complete {
		variables := maps.Clone(complete)
		delete(variables, absentName)
		_, err := Open("s3://bucket/prefix", func(name string) string { return variables[name] })
		require.ErrorContains(t, err, absentName)
	}
	for _, location := range []string{"", "s3://", "s3:/bucket", "gs://bucket"} {
		_, err := Open(location, func(name string) string { return complete[name] })
		require.Error(t, err, location)
	}
}
