package formats

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// nanosecondLifetime replaces lifetime for an expiry in Unix nanoseconds, which overflows in the year 2262.
const nanosecondLifetime = 100 * 365 * 24 * time.Hour

// collaborationShapes are the records of groups, quotas, upload links, WebDAV, SCIM and announcements in cluster version 4.
var collaborationShapes = slices.Concat(
	prefixWords("table key ", "e g u w al gf gi"),
	prefixWords("backup key ", "e g u w al gf gi"),
	prefixWords("Head.", "is_archived rename_unix_nano accounting"),
	prefixWords("Node.", "is_content_purged has_released_references"),
	prefixWords("UploadLinkUsage.", "committed_bytes file_count received_bytes"),
	prefixWords("WebDAVState.", "leases owns_lock properties seen_device seen_revision"),
	prefixWords("User.", "group_ids group_join_unix_ms external_id profile"),
	prefixWords("UserGroup.", "external_id member_count is_deleted removed_at"),
	prefixWords("ShareLink.", "label password_hash upload_limit_bytes"),
	prefixWords("unapplied shard command: ", "is_administrator caller update_namespace count_usage purge_superseded upload_link charge_upload webdav expire_member"),
	prefixWords("unapplied control command: ", "change_group record_device_uses"),
	[]string{"Device.namespace", "PageHeader.is_announced", "RoleVersions.write_unix_nano"},
)

// writeCollaborationRecords uses its own users and namespaces, so that the other answers of the workload stay constant.
// It records in Revisions the answers that must also hold after a shard split and a restore.
func (w *fixtureWriter) writeCollaborationRecords(name string) {
	name += "-team"
	team := &workload{fixtureWriter: w, name: name, owner: w.CreateDevice(name+"-owner", "laptop"), editor: w.CreateDevice(name+"-editor", "desktop")}
	team.namespace = w.CreateNamespace(team.owner.Client, "before the rename", name+"-editor")
	team.writeFile("inbox/first", 0, 17)
	team.writeGroups()
	team.writeRestrictedLinks()
	team.writeWebDAVState()
	team.writeFailedUpload()
	team.writePageUnderAQuota()
	team.writeSCIMResources()
	team.writeAnnouncement()
	team.writeQuotaAndSupersededPurge()
	team.writeArchivedNamespace()
	team.writeDeviceUse()
}

func (w *workload) newFileRead(token, path string) exchange {
	return newExchange(token, http.MethodGet, formatNamespacePath(w.namespace)+"/files/"+path, nil)
}

func (w *workload) writeGroups() {
	t, ctx := w.t, w.t.Context()
	member, removed, ofDeleted := w.CreateDevice(w.name+"-member", "laptop"), w.CreateDevice(w.name+"-removed", "laptop"), w.CreateDevice(w.name+"-former", "laptop")
	_, shards := w.connectToGroups()
	// The HTTP API limits an expiry to api.MaxMembershipLifetime from the current time.
	shareWithExpiry := func(principal string) {
		_, err := shards.ChangeMember(ctx, shard.Scope{Namespace: w.namespace, User: w.name + "-owner"}, shard.MemberChange{
			Principal: principal, Now: time.Now().Add(nanosecondLifetime), Request: api.SetMemberRequest{LifetimeSeconds: new(int64(1))},
		})
		require.NoError(t, err)
	}
	shareWithNewGroup := func(name string, users ...string) api.GroupID {
		group, err := w.Admin.CreateGroup(ctx, name)
		require.NoError(t, err)
		_, err = w.Admin.AddGroupUsers(ctx, group.ID, users...)
		require.NoError(t, err)
		_, err = w.owner.ShareWithGroup(ctx, w.namespace, group.ID, api.SetMemberRequest{})
		require.NoError(t, err)
		return group.ID
	}
	groupID := shareWithNewGroup(w.name, w.name+"-member", w.name+"-removed", w.name+"-editor")
	_, err := w.Admin.RemoveGroupUsers(ctx, groupID, w.name+"-removed")
	require.NoError(t, err)
	require.NoError(t, w.Admin.DeleteGroup(ctx, shareWithNewGroup(w.name+" deleted", w.name+"-former")))
	_, err = member.WriteFile(ctx, w.namespace, "through a group", 0, w.generateContent(19))
	require.NoError(t, err)

	shareWithExpiry(shard.FormatGroupPrincipal(groupID))
	shareWithExpiry(w.name + "-editor")
	expired := w.CreateDevice(w.name+"-expired", "laptop")
	_, err = w.owner.ShareWithUser(ctx, w.namespace, w.name+"-expired", api.SetMemberRequest{LifetimeSeconds: new(int64(1))})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the membership has expired", func() bool {
		_, err := expired.GetNamespace(ctx, w.namespace)
		return api.GetCode(err) == api.CodeNamespaceNotFound
	})

	limited, err := w.owner.CreateLimitedDevice(ctx, w.name+"-owner", "render node", w.namespace)
	require.NoError(t, err)
	for _, token := range []string{member.Token, limited.Token} {
		w.recordExchange(&w.Revisions, http.StatusOK, w.newFileRead(token, "inbox/first"))
	}
	for _, token := range []string{removed.Token, ofDeleted.Token, expired.Token} {
		w.recordExchange(&w.Revisions, http.StatusNotFound, w.newFileRead(token, "inbox/first"))
	}
	w.recordQueries(limited.Token, http.StatusNotFound, formatNamespacePath(api.DeriveHomeNamespaceID(w.name+"-owner")))
	w.recordQueries(w.AdminToken, http.StatusOK, fmt.Sprint("/v1/groups/", groupID), fmt.Sprint("/v1/groups/", groupID, "/members"))
	w.recordExchange(&w.Revisions, http.StatusOK, newExchange(w.owner.Token, http.MethodGet, formatNamespacePath(w.namespace)+"/members", nil))
	w.addContinuation(newExchange(w.AdminToken, http.MethodPost, "/v1/groups", map[string]string{"name": w.name}), "status", http.StatusConflict)
}

