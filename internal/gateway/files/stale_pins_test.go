package files

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

type unavailableControl struct{ Control }

func (unavailableControl) Refresh(ctx context.Context) (*clustermap.Map, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStalePinsAreRetriedWithoutTheControlGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{control: unavailableControl{}, metrics: &metrics{fenceRetryCount: prometheus.NewCounter(prometheus.CounterOpts{Name: "retries"})}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		results := []error{shard.ErrStalePins, shard.ErrStalePins, nil}
		require.NoError(t, service.retryStalePins(ctx, func() (err error) {
			err, results = results[0], results[1:]
			return err
		}))
	})
}
