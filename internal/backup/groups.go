package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
)

const (
	// maxGroupAttemptCount bounds the downloads of a group that fail after they have begun. Each can take minutes.
	maxGroupAttemptCount = 5
	// maxValueBytes is well above the size of every stored value.
	maxValueBytes = 1 << 30
)

// ForEachGroup calls saveGroup for the shards in parallel, and then for the control group, which must be later than every shard.
func ForEachGroup(ctx context.Context, plan api.BackupPlan, saveGroup func(ctx context.Context, group int) error) error {
	run := func(ctx context.Context, group int) error {
		if err := saveGroup(ctx, group); err != nil {
			return fmt.Errorf("back up group %d: %w", group, err)
		}
		return nil
	}
	shards, shardContext := errgroup.WithContext(ctx)
	shards.SetLimit(max(plan.ParallelCount, 1))
	for group := 1; group < plan.GroupCount; group++ {
		shards.Go(func() error { return run(shardContext, group) })
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	return run(ctx, 0)
}

// DownloadGroup passes the frame of group to save. Unless save fails with an *fs.PathError, it is called again with another snapshot.
func DownloadGroup(ctx context.Context, source Source, plan api.BackupPlan, group int, save func(io.Reader) error) error {
	for attemptCount := 1; ; attemptCount++ {
		hasBegun := false
		err := source.DownloadBackupGroup(ctx, plan.HistoryID, group, func(body io.Reader) error {
			hasBegun = true
			return save(body)
		})
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || isLocal || !hasBegun || attemptCount == maxGroupAttemptCount {
			return err
		}
	}
}

// ReadGroupChunks passes each chunk in the frame of group to receive.
func ReadGroupChunks(input io.Reader, group int, receive func(*Chunk) error) error {
	return readFrames(input, func(messages *bufio.Reader) error {
		_, err := readGroup(messages, uint32(group), receive)
		return err
	})
}

// ReadGroupPairs calls visit for each whole pair in the frame of group, in key order. The slices are valid during the call.
func ReadGroupPairs(input io.Reader, group int, visit func(key, value []byte) error) error {
	// The last pair of a chunk waits, because the next chunk may continue its value.
	var key, value []byte
	hasPair := false
	receive := func(chunk *Chunk) error {
		for index := range chunk.Keys {
			if index == 0 && chunk.IsContinuation {
				if value = append(value[:len(value):len(value)], chunk.Values[0]...); !hasPair || len(value) > maxValueBytes {
					return newDamageError(fmt.Errorf("a chunk of group %d continues no value, or one of over %d bytes", group, maxValueBytes))
				}
				continue
			}
			if hasPair {
				if err := visit(key, value); err != nil {
					return err
				}
			}
			key, value, hasPair = chunk.Keys[index], chunk.Values[index], true
		}
		if chunk.IsLast && hasPair {
			return visit(key, value)
		}
		return nil
	}
	return ReadGroupChunks(input, group, receive)
}
