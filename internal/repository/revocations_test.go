package repository

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// recoveringCluster answers the first incompleteCount requests for revocations with an incomplete list.
type recoveringCluster struct {
	*fakeCluster
	incompleteCount int
}

func (c *recoveringCluster) ListBackupRevocations(context.Context, string) (api.BackupRevocations, error) {
	c.incompleteCount--
	return api.BackupRevocations{IsIncomplete: c.incompleteCount >= 0}, nil
}

func TestIncompleteRevocationsFailThePoint(t *testing.T) {
	for incompleteCount, isStored := range map[int]bool{2: true, 100: false} {
		store := newMemoryStore()
		_, err := (&Backup{Source: &recoveringCluster{newFakeCluster(), incompleteCount}, Store: store, Password: testPassword}).Run(t.Context())
		require.Equal(t, isStored, err == nil, err)
		require.Equal(t, isStored, len(store.listNames(pointDirectory)) == 1)
	}
}
