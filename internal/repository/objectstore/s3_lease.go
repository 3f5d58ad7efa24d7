package objectstore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// The holder changes the lock object once per interval. Another process takes it after leaseIntervalCount intervals
	// without a change, so no clocks are compared.
	defaultLeaseInterval = 4 * time.Second
	leaseIntervalCount   = 3
	leasePollsPerRenewal = 8
	releaseTimeout       = 10 * time.Second
)

// lease is the content of the lock object. It is zero when released.
type lease struct {
	Owner        [16]byte
	RenewalCount uint64
}

func (s *bucketStore) readLease(ctx context.Context) (current lease, err error) {
	encoded := make([]byte, binary.Size(current))
	if err = s.Read(ctx, lockName, 0, encoded); err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &current)
	} else if errors.Is(err, ErrUnreadable) || errors.Is(err, ErrReadFailed) { // A damaged lock object must not stop every backup.
		err = nil
	}
	return current, err
}

func (s *bucketStore) writeLease(ctx context.Context, next lease) error {
	encoded, _ := binary.Append(nil, binary.BigEndian, next) // Its size is fixed.
	return s.Put(ctx, lockName, encoded)
}

func (s *bucketStore) waitForFreeLease(ctx context.Context) error {
	first, err := s.readLease(ctx)
	current := first
	for range leaseIntervalCount * leasePollsPerRenewal {
		if err != nil || current == (lease{}) {
			return err
		} else if current != first {
			return ErrLocked
		}
		if err = wait.Sleep(ctx, s.leaseInterval/leasePollsPerRenewal); err == nil {
			current, err = s.readLease(ctx)
		}
	}
	return err
}

// Lock lets the later of two simultaneous callers continue: the other one ends at its first renewal.
func (s *bucketStore) Lock(ctx context.Context) (context.Context, func(), error) {
	var held lease
	rand.Read(held.Owner[:])
	err := s.waitForFreeLease(ctx)
	if err == nil {
		err = s.writeLease(ctx, held)
	}
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for wait.Sleep(ctx, s.leaseInterval) == nil {
			if current, err := s.readLease(ctx); err == nil && current.Owner != held.Owner && current != (lease{}) {
				cancel(ErrLocked)
			} else if err == nil {
				held.RenewalCount++
				_ = s.writeLease(ctx, held) // The next renewal repeats it.
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		renewals.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		if current, err := s.readLease(ctx); err == nil && current.Owner == held.Owner {
			_ = s.writeLease(ctx, lease{}) // It expires otherwise.
		}
	}, nil
}
