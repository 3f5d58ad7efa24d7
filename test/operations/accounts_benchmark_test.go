package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func BenchmarkCreate50000UsersWithDevices(b *testing.B) {
	cluster := testcluster.Start(b, localcluster.Options{MetadataNodeCount: 5, GatewayCount: 4})
	for round := 0; b.Loop(); round++ {
		var creations errgroup.Group
		creations.SetLimit(256)
		for index := range 50000 {
			creations.Go(func() error {
				user, err := cluster.Admin.CreateUser(b.Context(), fmt.Sprintf("user-%d-%d", round, index))
				if err == nil {
					_, err = cluster.Admin.CreateDevice(b.Context(), user.Name, "laptop")
				}
				return err
			})
		}
		require.NoError(b, creations.Wait())
	}
}
