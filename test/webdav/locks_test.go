package webdav

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const lockBody = `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>`

func (f fixture) listLockHolders(t *testing.T) (users []string) {
	locks, err := f.ana.ListLocks(t.Context(), f.namespace)
	require.NoError(t, err)
	for _, lock := range locks {
		users = append(users, lock.User)
	}
	return users
}

// formatNativePath returns the URL path of the API for a file or a lock.
func (f fixture) formatNativePath(suffix string) string {
	return "/v1/namespaces/" + f.namespace.String() + "/" + suffix
}

func testLocks(t *testing.T, f fixture) {
	etag, bearer := f.ben.createFile("cut.txt", "old"), []string{"Authorization", "Bearer " + f.ana.Token}
	token := f.ben.requireStatus(200, "LOCK", "cut.txt", lockBody).Header.Get("Lock-Token")
	assert.Equal(t, []string{f.ben.user}, f.listLockHolders(t))
	f.ana.requireStatus(423, "DELETE", f.formatNativePath("files/cut.txt"), "", append(bearer, "If-Match", `"1"`)...)
	f.ana.requireStatus(423, "PUT", "cut.txt", "new", "If-Match", etag, "If", "("+token+")")
	f.ana.requireStatus(423, "LOCK", "cut.txt", lockBody)
	f.ana.requireStatus(403, "UNLOCK", "cut.txt", "", "Lock-Token", token)
	f.ben.requireStatus(423, "PUT", "cut.txt", "new")
	f.ben.createFile("tmp", "new")
	f.ben.requireTransfer(204, "MOVE", "tmp", "cut.txt", "If", "</dav/campaign/cut.txt> ("+token+")")
	f.ben.requireStatus(204, "UNLOCK", "cut.txt", "", "Lock-Token", token)
	assert.Empty(t, f.listLockHolders(t))

	// An owner's break of the lock ends its token.
	token = f.ben.requireStatus(200, "LOCK", "cut.txt", lockBody).Header.Get("Lock-Token")
	f.ana.requireStatus(204, "DELETE", f.formatNativePath("locks/cut.txt?force=true"), "", bearer...)
	f.ben.requireStatus(412, "PUT", "cut.txt", "late", "If", "("+token+")")

	// A lock of the API binds WebDAV, and outlasts a WebDAV lock of its holder.
	f.ana.requireStatus(200, "PUT", f.formatNativePath("locks/cut.txt"), "", bearer...)
	f.ben.requireStatus(423, "PUT", "cut.txt", "late")
	f.ben.requireStatus(423, "LOCK", "cut.txt", lockBody)
	assert.Contains(t, f.ben.requireStatus(207, "PROPFIND", "", "", "Depth", "1").body, "<D:owner>"+f.ana.user+"</D:owner>")
	token = f.ana.requireStatus(200, "LOCK", "cut.txt", lockBody).Header.Get("Lock-Token")
	f.ana.requireStatus(204, "UNLOCK", "cut.txt", "", "Lock-Token", token)
	assert.Equal(t, []string{f.ana.user}, f.listLockHolders(t))
	assert.Equal(t, contentByPath{"cut.txt": "new"}, f.ana.readFiles(""))
}

func testLockExpiry(t *testing.T, f fixture) {
	for _, path := range []string{"webdav", "native"} {
		f.ben.requireStatus(201, "LOCK", path, lockBody, "Timeout", "Second-1")
	}
	testcluster.WaitUntil(t, "another user can take the lock through WebDAV", func() bool {
		received, err := f.ana.trySend("LOCK", "webdav", strings.NewReader(lockBody))
		return err == nil && received.StatusCode == 200
	})
	testcluster.WaitUntil(t, "another user can take the lock through the API", func() bool {
		_, err := f.ana.Lock(t.Context(), f.namespace, "native")
		require.Contains(t, []api.Code{"", api.CodeLocked}, api.GetCode(err))
		return err == nil
	})
	assert.Equal(t, []string{f.ana.user, f.ana.user}, f.listLockHolders(t))
}
