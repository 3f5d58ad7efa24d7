package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// runCommands sends each kind of command to each group through the gateway at url, and compares the replicas.
// A command whose effect depends on the release, and not on the cluster version, makes that comparison fail.
// Add each new kind of command here.
func (f *fixture) runCommands(url string) {
	f.roundCount++
	t, ctx, name := f.t, f.t.Context(), fmt.Sprint("round-", f.roundCount)
	administrator, owner := f.Connect(f.AdminToken, url), f.Connect(f.owner.Token, url)
	_, err := administrator.CreateUser(ctx, name)
	require.NoError(t, err)
	_, err = administrator.CreateInvitation(ctx, name, time.Hour) // The next one replaces it.
	require.NoError(t, err)
	invitation, err := administrator.CreateInvitation(ctx, name, time.Hour)
	require.NoError(t, err)
	device, err := administrator.RedeemInvitation(ctx, invitation, "laptop")
	require.NoError(t, err)
	guest := f.Connect(device.Token, url)
	f.CreateNamespace(owner, name, name)

	for _, namespace := range f.namespaces {
		require.NoError(t, owner.SetMember(ctx, namespace, name, api.RoleEditor))
		session := commandSession{fixture: f, ctx: ctx, administrator: administrator, owner: owner, guest: guest, namespace: namespace, name: name}
		session.changeFiles()
		session.saveConflicts()
		if f.clusterVersion >= api.AdministrationClusterVersion {
			session.purgeVersions()
			session.sendWebDAVRequests(url)
			session.uploadFileSets()
		}
		session.changeAccess()
	}
	// It is slow, so it runs only while the metadata nodes are first rolled, and after the finalization.
	if f.clusterVersion == api.LatestClusterVersion || f.clusterVersion >= api.AdministrationClusterVersion && slices.Contains([]int{2, 3}, f.roundCount) {
		commandSession{fixture: f, ctx: ctx, administrator: administrator, owner: owner, name: name}.saveUnderAQuota()
	}

	require.NoError(t, administrator.RevokeDevice(ctx, name, device.ID))
	for _, isSet := range []bool{true, false} {
		_, err = administrator.UpdateUser(ctx, name, api.UpdateUserRequest{IsAdministrator: &isSet})
		require.NoError(t, err)
		_, err = administrator.UpdateUser(ctx, name, api.UpdateUserRequest{IsDisabled: &isSet})
		require.NoError(t, err)
	}
	_, err = administrator.UpdateSettings(ctx, map[string]string{"limits.namespaces_per_user": fmt.Sprint(1000 + f.roundCount)})
	require.NoError(t, err)
	f.requireEqualReplicas()
}

// commandSession works in the directory name of namespace. The user of guest has the same name.
type commandSession struct {
	*fixture
	ctx                         context.Context
	administrator, owner, guest *client.Client
	namespace                   api.NamespaceID
	name                        string
}

func (s commandSession) getPath(name string) string { return s.name + "/" + name }

func (s commandSession) saveFile(author *client.Client, name string, base api.Seq) api.FileResult {
	s.t.Helper()
	content := fmt.Appendf(nil, "%s of %s after %d", s.getPath(name), s.namespace, base)
	result, err := author.WriteFile(s.ctx, s.namespace, s.getPath(name), base, content)
	require.NoError(s.t, err)
	return result
}

func (s commandSession) applyOperations(operations ...api.Operation) api.FileResult {
	s.t.Helper()
	result, err := s.owner.Apply(s.ctx, s.namespace, operations...)
	require.NoError(s.t, err)
	return result.Files[0]
}

func (s commandSession) changeFiles() {
	first := s.saveFile(s.owner, "cuts/edit.prproj", 0)
	file := s.saveFile(s.guest, "cuts/edit.prproj", first.Revision)
	file = s.applyOperations(api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: s.getPath("cuts/Straße ᎠΣ.prproj")})
	file = s.applyOperations(api.Operation{Op: api.OpRestore, FileID: file.FileID, BaseRevision: file.Revision, SourceRevision: first.Revision})
	last := s.applyOperations(
		api.Operation{Op: api.OpCopy, Path: s.getPath("cuts/copy"), SourceFileID: file.FileID},
		api.Operation{Op: api.OpMkdir, Path: s.getPath("cuts/film.fcpbundle/empty")},
		api.Operation{Op: api.OpSymlink, Path: s.getPath("cuts/link"), Attributes: api.Attributes{Target: "copy", ModifiedTime: time.Unix(1, 1)}},
		api.Operation{Op: api.OpCheck, FileID: file.FileID, BaseRevision: file.Revision},
	)
	last = s.applyOperations(api.Operation{Op: api.OpMove, Path: s.getPath("cuts"), BaseRevision: last.Revision, Destination: s.getPath("final")})
	s.applyOperations(api.Operation{Op: api.OpDelete, Path: s.getPath("final"), BaseRevision: last.Revision})
	_, err := s.owner.Restore(s.ctx, client.Location{Namespace: s.namespace, Path: s.getPath("final"), Seq: last.Revision})
	require.NoError(s.t, err)

	// The block list of this file needs staged pages.
	large := bytes.Repeat(testcluster.GenerateContent(s.roundCount, blockSize), block.PageLength+1)
	_, err = s.owner.WriteFile(s.ctx, s.namespace, s.getPath("large"), 0, large)
	require.NoError(s.t, err)
	s.saveFile(s.owner, "secret", 0)
	for _, name := range []string{"large", "secret"} {
		_, err = s.administrator.Purge(s.ctx, s.namespace, s.getPath(name))
		require.NoError(s.t, err)
	}
	// The outcome of a repeated purge depends on the cluster version.
	_, err = s.administrator.Purge(s.ctx, s.namespace, s.getPath("secret"))
	require.Equal(s.t, s.clusterVersion >= 4, err == nil, "%v", err)
}