// writeRestrictedLinks creates a link with a password, and an upload link with a set of two files and one uncommitted batch.
func (w *workload) writeRestrictedLinks() {
	const password, limitBytes, fileSize = "password of the fixture", 1000, 37
	t, ctx := w.t, w.t.Context()
	link, err := w.editor.CreateLink(ctx, w.namespace, "inbox", client.LinkOptions{Lifetime: lifetime, Label: "review", Password: password})
	require.NoError(t, err)
	read := newExchange("", http.MethodGet, "/v1/shared/"+link.Token+"/content?path=first", nil)
	w.recordExchange(&w.Queries, http.StatusForbidden, read)
	w.recordExchange(&w.Queries, http.StatusOK, newExchange("", http.MethodPost, "/v1/shared/"+link.Token+"/unlock", api.UnlockLinkRequest{Password: password}))
	read.Header = map[string]string{api.HeaderLinkKey: w.Queries[len(w.Queries)-1].Response["json"].(map[string]any)["key"].(string)}
	w.recordExchange(&w.Queries, http.StatusOK, read)

	link, err = w.editor.CreateLink(ctx, w.namespace, "inbox", client.LinkOptions{Lifetime: lifetime, Label: "delivery", IsUpload: true, UploadLimitBytes: limitBytes})
	require.NoError(t, err)
	visit, err := w.Admin.OpenShareLink(ctx, link.Token, "")
	require.NoError(t, err)
	require.NoError(t, visit.UploadFile(ctx, api.LinkUploadCheck{Name: "catalog.db", Sender: "Outsider", FileSet: "set-1", Size: fileSize}, bytes.NewReader(w.generateContent(fileSize))))
	// A concurrent upload commits first, so this one exceeds limitBytes. Its batch is charged, and its commit is refused.
	var concurrentErr error
	source := readerAtFunc(func(output []byte, _ int64) (int, error) {
		concurrentErr = visit.UploadFile(ctx, api.LinkUploadCheck{Name: "catalog.db-wal", Sender: "Outsider", FileSet: "set-1", Size: fileSize}, bytes.NewReader(w.generateContent(fileSize)))
		return copy(output, w.generateContent(len(output))), nil
	})
	require.Error(t, visit.UploadFile(ctx, api.LinkUploadCheck{Name: "uncommitted", Size: limitBytes - fileSize}, source))
	require.NoError(t, concurrentErr)

	target := "/v1/shared/" + link.Token + "/upload"
	w.recordQueries("", http.StatusOK, target)
	w.recordExchange(&w.Revisions, http.StatusNoContent, newExchange("", http.MethodPost, target, api.LinkUploadCheck{Name: "next", Size: limitBytes - 2*fileSize}))
	w.recordExchange(&w.Revisions, http.StatusRequestEntityTooLarge, newExchange("", http.MethodPost, target, api.LinkUploadCheck{Name: "next", Size: limitBytes - 2*fileSize + 1}))
	w.recordQueries(w.owner.Token, http.StatusOK, formatNamespacePath(w.namespace)+"/links")
}

