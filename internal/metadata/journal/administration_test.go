package journal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

func TestAdministratorChangesMembersAndBreaksLocksButReadsNoContent(t *testing.T) {
	f := newFixture(t)
	administrator, blocks := f.getAdministrator(), newBlocks("secret", 1)
	f.mustCommit(newPut("secret", 0, blocks))
	_, err := f.client.AcquireLock(f.ctx, f.editor, "secret")
	require.NoError(t, err)

	for name, send := range map[string]func() error{
		"open": func() error {
			_, _, err := f.client.OpenFile(f.ctx, administrator, shard.Selector{Path: "secret"})
			return err
		},
		"tree":    func() error { _, err := f.client.ListTree(f.ctx, administrator, 0, shard.Pagination{}); return err },
		"journal": func() error { _, err := f.client.ReadJournal(f.ctx, administrator, 0, 0, 0); return err },
		"blocks":  func() error { _, err := f.client.FindMissingBlocks(f.ctx, administrator, blocks); return err },
		"commit":  func() error { _, err := f.tryCommit(administrator, "", newPut("other", 0, nil)); return err },
		"lock":    func() error { _, err := f.client.AcquireLock(f.ctx, administrator, "secret"); return err },
	} {
		require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(send()), name)
	}
	released, err := f.client.ReleaseLock(f.ctx, administrator, "secret", true)
	require.NoError(t, err)
	require.Equal(t, f.editor.User, released.User)
	require.NoError(t, f.client.SetMember(f.ctx, administrator, f.editor.User, api.RoleOwner))
	require.NoError(t, f.client.RemoveMember(f.ctx, administrator, f.owner.User))
	f.requireProblem(f.client.RemoveMember(f.ctx, administrator, f.editor.User), api.CodeInvalidState)
	members, err := f.client.ListMembers(f.ctx, administrator)
	require.NoError(t, err)
	require.Equal(t, []api.Member{{User: "eric", Role: api.RoleOwner}, {User: "vera", Role: api.RoleViewer}}, members)
}

func TestNamespaceUpdateRequiresItsRight(t *testing.T) {
	f := newFixture(t)
	f.requireProblem(f.client.UpdateNamespace(f.ctx, f.editor, api.UpdateNamespaceRequest{Name: new("other")}), api.CodeForbidden)
	f.requireProblem(f.client.UpdateNamespace(f.ctx, f.editor, api.UpdateNamespaceRequest{IsArchived: new(true)}), api.CodeForbidden)
	for _, quotaBytes := range []int64{0, 1} {
		f.requireProblem(f.client.UpdateNamespace(f.ctx, f.owner, api.UpdateNamespaceRequest{QuotaBytes: &quotaBytes}), api.CodeForbidden)
	}
	f.requireProblem(f.client.UpdateNamespace(f.ctx, f.getAdministrator(), api.UpdateNamespaceRequest{QuotaBytes: new(int64(-1))}), api.CodeInvalidRequest)
	_, err := f.client.PurgeSuperseded(f.ctx, f.owner, nil, f.now)
	f.requireProblem(err, api.CodeForbidden)

	home := shard.Scope{Namespace: api.DeriveHomeNamespaceID("olga"), User: "olga"}
	_, err = f.client.CreateNamespace(f.ctx, home, "olga")
	require.NoError(t, err)
	f.requireProblem(f.client.UpdateNamespace(f.ctx, home, api.UpdateNamespaceRequest{Name: new("other")}), api.CodeInvalidState)
}

func TestRenameTakesNoNameFromAnotherNamespace(t *testing.T) {
	f := newFixture(t)
	_, err := f.tryCommit(f.editor, "", newPut("early", 0, nil))
	require.NoError(t, err)
	payroll := shard.Scope{Namespace: 8, User: "paul"}
	f.now = f.now.Add(time.Hour)
	_, err = f.client.CreateNamespace(f.ctx, payroll, "payroll")
	require.NoError(t, err)
	require.NoError(t, f.client.SetMember(f.ctx, payroll, f.editor.User, api.RoleEditor))
	selectPayroll := func() (api.Namespace, error) {
		f.now = f.now.Add(time.Hour)
		for _, name := range []string{"project", "payroll"} {
			require.NoError(t, f.client.UpdateNamespace(f.ctx, f.owner, api.UpdateNamespaceRequest{Name: &name}))
		}
		namespaces, err := f.client.ListNamespaces(f.ctx, f.editor.User)
		require.NoError(t, err)
		return api.NamespaceList{Namespaces: namespaces}.SelectByName("payroll")
	}
	_, err = selectPayroll()
	f.requireProblem(err, api.CodeInvalidRequest)

	_, err = f.tryCommit(shard.Scope{Namespace: payroll.Namespace, User: f.editor.User}, "", newPut("salaries", 0, nil))
	require.NoError(t, err)
	selected, err := selectPayroll()
	require.NoError(t, err)
	require.Equal(t, payroll.Namespace, selected.ID)
}