func (s commandSession) saveConflicts() {
	first := s.saveFile(s.owner, "notes", 0)
	file := s.saveFile(s.guest, "notes", first.Revision)
	_, err := s.owner.WriteFile(s.ctx, s.namespace, s.getPath("notes"), first.Revision, []byte("stale"))
	require.Equal(s.t, api.CodeConflict, api.GetCode(err), "%v", err)
	conflictCopy := s.applyOperations(api.Operation{Op: api.OpCopy, Path: s.getPath("notes (conflict)"), SourceFileID: file.FileID, ConflictOf: file.FileID})
	_, err = s.owner.ListConflicts(s.ctx, s.namespace)
	require.NoError(s.t, err)
	s.applyOperations(api.Operation{Op: api.OpResolve, FileID: conflictCopy.FileID, BaseRevision: conflictCopy.Revision})

	_, err = s.guest.Lock(s.ctx, s.namespace, s.getPath("notes"))
	require.NoError(s.t, err)
	_, err = s.owner.WriteFile(s.ctx, s.namespace, s.getPath("notes"), file.Revision, []byte("locked"))
	require.Equal(s.t, api.CodeLocked, api.GetCode(err), "%v", err)
	require.NoError(s.t, s.owner.Unlock(s.ctx, s.namespace, s.getPath("notes"), true))

	// Marks are a feature of version 4.
	_, err = s.owner.Apply(s.ctx, s.namespace, api.Operation{Op: api.OpPut, FileID: file.FileID, BaseRevision: file.Revision, SupersededRevision: file.Revision})
	if s.clusterVersion >= api.MarksClusterVersion {
		require.NoError(s.t, err)
	} else {
		require.Contains(s.t, []api.Code{api.CodeUpgradePending, api.CodeInvalidRequest}, api.GetCode(err), "%v", err)
	}
}

func (s commandSession) changeAccess() {
	s.saveFile(s.guest, "shared", 0)
	link, err := s.owner.CreateShareLink(s.ctx, s.namespace, s.getPath("shared"), time.Hour)
	require.NoError(s.t, err)
	require.NoError(s.t, s.owner.RevokeShareLink(s.ctx, s.namespace, link.ID))
	// The removal of the guest ends this link and this lock.
	_, err = s.guest.CreateShareLink(s.ctx, s.namespace, s.getPath("shared"), time.Hour)
	require.NoError(s.t, err)
	_, err = s.guest.Lock(s.ctx, s.namespace, s.getPath("shared"))
	require.NoError(s.t, err)
	for _, role := range []api.Role{api.RoleOwner, api.RoleEditor, api.RoleViewer} {
		require.NoError(s.t, s.owner.SetMember(s.ctx, s.namespace, s.name, role))
	}
	for range 2 {
		require.NoError(s.t, s.owner.RemoveMember(s.ctx, s.namespace, s.name))
	}
	_, err = s.owner.AddMember(s.ctx, s.namespace, s.name)
	require.NoError(s.t, err)
	require.NoError(s.t, s.guest.RemoveMember(s.ctx, s.namespace, s.name))
}

// runJobs collects garbage, which fences every shard and erases the purged files, and verifies every block.
func (f *fixture) runJobs() {
	_, err := f.Admin.RunGC(f.t.Context(), api.GCRequest{GracePeriod: "0s", Quick: true})
	require.NoError(f.t, err)
	report, err := f.Admin.RunFsck(f.t.Context(), api.FsckRequest{})
	require.NoError(f.t, err)
	require.Zero(f.t, report.LostBlocks+report.UnreachableBlocks+report.CorruptCopies, "%+v", report)
	f.requireEqualReplicas()
}
