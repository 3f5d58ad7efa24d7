package repository

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationIsCheckedAgainJustBeforeARepositoryIsCreated(t *testing.T) {
	store, errUnmounted, checkCount := newMemoryStore(), errors.New("the volume is unmounted"), 0
	_, err := (&Backup{Source: newFakeCluster(), Store: store, Password: testPassword, CheckLocation: func(isEmpty bool) error {
		require.True(t, isEmpty)
		if checkCount++; checkCount == 1 { // It precedes the lock.
			return nil
		}
		return errUnmounted
	}}).Run(t.Context())
	require.ErrorIs(t, err, errUnmounted)
	require.Empty(t, store.objects)
}
