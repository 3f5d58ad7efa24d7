package shard

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

type cachedHistory struct {
	HistorySource
	id string
}

func (h cachedHistory) GetCachedHistoryID() string { return h.id }

func TestShardStaysEmptyUntilTheClusterHasAMap(t *testing.T) {
	for historyID, expectedCount := range map[string]int{"": 0, "history": 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), journal.AgeInterval*3/2)
			defer cancel()
			service, attemptCount := &Service{histories: cachedHistory{id: historyID}, replicas: map[multiraft.GroupID]*replica{1: {}}}, 0
			service.advanceAgesPeriodically(ctx, func(uint32) (*endpoint, error) {
				attemptCount++
				return nil, errors.New("no endpoint")
			})
			require.Equal(t, expectedCount, attemptCount)
		})
	}
}
