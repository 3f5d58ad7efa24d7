package journal_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestHeadsEqualThoseOfSingleReads(t *testing.T) {
	const groupID, namespaceCount = 9, 4
	users := []string{"olga", "eric", "nina", "gus"}
	principals := []string{"eric", "nina", shard.FormatGroupPrincipal(groupID)}
	roles := []api.Role{api.RoleViewer, api.RoleEditor}
	for seed := range uint64(5) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		client := f.client.WithGroups(func(user string) ([]uint64, []int64) {
			if user != "gus" {
				return nil, nil
			}
			return []uint64{groupID}, []int64{0}
		})
		var scopes []shard.Scope
		for namespace := range api.NamespaceID(namespaceCount + 1) { // The last one does not exist.
			for _, user := range users {
				scopes = append(scopes, shard.Scope{Namespace: 10 + namespace, User: user})
			}
			if namespace < namespaceCount {
				_, err := client.CreateNamespace(f.ctx, shard.Scope{Namespace: 10 + namespace, User: "olga"}, "project")
				require.NoError(t, err)
			}
		}
		for step := range 40 {
			owner, principal := shard.Scope{Namespace: 10 + api.NamespaceID(random.IntN(namespaceCount)), User: "olga"}, principals[random.IntN(len(principals))]
			var err error
			switch random.IntN(4) {
			case 0:
				_, err = f.tryCommit(owner, "", newPut(fmt.Sprint(step), 0, nil))
			case 1:
				err = client.RemoveMember(f.ctx, owner, principals[random.IntN(2)])
			default:
				request := api.SetMemberRequest{Role: &roles[random.IntN(len(roles))], LifetimeSeconds: new(random.Int64N(10))}
				_, err = client.ChangeMember(f.ctx, owner, shard.MemberChange{Principal: principal, Request: request, Now: f.now})
			}
			require.NoError(t, err)
			f.now = f.now.Add(time.Second)

			heads, err := client.GetHeads(f.ctx, 0, scopes)
			require.NoError(t, err)
			for index, scope := range scopes {
				expected, err := client.GetHead(f.ctx, scope)
				if err != nil {
					f.requireProblem(err, api.CodeNamespaceNotFound)
					expected = shard.Head{}
				}
				require.Equal(t, expected, heads[index], "seed %d, step %d, scope %v", seed, step, scope)
			}
		}
	}
}

func TestHeadsAreNotRequestedFromAnEarlierRelease(t *testing.T) {
	f := newFixture(t)
	client := shard.NewClientWithTransport(f.transport, func() shard.Cluster { return shard.Cluster{ShardCount: 1, Version: 4} })
	_, err := client.GetHeads(f.ctx, 0, []shard.Scope{f.owner})
	f.requireProblem(err, api.CodeUpgradePending)
}
