package load

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

const (
	// sharedAuditClusterVersion is the first whose gateways have audit.SharedRelay.
	sharedAuditClusterVersion = 5
	// maxRequestsPerGateway is within one user's share of gateway.max_requests, and maxRequestsPerChannel within the credit of a channel.
	maxRequestsPerGateway, maxRequestsPerChannel = 2400, 200
	// maxMembershipGateways is small, because each gateway that adds members also relays the audit events of the others.
	maxMembershipGateways = 3
)

// countSetupRequests returns how many changes of accounts a worker sends to one gateway at once. Each waits for several Raft rounds.
func (g *Generator) countSetupRequests() int {
	return min(max(maxRequestsPerGateway/max(g.options.WorkerCount, 1), parallelism), maxRequestsPerChannel)
}

// addMembers gives each user a membership of their own in each namespace of their devices.
func (g *Generator) addMembers(ctx context.Context) error {
	var added []*member
	for _, space := range g.namespaces {
		if !space.IsRemote {
			added = append(added, space.members[1:]...)
		}
	}
	if len(added) == 0 {
		return nil
	}
	if g.identity.ClusterVersion < sharedAuditClusterVersion { // The cost of a request grows with the number of concurrent ones.
		return runInParallel(ctx, added, func(ctx context.Context, next *member) error {
			return next.addThrough(ctx, next.namespace.members[0].client)
		})
	}
	gateways := g.options.Gateways[:min(len(g.options.Gateways), maxMembershipGateways)]
	group, ctx := errgroup.WithContext(ctx)
	for index, part := range slices.Collect(slices.Chunk(added, (len(added)+len(gateways)-1)/len(gateways))) {
		group.Go(func() error { return g.addMembersAtGateway(ctx, gateways[index], part) })
	}
	return group.Wait()
}

// addMembersAtGateway uses any other gateway if the one at url does not answer.
func (g *Generator) addMembersAtGateway(ctx context.Context, url string, added []*member) error {
	config := g.newClientConfig(g.options.AdministratorToken, 0, nil)
	config.Gateways = []string{url}
	administrator, err := client.New(config)
	if err != nil {
		return err
	}
	defer administrator.Close()
	if _, err := administrator.GetIdentity(ctx); err != nil {
		administrator = g.administrator
	}
	return runWithParallelism(ctx, g.countSetupRequests(), added, func(ctx context.Context, next *member) error { return next.addThrough(ctx, administrator) })
}

func (m *member) addThrough(ctx context.Context, sender *client.Client) error {
	return sender.SetMember(ctx, m.namespace.id, m.user, api.RoleEditor)
}
