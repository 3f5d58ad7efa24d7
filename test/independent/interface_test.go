package independent

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentedInterface(t *testing.T) {
	c := startCluster(t, *binaryPath, "--storage-nodes", "3", "--metadata-nodes", "3", "--domains", "3")
	t.Run("cluster file", c.checkClusterFile)
	t.Run("conditional writes", c.checkConditionalWrites)
	t.Run("idempotency keys", c.checkIdempotencyKeys)
	t.Run("audited retries", c.checkAuditedRetries)
	t.Run("foreign history ID", c.checkForeignHistoryID)
	t.Run("conflict with a collected block", c.checkConflictWithCollectedBlock)
	t.Run("journal and watch", c.checkJournalAndWatch)
	t.Run("file commands", c.checkFileCommands)
	t.Run("sync commands", c.checkSyncCommands)
	t.Run("purge", c.checkPurge)
	t.Run("access by role", c.checkAccessByRole)
	t.Run("access by block hash", c.checkAccessByHash)
	t.Run("access by share link", c.checkAccessByLink)
	t.Run("access by stream", c.checkAccessByStream)
	t.Run("administrator endpoints", c.checkAdministratorEndpoints)
}

func (c *cluster) checkClusterFile(t *testing.T) {
	info, err := os.Stat(filepath.Join(c.directory, "cluster.json"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	require.Len(t, c.Gateways, 2)
	require.Len(t, c.Nodes, 8)
	for _, member := range c.Nodes {
		require.True(t, filepath.IsAbs(member.DataDirectory), member.ID)
	}
	var status struct{ Groups []struct{ Voters []string } }
	require.NoError(t, json.Unmarshal(c.requireExitCode(t, 0, c.admin, "cluster", "status", "--json"), &status))
	require.Len(t, status.Groups[0].Voters, 3)
}

func (d *device) createFile(t *testing.T, path string, body any) responseFields {
	t.Helper()
	return d.requireStatus(t, 201, "PUT", path, body, "If-None-Match", "*").fields
}

func (d *device) requireContent(t *testing.T, expected, path string) response {
	t.Helper()
	result := d.requireStatus(t, 200, "GET", path, nil)
	require.Equal(t, expected, string(result.body), path)
	return result
}

func (c *cluster) checkConditionalWrites(t *testing.T) {
	user := c.admin
	_, prefix := user.createNamespace(t, "conditions")
	path := prefix + "/files/a/b%20%25%3F%23/%C3%A9+.txt"
	requireConflict := func(expectedRevision int64, method string, headers ...string) {
		refusal := user.requireStatus(t, 412, method, path, nil, headers...).fields
		require.Equal(t, "conflict", refusal.Code)
		require.Equal(t, &expectedRevision, refusal.CurrentRevision)
	}
	for _, method := range []string{"PUT", "DELETE"} {
		user.requireStatus(t, 428, method, path, nil)
		user.requireStatus(t, 428, method, path, nil, "If-Match", "*")
		requireConflict(0, method, "If-Match", `"1"`)
	}
	data := content{[]uint64{1, 2, 3}, 3*chunkSize - 1}.generateBytes()
	created := user.createFile(t, path, data)
	require.EqualValues(t, 1, created.Revision)
	requireConflict(1, "PUT", "If-None-Match", "*")
	unchanged := user.requireStatus(t, 200, "PUT", path, data, "If-Match", `"1"`).fields
	require.Equal(t, responseFields{FileID: created.FileID, Revision: 2}, unchanged)
	requireConflict(2, "PUT", "If-Match", `"1"`)
	requireConflict(2, "DELETE", "If-Match", `"3"`)
	require.EqualValues(t, 3, user.createFile(t, prefix+"/files/empty", nil).Revision)
	user.requireContent(t, "", prefix+"/files/empty")
	for header, expected := range map[string][]byte{"65530-65540": data[65530:65541], "-7": data[len(data)-7:], "70000-": data[70000:]} {
		require.Equal(t, expected, user.requireStatus(t, 206, "GET", path, nil, "Range", "bytes="+header).body)
	}
	user.requireStatus(t, 416, "GET", path, nil, "Range", fmt.Sprintf("bytes=%d-", len(data)))
	user.requireStatus(t, 200, "DELETE", path, nil, "If-Match", `"2"`)
	user.requireStatus(t, 404, "GET", path, nil)
	requireConflict(0, "PUT", "If-Match", `"2"`)
	requireConflict(0, "PUT", "If-Match", `"0"`)
	require.Equal(t, `"2"`, user.requireContent(t, string(data), path+"?revision=3").header.Get("ETag"))
}

func (c *cluster) checkIdempotencyKeys(t *testing.T) {
	user := c.createUser(t)
	_, prefix := user.createNamespace(t, "keys")
	_, otherPrefix := user.createNamespace(t, "other")
	headers := []string{"Idempotency-Key", "key", "If-None-Match", "*"}
	original := user.requireStatus(t, 201, "PUT", prefix+"/files/a", "one", headers...)
	secondDevice := c.createDevice(t, user.user)
	secondDevice.requireStatus(t, 412, "PUT", prefix+"/files/a", "one", headers...)
	user.requireStatus(t, 200, "DELETE", prefix+"/files/a", nil, "If-Match", `"1"`)
	user.gatewayIndex.Add(1)
	require.Equal(t, original.body, user.requireStatus(t, 201, "PUT", prefix+"/files/a", "one", headers...).body)
	secondDevice.requireStatus(t, 412, "PUT", prefix+"/files/a", "one", headers...)
	user.requireStatus(t, 422, "PUT", prefix+"/files/a", "two", headers...)
	user.requireStatus(t, 422, "PUT", prefix+"/files/b", "one", headers...)
	user.requireStatus(t, 422, "DELETE", prefix+"/files/a", nil, "Idempotency-Key", "key", "If-Match", `"1"`)
	user.requireStatus(t, 201, "PUT", otherPrefix+"/files/b", "two", headers...)
	require.EqualValues(t, 2, user.requireStatus(t, 200, "GET", prefix, nil).fields.Seq)
}

func (c *cluster) countAuditEvents(t *testing.T) int {
	page := c.admin.requireStatus(t, 200, "GET", "/v1/audit?limit=500", nil).fields
	require.False(t, page.HasMore)
	return len(page.Events)
}

// checkAuditedRetries requires the original reply and one audit event for a retry, and 422 for a reused key.
func (c *cluster) checkAuditedRetries(t *testing.T) {
	owner, member := c.createUser(t), c.createUser(t)
	_, prefix := owner.createNamespace(t, "audited")
	owner.createFile(t, prefix+"/files/a", "text")
	for index, test := range []struct {
		status          int
		method, path    string
		body, otherBody object
	}{
		{200, "PUT", prefix + "/members/" + member.user, object{"role": "editor"}, object{"role": "viewer"}},
		{201, "POST", prefix + "/links", object{"path": "a", "lifetime_s": 600}, object{"path": "a", "lifetime_s": 900}},
		{201, "POST", "/v1/users/" + owner.user + "/invitations", object{"lifetime_s": 600}, object{"lifetime_s": 900}},
	} {
		eventCount, headers := c.countAuditEvents(t), []string{"Idempotency-Key", fmt.Sprint("key-", index)}
		original := owner.requireStatus(t, test.status, test.method, test.path, test.body, headers...)
		owner.gatewayIndex.Add(1)
		require.JSONEq(t, string(original.body), string(owner.requireStatus(t, test.status, test.method, test.path, test.body, headers...).body))
		owner.requireStatus(t, 422, test.method, test.path, test.otherBody, headers...)
		require.Equal(t, eventCount+1, c.countAuditEvents(t), test.path)
	}
}

func (c *cluster) checkForeignHistoryID(t *testing.T) {
	_, prefix := c.admin.createNamespace(t, "history")
	c.admin.createFile(t, prefix+"/files/a", "text")
	for _, method := range []string{"PUT", "DELETE"} {
		refusal := c.admin.requireStatus(t, 409, method, prefix+"/files/a", nil, "If-Match", `"1"`, "Tessera-History-Id", "foreign")
		require.Equal(t, "history_mismatch", refusal.fields.Code)
	}
	commit := buildCommit(object{"op": "delete", "path": "a", "base_revision": 1})
	commit["history_id"] = "foreign"
	c.admin.requireStatus(t, 409, "POST", prefix+"/commits", commit, "Idempotency-Key", "key")
	commit["history_id"] = c.admin.requireStatus(t, 200, "GET", prefix, nil).fields.HistoryID
	c.admin.requireStatus(t, 200, "POST", prefix+"/commits", commit, "Idempotency-Key", "key")
}

// checkConflictWithCollectedBlock requires that a conflict is final for its key, even if GC removed the upload first.
func (c *cluster) checkConflictWithCollectedBlock(t *testing.T) {
	const text = "collected bytes"
	_, prefix := c.admin.createNamespace(t, "collected")
	c.admin.createFile(t, prefix+"/files/a", "existing")
	uploadBlock := func() request {
		upload := c.admin.requireStatus(t, 200, "POST", prefix+"/blocks", encodeBlockFrame([]byte(text)), "Content-Type", blocksMediaType)
		commit := buildCommit(object{"op": "put", "path": "a", "blocks": buildClaims(text, upload.fields.Tokens[0])})
		return newRequest("POST", prefix+"/commits", commit, "Idempotency-Key", "key")
	}
	commit := uploadBlock()
	c.waitUntilHealthy(t)
	for range 2 { // A partition is not swept in the epoch in which a holder joined.
		c.requireExitCode(t, 0, c.admin, "gc", "run")
	}
	refusal := c.admin.sendWithRetries(commit)
	require.Contains(t, []string{"conflict", "missing_blocks"}, refusal.fields.Code)
	c.admin.requireStatus(t, 200, "DELETE", prefix+"/files/a", nil, "If-Match", `"1"`)
	expectedStatus := map[string]int{"conflict": 412, "missing_blocks": 200}[refusal.fields.Code]
	require.Equal(t, expectedStatus, c.admin.sendWithRetries(uploadBlock()).status, "retry after %s", refusal.body)
}

func (c *cluster) checkJournalAndWatch(t *testing.T) {
	user := c.createUser(t)
	id, prefix := user.createNamespace(t, "journal")
	created := user.createFile(t, prefix+"/files/d/a", "one")
	user.createFile(t, prefix+"/files/b", "two")
	c.requireExitCode(t, 0, user, "mv", "journal:d/a", id+":c")
	user.requireContent(t, "one", prefix+"/files/d/a?revision=2")
	entries := user.readJournal(t, id)
	require.Equal(t, []string{user.user, user.id, "mkdir"}, []string{entries[0].User, entries[0].Device, entries[0].Changes[0].Op})
	require.Equal(t, []change{{Op: "move", Path: "c", OldPath: "d/a", FileID: created.FileID, Size: 3}}, entries[2].Changes)
	page := user.requireStatus(t, 200, "GET", prefix+"/journal?after=1&limit=1", nil).fields
	require.True(t, page.HasMore)
	require.Equal(t, entries[1:2], page.Entries)
	require.JSONEq(t, fmt.Sprintf(`{"history_id": %q, "has_more": false, "entries": []}`, page.HistoryID),
		string(user.requireStatus(t, 200, "GET", prefix+"/journal?after=3", nil).body))
	for _, path := range []string{prefix + "/journal?after=4", prefix + "/journal?history_id=foreign", "/v1/watch?cursor=" + id + ":4", "/v1/watch?cursor=" + id + ":0:foreign"} {
		user.requireStatus(t, 409, "GET", path, nil)
	}
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	var received []journalEntry
	for ctx.Err() == nil {
		user.readEvents(ctx, fmt.Sprintf("cursor=%s:%d", id, 1+len(received)), requestTimeout, func(event string, data responseFields) {
			if received = append(received, data.Entries...); event == "heartbeat" && len(received) >= 2 {
				cancel()
			}
		})
	}
	require.ErrorIs(t, ctx.Err(), context.Canceled, "no heartbeat followed the entries")
	require.Equal(t, entries[1:], received)
}

func writeLocalFile(t *testing.T, directory, text string) string {
	path := filepath.Join(directory, "file.txt")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *cluster) checkFileCommands(t *testing.T) {
	user, editor := c.createUser(t), c.createUser(t)
	first, second, output := writeLocalFile(t, t.TempDir(), "first"), writeLocalFile(t, t.TempDir(), "second"), filepath.Join(t.TempDir(), "output")
	for _, arguments := range [][]string{
		{"namespace", "create", "films"}, {"namespace", "list"}, {"put", first, "films:a"}, {"put", second, "films:a", "--base", "1"},
		{"cp", "films:a", "films:b"}, {"mv", "films:b", "films:c"}, {"rm", "films:c"}, {"restore", "films:c"},
		{"ls", "films:"}, {"log", "films:a"}, {"lock", "films:c"}, {"conflicts"}, {"device", "list"},
	} {
		require.True(t, json.Valid(c.requireExitCode(t, 0, user, append(arguments, "--json")...)), "output of %v", arguments)
	}
	c.requireExitCode(t, 0, user, "get", "films:a", output, "--revision", "1")
	data, err := os.ReadFile(output)
	require.NoError(t, err)
	require.Equal(t, "first", string(data))
	c.requireExitCode(t, 3, user, "put", first, "films:a", "--base", "1")
	c.requireExitCode(t, 3, user, "put", first, "films:a")
	c.requireExitCode(t, 2, user, "put", first)
	c.requireExitCode(t, 2, user, "unknown-command")
	c.requireExitCode(t, 1, user, "get", "films:absent", output)
	c.requireExitCode(t, 0, user, "share", "films", editor.user, "--role", "editor")
	c.requireExitCode(t, 1, editor, "unlock", "films:c", "--force")
	c.requireExitCode(t, 0, user, "unlock", "films:c")
	c.requireExitCode(t, 0, editor, "rm", "films:c")
	c.requireExitCode(t, 0, user, "unshare", "films", editor.user)
	c.requireExitCode(t, 1, editor, "ls", "films:")
}

func (c *cluster) checkSyncCommands(t *testing.T) {
	user := c.createUser(t)
	secondDevice, firstDirectory, secondDirectory := c.createDevice(t, user.user), t.TempDir(), t.TempDir()
	id, prefix := user.createNamespace(t, "synced")
	writeLocalFile(t, firstDirectory, "base")
	c.requireExitCode(t, 0, user, "sync", id, firstDirectory, "--once")
	c.requireExitCode(t, 0, secondDevice, "sync", "synced", secondDirectory, "--once")
	require.DirExists(t, filepath.Join(secondDirectory, ".tessera"))
	writeLocalFile(t, firstDirectory, "first edit")
	path := writeLocalFile(t, secondDirectory, "second edit")
	c.requireExitCode(t, 0, user, "sync", id, firstDirectory, "--once")
	c.requireExitCode(t, 3, secondDevice, "sync", id, secondDirectory, "--once")
	user.requireContent(t, "first edit", prefix+"/files/file.txt")
	require.True(t, json.Valid(c.requireExitCode(t, 0, secondDevice, "status", secondDirectory, "--json")))
	c.requireExitCode(t, 0, secondDevice, "resolve", path, "--keep", "copy")
	user.requireContent(t, "second edit", prefix+"/files/file.txt")
}

func (c *cluster) checkPurge(t *testing.T) {
	id, prefix := c.admin.createNamespace(t, "purge")
	c.admin.createFile(t, prefix+"/files/a", "shared bytes")
	c.admin.requireStatus(t, 200, "PUT", prefix+"/files/a", "purged bytes", "If-Match", `"1"`)
	c.admin.createFile(t, prefix+"/files/b", "shared bytes")
	c.requireExitCode(t, 1, c.admin, "purge", id+":a", "--yes")
	c.requireExitCode(t, 0, c.admin, "cluster", "set", "purge.enabled=true")
	c.requireExitCode(t, 0, c.admin, "purge", id+":a", "--yes")
	c.admin.requireStatus(t, 404, "POST", prefix+"/blocks/fetch", object{"blocks": buildClaims("purged bytes", "")})
	c.requireExitCode(t, 0, c.admin, "gc", "run")
	for _, query := range []string{"", "?revision=1", "?revision=2"} {
		c.admin.requireStatus(t, 410, "GET", prefix+"/files/a"+query, nil)
	}
	c.admin.requireContent(t, "shared bytes", prefix+"/files/b")
	require.Equal(t, "purge", c.admin.readJournal(t, id)[3].Changes[0].Op)
	c.waitUntilHealthy(t)
	c.requireExitCode(t, 0, c.admin, "fsck")
}