type readerAtFunc func(output []byte, offset int64) (int, error)

func (read readerAtFunc) ReadAt(output []byte, offset int64) (int, error) {
	return read(output, offset)
}

func (w *workload) newWebDAVExchange(device testcluster.Device, method, path, body string) exchange {
	identity, err := device.GetIdentity(w.t.Context())
	require.NoError(w.t, err)
	header := map[string]string{"Authorization": "Basic " + base64.StdEncoding.EncodeToString([]byte(identity.User+":"+device.Token))}
	if method == methodPropfind {
		header["Depth"] = "0"
	}
	return exchange{Method: method, Target: fmt.Sprintf("/dav/%s/%s", w.namespace, path), Header: header, RawBody: body}
}

// writeWebDAVState leaves leases, a dead property, and the revision that a device had seen when it deleted a file.
func (w *workload) writeWebDAVState() {
	t, ctx := w.t, w.t.Context()
	_, shards := w.connectToGroups()
	w.writeFile("leased directory/file", 0, 5)
	w.writeFile("exclusive", 0, 5)
	w.writeFile("shared", 0, 5)
	w.recordExchange(new([]exchange), http.StatusMultiStatus, w.newWebDAVExchange(w.editor, "PROPPATCH", "shared",
		`<propertyupdate xmlns="DAV:"><set><prop><color xmlns="urn:fixture">teal</color></prop></set></propertyupdate>`))
	for index, path := range []string{"exclusive", "shared", "leased directory"} {
		entry, err := w.owner.Stat(ctx, w.namespace, client.Query{Path: path})
		require.NoError(t, err)
		// A LOCK request limits a lease to an hour.
		lease := &shard.Lease{
			Token: fmt.Sprint("opaquelocktoken:fixture-", index), Owner: "owner of " + path, IsShared: path == "shared", IsRecursive: entry.Kind == api.KindDirectory,
		}
		require.NoError(t, shards.UpdateWebDAVState(ctx, shard.Scope{Namespace: w.namespace, User: w.name + "-editor", Device: w.editor.ID},
			&shard.WebDAVCommand{FileId: uint64(entry.FileID), AcquiredLease: lease, LeaseNanos: int64(nanosecondLifetime)}))
		w.recordExchange(&w.Revisions, http.StatusMultiStatus, w.newWebDAVExchange(w.editor, methodPropfind, path, ""))
		require.Contains(t, w.Revisions[len(w.Revisions)-1].Response[xmlTextsKey], lease.Token)
	}
	for _, path := range []string{"exclusive", "shared", "leased directory/file"} {
		w.addContinuation(w.newWebDAVExchange(w.owner, http.MethodDelete, path, ""), "status", http.StatusLocked)
	}

	// Without the seen revision, the PUT would restore the deleted file and become a conflict copy.
	deletion := w.newWebDAVExchange(w.editor, http.MethodDelete, "replaced", "")
	w.writeFile("replaced", 0, 5)
	response, _ := w.newWebDAVExchange(w.owner, http.MethodGet, "replaced", "").sendRequest(t, w.httpClient, w.Gateways[0])
	deletion.Header["If-Match"] = response["etag"].(string)
	w.recordExchange(new([]exchange), http.StatusNoContent, deletion)
	w.addContinuation(w.newWebDAVExchange(w.editor, http.MethodPut, "replaced", "replacement"), "status", http.StatusCreated)
	w.addContinuation(w.newFileRead(w.owner.Token, "replaced"), "sha256", block.Sum([]byte("replacement")).String())
}

// writeSCIMResources provisions a renamed user, a deleted user and a group.
func (w *workload) writeSCIMResources() {
	sendSCIMRequest := func(expectedStatus int, method, target, schema, attributes string) map[string]any {
		request := newExchange(w.AdminToken, method, target, nil)
		if schema != "" {
			request.Header["Content-Type"] = "application/scim+json"
			request.RawBody = fmt.Sprintf(`{"schemas": ["urn:ietf:params:scim:%s"], %s}`, schema, attributes)
		}
		var sent []exchange
		w.recordExchange(&sent, expectedStatus, request)
		resource, _ := sent[0].Response["json"].(map[string]any)
		return resource
	}
	createResource := func(kind, attributes string) (target string) {
		collection := "/scim/v2/" + kind + "s"
		return fmt.Sprint(collection, "/", sendSCIMRequest(http.StatusCreated, http.MethodPost, collection, "schemas:core:2.0:"+kind, attributes)["id"])
	}
	renamed := createResource("User", fmt.Sprintf(`"userName": "%s@example.com", "externalId": "user-%[1]s", "displayName": "Eve"`, w.name))
	sendSCIMRequest(http.StatusOK, http.MethodPatch, renamed, "api:messages:2.0:PatchOp",
		fmt.Sprintf(`"Operations": [{"op": "replace", "path": "userName", "value": "%s-renamed@example.com"}]`, w.name))
	deleted := createResource("User", fmt.Sprintf(`"userName": "%s-deleted@example.com"`, w.name))
	sendSCIMRequest(http.StatusNoContent, http.MethodDelete, deleted, "", "")
	group := createResource("Group", fmt.Sprintf(`"displayName": "%s provisioned", "externalId": "group-%[1]s"`, w.name))
	w.recordQueries(w.AdminToken, http.StatusOK, renamed, group)
	w.recordQueries(w.AdminToken, http.StatusNotFound, deleted)
}

