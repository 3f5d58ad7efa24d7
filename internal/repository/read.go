package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// readRetryDelays separate the reads of an object that the store fails to read. Tests shorten them.
var readRetryDelays = []time.Duration{0, 200 * time.Millisecond, time.Second, 3 * time.Second}

// readRange returns a *DamageError only if the store has answered. Any other error says nothing about the object.
func (r *Repository) readRange(ctx context.Context, name string, offset int64, buffer []byte) error {
	err := r.store.Read(ctx, name, offset, buffer)
	if errors.Is(err, objectstore.ErrReadFailed) {
		err = r.repeatRead(ctx, name, offset, buffer)
	}
	if errors.Is(err, objectstore.ErrUnreadable) {
		return &DamageError{name, err}
	} else if err != nil {
		return fmt.Errorf("read repository object %s: %w", name, err)
	}
	return nil
}

// repeatRead tells a damaged object from a failing store, which report the same errors. It returns
// objectstore.ErrUnreadable if every read of the object fails, and a read of a key succeeds after each of them.
func (r *Repository) repeatRead(ctx context.Context, name string, offset int64, buffer []byte) (err error) {
	delays, isStoreWorking := readRetryDelays, true
	if _, hasFailed := r.failedNames.Load(name); hasFailed { // Each block of a damaged pack is read by itself.
		delays = delays[:1]
	}
	for _, delay := range delays {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		if err = r.store.Read(ctx, name, offset, buffer); !errors.Is(err, objectstore.ErrReadFailed) {
			return err
		}
		isStoreWorking = isStoreWorking && slices.ContainsFunc(keyNames, func(keyName string) bool {
			return keyName != name && r.store.Read(ctx, keyName, 0, make([]byte, 1)) == nil
		})
	}
	if !isStoreWorking {
		return err
	}
	r.failedNames.Store(name, true)
	return fmt.Errorf("%w: %w", objectstore.ErrUnreadable, err)
}
