package admin_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func setGatewayBlocked(h *controltest.Harness, isBlocked bool) {
	for _, nodeID := range controltest.MetadataIDs {
		h.Network.SetBlocked(h.Gateway.Runtime.NodeID, nodeID, isBlocked)
	}
}

func TestAbandonedSettingDoesNotUndoALaterOne(t *testing.T) {
	for blockedAttempt := 1; blockedAttempt <= 2; blockedAttempt++ {
		controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
			other := h.StartProcess(h.NewRuntime(node.RoleGateway, "gateway-1", ""))
			require.NoError(t, other.WaitReady(t.Context()))
			suspension := map[string]string{clustermap.GCSuspended.Key: "true"}
			require.NoError(t, h.Gateway.Admin.UpdateSettings(t.Context(), suspension))
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			attemptCount := 0
			setGatewayBlocked(h, blockedAttempt == 1)
			ctx = accounts.WithRequesterCheck(ctx, func() error {
				attemptCount++
				setGatewayBlocked(h, attemptCount >= blockedAttempt)
				return nil
			})
			require.Error(t, h.Gateway.Admin.UpdateSettings(ctx, map[string]string{clustermap.GCSuspended.Key: "false"}))
			require.NoError(t, other.Admin.UpdateSettings(t.Context(), suspension)) // It changes no value.
			setGatewayBlocked(h, false)
			time.Sleep(10 * time.Second)
			require.True(t, h.GetMap().GCSuspended)
		})
	}
}

func TestConcurrentSettingsAreAllStored(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		var updates errgroup.Group
		for index := range 20 {
			updates.Go(func() error {
				return h.Gateway.Admin.UpdateSettings(t.Context(), map[string]string{"repair.out_delay": fmt.Sprint(index+1, "h")})
			})
		}
		require.NoError(t, updates.Wait())
	})
}

func TestDelayedAccountCommandNeedsAnotherCheckOfItsRequester(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		actor, errDemoted, startTime := h.Authenticate(controltest.AdministratorToken), errors.New("the requester is demoted"), time.Now()
		ctx := accounts.WithRequesterCheck(t.Context(), func() error {
			if time.Since(startTime) > time.Second {
				return errDemoted
			}
			return nil
		})
		setGatewayBlocked(h, true)
		time.AfterFunc(3500*time.Millisecond, func() { setGatewayBlocked(h, false) })
		_, err := h.Gateway.Accounts.CreateUser(ctx, actor, "", "mallory", true)
		require.ErrorContains(t, err, errDemoted.Error())
		_, err = h.Gateway.Accounts.GetUser(t.Context(), "mallory")
		require.ErrorIs(t, err, accounts.ErrUserNotFound)
	})
}