// writeAnnouncement leaves an announced page that no commit references.
func (w *workload) writeAnnouncement() {
	announced := block.New(w.generateContent(41))
	tokens, err := w.owner.UploadBlocks(w.t.Context(), w.namespace, []block.Block{announced})
	require.NoError(w.t, err)
	claim := api.BlockClaim{Ref: announced.Ref, Token: tokens[0]}
	require.NoError(w.t, w.owner.AnnounceBlocks(w.t.Context(), w.namespace, api.Announcement{UploadID: "upload", Path: "announced", Blocks: []api.AnnouncedBlock{{BlockClaim: claim}}}))
}

func (w *workload) writeQuotaAndSupersededPurge() {
	const quotaBytes = 4 * blockSize
	t, ctx, prefix := w.t, w.t.Context(), formatNamespacePath(w.namespace)
	superseded := w.writeFile("render", 0, blockSize)
	_, err := w.Admin.UpdateNamespace(ctx, w.namespace, api.UpdateNamespaceRequest{Name: &w.name, QuotaBytes: new(int64(quotaBytes))})
	require.NoError(t, err)
	current := w.writeFile("render", superseded.Revision, blockSize)
	require.NoError(t, w.Admin.PurgeSuperseded(ctx, w.namespace, client.SupersededPurge{Path: "render"}, func(api.FileInfo) {}))
	w.recordExchange(&w.Revisions, http.StatusGone, w.newFileRead(w.owner.Token, fmt.Sprint("render?revision=", superseded.Revision)))
	w.recordExchange(&w.Revisions, http.StatusOK, w.newFileRead(w.owner.Token, fmt.Sprint("render?revision=", current.Revision)))
	w.recordQueries(w.owner.Token, http.StatusOK, prefix, prefix+"/summary", prefix+"/usage", prefix+"/tree", prefix+"/locks", prefix+"/history?path=render", prefix+"/journal?after=0")
	w.addContinuation(w.newWebDAVExchange(w.owner, http.MethodPut, "over the quota", string(w.generateContent(quotaBytes))), "status", http.StatusInsufficientStorage)
}

func (w *workload) writeArchivedNamespace() {
	archived := workload{fixtureWriter: w.fixtureWriter, owner: w.owner, namespace: w.CreateNamespace(w.owner.Client, w.name+" archive")}
	archived.writeFile("final", 0, 43)
	_, err := w.owner.UpdateNamespace(w.t.Context(), archived.namespace, api.UpdateNamespaceRequest{IsArchived: new(true)})
	require.NoError(w.t, err)
	w.recordQueries(w.owner.Token, http.StatusOK, formatNamespacePath(archived.namespace), formatNamespacePath(archived.namespace)+"/files/final")
	w.addContinuation(archived.newCommit(api.Operation{Op: api.OpMkdir, Path: "refused"}), "status", http.StatusConflict)
}

// writeDeviceUse records the last use of a device that no replayed request uses.
func (w *workload) writeDeviceUse() {
	idle := w.CreateDevice(w.name+"-idle", "tablet")
	_, err := idle.GetIdentity(w.t.Context())
	require.NoError(w.t, err)
	// A gateway also reports a use that it has not stored yet, so this reads a backup.
	testcluster.WaitUntil(w.t, "the control group has stored the use", func() bool {
		isStored := false
		visitBackupKeys(w.t, w.Cluster, func(_ uint32, key []byte) { isStored = isStored || string(key) == "al"+idle.ID })
		return isStored
	})
	w.recordQueries(w.AdminToken, http.StatusOK, "/v1/users/"+w.name+"-idle/devices")
}