func TestArchivedNamespaceIsReadOnlyUntilItIsUnarchived(t *testing.T) {
	f := newFixture(t)
	saved := newPut("a", 0, newBlocks("a", 1))
	expected, err := f.tryCommit(f.owner, "before", saved)
	require.NoError(t, err)
	require.NoError(t, f.client.UpdateNamespace(f.ctx, f.owner, api.UpdateNamespaceRequest{IsArchived: new(true)}))

	f.requireRefusal(api.CodeNamespaceArchived, newDelete("a", 1))
	_, err = f.client.AcquireLock(f.ctx, f.owner, "a")
	f.requireProblem(err, api.CodeNamespaceArchived)
	_, err = f.client.StagePage(f.ctx, f.owner, newBlocks("b", 1), f.newPins())
	f.requireProblem(err, api.CodeNamespaceArchived)
	repeated, err := f.tryCommit(f.owner, "before", saved)
	require.NoError(t, err)
	require.Equal(t, expected, repeated)
	require.Len(t, f.readBlocks(shard.Selector{Path: "a"}), 1)

	require.NoError(t, f.client.UpdateNamespace(f.ctx, f.owner, api.UpdateNamespaceRequest{IsArchived: new(false)}))
	f.mustCommit(newDelete("a", 1))
}

func TestQuotaFollowsTheIdempotencyCheckAndRecordsNoRefusal(t *testing.T) {
	f := newFixture(t)
	first, second := newBlocks("first", 3), newBlocks("second", 3)
	_, err := f.tryCommit(f.owner, "first", newPut("d/first", 0, first))
	require.NoError(t, err)
	f.setQuota(1)

	_, err = f.tryCommit(f.owner, "first", newPut("d/first", 0, first))
	require.NoError(t, err)
	operations := []api.Operation{newPut("duplicate", 0, first), newPut("second", 0, second)}
	_, err = f.tryCommit(f.owner, "second", operations...)
	require.Equal(t, new(1), f.requireProblem(err, api.CodeQuotaExceeded).OperationIndex)
	f.mustCommit(newDelete("d", 1))
	usage, err := f.client.MeasureUsage(f.ctx, f.viewer)
	require.NoError(t, err)
	require.Equal(t, api.Usage{Namespace: 7, Name: "project", HistoricalBytes: first.Size(), TotalBytes: first.Size(), QuotaBytes: 1}, usage)

	f.setQuota(first.Size() + second.Size())
	_, err = f.tryCommit(f.owner, "second", operations...)
	require.NoError(t, err)
}

func TestUsageOfAFileWithMorePagesThanOneQueryHolds(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks("long", 33*block.PageLength+1)
	f.mustCommit(f.stagePages("long", blocks))
	f.setQuota(1)
	usage, err := f.client.MeasureUsage(f.ctx, f.viewer)
	require.NoError(t, err)
	require.Equal(t, api.Usage{Namespace: 7, Name: "project", FileCount: 1, CurrentBytes: blocks.Size(), TotalBytes: blocks.Size(), QuotaBytes: 1}, usage)
	summary, err := f.client.GetSummary(f.ctx, f.viewer)
	require.NoError(t, err)
	require.Equal(t, blocks.Size(), *summary.StoredBytes)
}

func TestListOfAllNamespacesHasEachMatchOnce(t *testing.T) {
	client := shardtest.NewClient(3, time.Now)
	idsByFilter := map[shard.NamespaceFilter][]api.NamespaceID{}
	for index := range 200 {
		scope := shard.Scope{Namespace: api.NamespaceID(1 + index*index), User: fmt.Sprint("user", index%7)}
		_, err := client.CreateNamespace(t.Context(), scope, fmt.Sprint("Caf\u00e9 ", index%5))
		require.NoError(t, err)
		text := fmt.Sprint("FE\u0301 ", index%5)
		for _, filter := range []shard.NamespaceFilter{{}, {Text: text}, {Member: scope.User}, {Text: text, Member: scope.User}, {Text: scope.Namespace.String()}} {
			idsByFilter[filter] = append(idsByFilter[filter], scope.Namespace)
		}
	}
	for filter, expected := range idsByFilter {
		var actual []api.NamespaceID
		for pagination, hasMore := (shard.Pagination{Limit: 1 + len(expected)/3}), true; hasMore; hasMore = pagination.Token != "" {
			page, err := client.ListAllNamespaces(t.Context(), filter, pagination)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Namespaces), pagination.Limit)
			for _, summary := range page.Namespaces {
				require.Len(t, summary.Owners, 1)
				actual = append(actual, summary.ID)
			}
			pagination.Token = page.NextPageToken
		}
		require.Equal(t, expected, actual, "%+v", filter)
	}
}

