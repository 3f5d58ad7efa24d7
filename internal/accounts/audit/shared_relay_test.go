package audit

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

// blockedLog accepts no event until unblocked is closed.
type blockedLog struct {
	recordingLog
	mutex     sync.Mutex
	unblocked chan struct{}
}

func (l *blockedLog) AppendAuditEvents(ctx context.Context, events []*accounts.AuditEvent) error {
	<-l.unblocked
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recordingLog.AppendAuditEvents(ctx, events)
}

func TestConcurrentRequestsRelayEachEventOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actionCount = 50
		relay, _ := newRelay(t)
		log := &blockedLog{unblocked: make(chan struct{})}
		relay.Log = log
		shared := SharedRelay{Relay: relay}
		var requests sync.WaitGroup
		for index := range actionCount {
			require.NoError(t, relay.Shards.SetMember(t.Context(), ownerScope, fmt.Sprint(index), api.RoleViewer))
			requests.Go(func() {
				assert.NoError(t, shared.FlushOutbox(t.Context(), 0))
				log.mutex.Lock()
				defer log.mutex.Unlock()
				assert.Greater(t, len(log.events), index, "the flush must include the request's own action")
			})
			synctest.Wait()
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, shared.FlushOutbox(canceled, 0), ErrNotCopied)
		close(log.unblocked)
		requests.Wait()
		require.Len(t, log.events, actionCount)
	})
}
