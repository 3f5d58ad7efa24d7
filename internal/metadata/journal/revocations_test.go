package journal_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

func TestNoRequestByHashReachesAFileWhosePurgeWasInterrupted(t *testing.T) {
	for _, blockCount := range []int{1, block.PageLength + 1} {
		blocks := newBlocks("secret", blockCount)
		for name, check := range map[string]func(f *fixture){
			"block": func(f *fixture) {
				missing, err := f.client.FindMissingBlocks(f.ctx, f.viewer, blocks[:1])
				require.NoError(f, err)
				require.Len(f, missing, 1)
			},
			"page": func(f *fixture) {
				_, err := f.client.ReadPage(f.ctx, f.viewer, blocks.PageHashes()[0])
				f.requireProblem(err, api.CodeMissingBlocks)
			},
			"claim": func(f *fixture) {
				_, err := f.client.Commit(f.ctx, f.editor, shard.Commit{Operations: []api.Operation{newPut("copy", 0, blocks[:1])}})
				f.requireProblem(err, api.CodeMissingBlocks)
			},
			"page claim": func(f *fixture) {
				f.requireRefusal(api.CodeMissingBlocks, api.Operation{Op: api.OpPut, Path: "copy", Pages: blocks.PageHashes()})
			},
		} {
			t.Run(fmt.Sprint(name, blockCount), func(t *testing.T) {
				f := newFixture(t)
				f.mustCommit(f.stagePages("secret", blocks))
				_, err := f.client.Purge(f.ctx, f.owner, "", "secret")
				require.NoError(t, err)
				check(f)
			})
		}
	}
}

func TestRepeatedPurgeSucceedsWithoutAnEntryOrAnAuditRecord(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("secret", 0, newBlocks("secret", 1)))
	expected, err := f.client.Purge(f.ctx, f.owner, "", "secret")
	require.NoError(t, err)
	actual, err := f.client.Purge(f.ctx, f.owner, "", "secret")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Len(t, f.readJournal(), 2)
	require.Len(t, f.listRevocations(), 1)
}

// delayingTransport fails the first command, and retains it.
type delayingTransport struct {
	*shardtest.Transport
	delayed *journalpb.Command
}

func (d *delayingTransport) Execute(_ context.Context, _ int, command *journalpb.Command) (*journalpb.Result, error) {
	d.delayed = command
	return nil, context.DeadlineExceeded
}

func TestDelayedGrantDoesNotUndoALaterRemoval(t *testing.T) {
	for _, user := range []string{"vera", "nobody"} {
		f := newFixture(t)
		transport := &delayingTransport{Transport: f.transport}
		delaying := shard.NewClientWithTransport(transport, func() shard.Cluster { return shard.Cluster{ShardCount: 1, Version: api.LatestClusterVersion} })
		require.Error(t, delaying.SetMember(f.ctx, f.owner, user, api.RoleEditor))
		require.NoError(t, f.client.RemoveMember(f.ctx, f.owner, user))
		_, err := f.transport.Execute(f.ctx, 0, transport.delayed)
		require.NoError(t, err)
		require.Empty(t, f.getRole(user))
	}
}

func (f *fixture) getRole(user string) api.Role {
	namespace, _ := f.client.GetNamespace(f.ctx, shard.Scope{Namespace: f.owner.Namespace, User: user})
	return namespace.Role
}

func (f *fixture) listRevocations() (revocations []*shard.Revocation) {
	records, hasMore, err := f.client.ListAuditRecords(f.ctx, 0, nil)
	require.NoError(f, err)
	require.False(f, hasMore)
	for _, record := range records {
		if record.Revocation != nil {
			revocations = append(revocations, record.Revocation)
		}
	}
	return revocations
}

func TestReplayInAnyOrderLeavesTheLowestRoleSinceTheBackup(t *testing.T) {
	roles := []api.Role{api.RoleViewer, api.RoleEditor, api.RoleOwner}
	for seed := range uint64(100) {
		random, original, restored := rand.New(rand.NewPCG(seed, 0)), newFixture(t), newFixture(t)
		backupStep, expectedIndex := random.IntN(6), 1
		for step := range 8 {
			roleIndex := random.IntN(len(roles))
			require.NoError(t, original.client.SetMember(t.Context(), original.owner, "eric", roles[roleIndex]))
			if expectedIndex = min(expectedIndex, roleIndex); step < backupStep {
				require.NoError(t, restored.client.SetMember(t.Context(), original.owner, "eric", roles[roleIndex]))
				expectedIndex = roleIndex
			}
		}
		revocations := original.listRevocations()
		for _, index := range random.Perm(2 * len(revocations)) {
			require.NoError(t, restored.client.ReplayRevocation(t.Context(), original.owner.Namespace, revocations[index/2]))
		}
		require.Equal(t, roles[expectedIndex], restored.getRole("eric"), "seed %d", seed)
	}
}

func TestReplayKeepsTheOnlyOwnerAndAFileWithALaterRevision(t *testing.T) {
	original, restored := newFixture(t), newFixture(t)
	for _, f := range []*fixture{original, restored} {
		f.mustCommit(newPut("edited", 0, newBlocks("edited", 1)), newPut("unchanged", 0, newBlocks("unchanged", 1)))
	}
	original.mustCommit(newPut("edited", 1, newBlocks("lost", 1)))
	restored.now = restored.now.Add(time.Second)
	restored.mustCommit(newPut("edited", 1, newBlocks("later", 1)))
	for _, path := range []string{"edited", "unchanged"} {
		_, err := original.client.Purge(t.Context(), original.owner, "", path)
		require.NoError(t, err)
	}
	require.NoError(t, original.client.SetMember(t.Context(), original.owner, "eric", api.RoleOwner))
	require.NoError(t, original.client.SetMember(t.Context(), original.owner, "olga", api.RoleViewer))
	var codes []api.Code
	for _, revocation := range original.listRevocations() {
		codes = append(codes, api.GetCode(restored.client.ReplayRevocation(t.Context(), original.owner.Namespace, revocation)))
	}
	require.Equal(t, []api.Code{api.CodeInvalidState, "", api.CodeInvalidState}, codes)
	require.Equal(t, newBlockSet(append(newBlocks("edited", 1), newBlocks("later", 1)...)), restored.listReferences())
	require.Equal(t, api.RoleOwner, restored.getRole("olga"))
}