func TestSummaryHasAnOwnerWhoFollowsThousandsOfMembers(t *testing.T) {
	client, scope := shardtest.NewClient(1, time.Now), shard.Scope{Namespace: 1, User: "zoe"}
	_, err := client.CreateNamespace(t.Context(), scope, "campaign")
	require.NoError(t, err)
	for index := range 2000 {
		change := shard.MemberChange{Principal: fmt.Sprint("editor", index), Request: api.SetMemberRequest{Role: new(api.RoleEditor)}, Now: time.Now()}
		_, err = client.ChangeMember(t.Context(), scope, change)
		require.NoError(t, err)
	}
	page, err := client.ListAllNamespaces(t.Context(), shard.NamespaceFilter{}, shard.Pagination{})
	require.NoError(t, err)
	require.Equal(t, []string{"zoe"}, page.Namespaces[0].Owners)
}

func TestReplayOfASupersededPurgeErasesOnlyTheSameSupersededVersions(t *testing.T) {
	// saveVersions saves "a" and "b" at seqs 1 and 2, and overwrites them at the next overwriteCount seqs.
	saveVersions := func(startDelay time.Duration, overwriteCount int) *fixture {
		f := newFixture(t)
		f.now = f.now.Add(startDelay)
		for index := range 2 + overwriteCount {
			f.now = f.now.Add(time.Hour)
			f.mustCommit(newPut(string(rune('a'+index%2)), api.Seq(max(index-1, 0)), newBlocks(fmt.Sprint(index), 40)))
		}
		return f
	}
	original := saveVersions(0, 2)
	journalBefore := original.readJournal()
	require.Len(t, original.purgeVersions(original.now, api.Version{FileID: 2, Revision: 1}, api.Version{FileID: 3, Revision: 2}), 2)
	require.Equal(t, journalBefore, original.readJournal())
	revocations := original.listRevocations()
	require.Len(t, revocations, 1)
	replay := func(f *fixture) (isPurged [2]bool) {
		require.NoError(t, f.client.ReplayRevocation(f.ctx, f.owner.Namespace, revocations[0]))
		require.Empty(t, f.listRevocations())
		for index, file := range f.listTree(2, 10) {
			isPurged[index] = file.IsContentPurged
		}
		return isPurged
	}
	require.Equal(t, [2]bool{true, true}, replay(saveVersions(0, 2)))
	require.Equal(t, [2]bool{false, false}, replay(saveVersions(-time.Minute, 2)), "another history has the same revision numbers")

	lostSuccessor := saveVersions(0, 1)
	require.Equal(t, [2]bool{true, false}, replay(lostSuccessor))
	lostSuccessor.now = original.now.Add(time.Hour)
	lostSuccessor.mustCommit(newPut("b", 2, nil))
	require.Equal(t, [2]bool{true, false}, replay(lostSuccessor), "the new history superseded it after the cutoff")
}

func TestSupersededPurgeIsRefusedBeyondTheLimitOfOpenConflicts(t *testing.T) {
	const limit, batchLength = 20_000, 1000
	f, original := newFixture(t), api.Version{FileID: 2, Revision: 1}
	f.mustCommit(newPut("original", 0, nil))
	createCopies := func(firstIndex, count int) {
		operations := make([]api.Operation, count)
		for index := range operations {
			operations[index] = newPut(fmt.Sprint("copy", firstIndex+index), 0, nil)
			operations[index].ConflictOf = original.FileID
		}
		f.mustCommit(operations...)
	}
	for firstIndex := 0; firstIndex < limit; firstIndex += batchLength {
		createCopies(firstIndex, batchLength)
	}
	require.Empty(t, f.purgeVersions(f.now, original))

	createCopies(limit, 1)
	_, err := f.client.PurgeSuperseded(f.ctx, f.getAdministrator(), []api.Version{original}, f.now)
	f.requireProblem(err, api.CodeInvalidState)
	_, err = f.client.ListSuperseded(f.ctx, f.getAdministrator(), shard.Selector{}, f.now, shard.Pagination{})
	f.requireProblem(err, api.CodeInvalidState)
}

func FuzzUnpackVersions(f *testing.F) {
	f.Add([]byte{4, 2, 1, 2, 2, 0x80, 1})
	f.Fuzz(func(t *testing.T, packed []byte) {
		for _, version := range journal.UnpackVersions(packed) {
			require.NotZero(t, version.TimeCheck)
		}
	})
}
