package repository

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxParallelRetentionCount exceeds the number of packs in transfer, because these requests have no body.
const maxParallelRetentionCount = 64

// retainObjects extends the Object Lock of every object in directories, if the backup has a Retention.
func (b *Backup) retainObjects(ctx context.Context, directories ...string) error {
	return b.retainEach(ctx, func(ctx context.Context, retain func(name string)) (err error) {
		for index := 0; index < len(directories) && err == nil; index++ {
			err = b.Store.List(ctx, directories[index], func(name string, _ int64) error {
				retain(name)
				return nil
			})
		}
		return err
	})
}

// retainNames is retainObjects for single objects.
func (b *Backup) retainNames(ctx context.Context, names ...string) error {
	return b.retainEach(ctx, func(_ context.Context, retain func(name string)) error {
		for _, name := range names {
			retain(name)
		}
		return nil
	})
}

func (b *Backup) retainEach(ctx context.Context, listNames func(ctx context.Context, retain func(name string)) error) error {
	if b.Retention == 0 {
		return nil
	}
	endTime := time.Now().Add(b.Retention).Truncate(time.Second).Add(time.Second)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxParallelRetentionCount)
	listError := listNames(ctx, func(name string) {
		tasks.Go(func() error {
			if err := b.Store.Retain(ctx, name, endTime); err != nil {
				return fmt.Errorf("extend the Object Lock of %s: %w", name, err)
			}
			return nil
		})
	})
	return cmp.Or(tasks.Wait(), listError)
}
