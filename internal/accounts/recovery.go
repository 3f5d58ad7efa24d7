package accounts

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

const recentRevocationsTimeout = 2 * time.Second

// ReadRecentRevocations returns commands that repeat every loss of access among the recent account changes of the
// running nodes in clusterMap. Those nodes forget the changes in a new history, so a forced recovery reads them first.
func (c *Client) ReadRecentRevocations(ctx context.Context, clusterMap *clustermap.Map) (commands []*controlpb.Command) {
	ctx, cancel := context.WithTimeout(ctx, recentRevocationsTimeout)
	defer cancel()
	users, revokedDevices := map[string]*User{}, map[string]*Device{}
	var mutex sync.Mutex
	var reads sync.WaitGroup
	for _, peer := range listAccountPeers(clusterMap) {
		reads.Go(func() {
			changes := c.readAllRecentChanges(ctx, peer.Address)
			mutex.Lock()
			defer mutex.Unlock()
			for _, change := range changes {
				if user := change.User; user.GetChangedAt() > users[user.GetName()].GetChangedAt() {
					users[user.Name] = user
				}
				if change.Device.GetIsRevoked() {
					revokedDevices[change.Device.Id] = change.Device
				}
			}
		})
	}
	reads.Wait()
	for _, device := range revokedDevices {
		commands = append(commands, &controlpb.Command{
			RevokeDevice: &Device{Id: device.Id, User: device.User},
			AuditEvent:   &AuditEvent{Action: "device.revoke", Target: device.User + "/" + device.Id, Detail: "repeated after a forced recovery"},
		})
	}
	for _, user := range users {
		update := &controlpb.UserUpdate{Name: user.Name, EnabledUnixMs: user.EnabledUnixMs, PromotedUnixMs: user.PromotedUnixMs}
		if user.IsDisabled {
			update.IsDisabled = new(true)
		}
		if !user.IsAdministrator {
			update.IsAdministrator = new(false)
		}
		commands = append(commands, &controlpb.Command{UpdateUser: update})
	}
	return commands
}

// readAllRecentChanges returns nil if the node at address does not answer.
func (c *Client) readAllRecentChanges(ctx context.Context, address string) []*controlpb.AccountChange {
	var history, changes controlpb.Changes
	if c.pool.Call(ctx, address, MethodReadRecentAccounts, &controlpb.Position{}, &history) != nil ||
		c.pool.Call(ctx, address, MethodReadRecentAccounts, &controlpb.Position{HistoryId: history.HistoryId, AllowsAccountGap: true}, &changes) != nil {
		return nil
	}
	return changes.AccountDelta.GetChanges()
}
