package access

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

type linkFixture struct {
	fixture
	t         *testing.T
	editor    testcluster.Device
	namespace api.NamespaceID
	visitor   *userAgent
}

// lastSeq is the Seq of a new linkFixture's namespace.
const lastSeq = 3

func TestShareLinks(t *testing.T) {
	f := startFixture(t)
	editor := f.CreateDevice("editor", "laptop")
	for name, runTest := range map[string]func(linkFixture, *testing.T){
		"a link exposes only the current subtree":    linkFixture.testScope,
		"a link follows a move and ends on deletion": linkFixture.testMoveAndDeletion,
		"a link ends on revocation or expiry":        linkFixture.testRevocationAndExpiry,
		"a link depends on its creator's access":     linkFixture.testCreatorAccess,
		"content is never served as active content":  linkFixture.testContentHeaders,
	} {
		t.Run(name, func(t *testing.T) {
			namespace := f.CreateNamespace(f.Admin, name, "editor")
			for _, path := range []string{"private/review/a.html", "private/review/b.svg", "private/budget.txt"} {
				_, err := f.Admin.WriteFile(t.Context(), namespace, path, 0, []byte("0123456789"))
				require.NoError(t, err)
			}
			runTest(linkFixture{f, t, editor, namespace, f.newUserAgent(t)}, t)
		})
	}
}

func (f linkFixture) createLink(path string, lifetime time.Duration) (link api.ShareLink, url string) {
	link, err := f.editor.CreateShareLink(f.t.Context(), f.namespace, path, lifetime)
	require.NoError(f.t, err)
	return link, "/v1/shared/" + link.Token
}

func (f linkFixture) testScope(t *testing.T) {
	link, url := f.createLink("private/review", 0)
	firstPage := getJSON[api.SharedListing](f.visitor, url+"?limit=1")
	secondPage := getJSON[api.SharedListing](f.visitor, url+"?page_token="+firstPage.NextPageToken)
	require.Equal(t, []string{"review", "a.html", "b.svg"}, []string{firstPage.Name, firstPage.Children[0].Name, secondPage.Children[0].Name})
	_, unsignedToken, _ := strings.Cut(firstPage.NextPageToken, ".")
	for suffix, expectedStatus := range map[string]int{
		"": http.StatusOK, "x": http.StatusNotFound, "/content": http.StatusBadRequest, "/content?path=budget.txt": http.StatusNotFound,
		"/content?path=../budget.txt": http.StatusBadRequest, "?page_token=." + unsignedToken: http.StatusBadRequest,
	} {
		received := f.visitor.sendRequest(http.MethodGet, url+suffix, "")
		require.Equal(t, expectedStatus, received.StatusCode, suffix)
		require.NotContains(t, received.text, "private")
	}
	_, err := f.Admin.WriteFile(t.Context(), f.namespace, "private/review/a.html", 1, []byte("edited"))
	require.NoError(t, err)
	require.Equal(t, "edited", f.visitor.sendRequest(http.MethodGet, url+"/content?path=a.html", "").text)
	require.Equal(t, http.StatusBadRequest, f.visitor.getStatus(url+"/content?path=a.html&revision=1"))
	resumed := f.visitor.sendRequest(http.MethodGet, url+"/content?path=a.html", "", `If-Match: "1"`, "Range: bytes=2-")
	require.Equal(t, http.StatusPreconditionFailed, resumed.StatusCode)
	require.NotContains(t, resumed.text, "private")
	require.Equal(t, http.StatusMethodNotAllowed, f.visitor.sendRequest(http.MethodPut, url+"/content?path=a.html", "").StatusCode)
	require.Equal(t, http.StatusUnauthorized, f.visitor.getStatus("/v1/me", "Authorization: Bearer "+link.Token))
}

func (f linkFixture) testMoveAndDeletion(t *testing.T) {
	link, url := f.createLink("private/budget.txt", 0)
	moved, err := f.Admin.Apply(t.Context(), f.namespace, api.Operation{Op: api.OpMove, FileID: link.FileID, BaseRevision: lastSeq, Destination: "final.txt"})
	require.NoError(t, err)
	_, err = f.Admin.WriteFile(t.Context(), f.namespace, "private/budget.txt", 0, []byte("another file"))
	require.NoError(t, err)
	require.Equal(t, "234", f.visitor.sendRequest(http.MethodGet, url+"/content", "", "Range: bytes=2-4").text)
	_, err = f.Admin.Apply(t.Context(), f.namespace, api.Operation{Op: api.OpDelete, FileID: link.FileID, BaseRevision: moved.Seq})
	require.NoError(t, err)
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url+"/content"))
}

func (f linkFixture) testRevocationAndExpiry(t *testing.T) {
	_, token, _ := strings.Cut(strings.TrimSpace(f.RunCLI(f.AdminToken, "link", "create", f.namespace.String(), "--whole-namespace", "--expires", "1h").Stdout), "/#/shared/")
	require.Equal(t, http.StatusOK, f.visitor.getStatus("/v1/shared/"+token+"/content?path=private/budget.txt"))
	links, err := f.editor.ListShareLinks(t.Context(), f.namespace)
	require.NoError(t, err)
	require.Len(t, links, 1)
	require.Empty(t, links[0].Token)
	require.Contains(t, f.RunCLI(f.AdminToken, "link", "list", f.namespace.String()).Stdout, links[0].ID)
	require.Equal(t, api.CodeForbidden, api.GetCode(f.editor.RevokeShareLink(t.Context(), f.namespace, links[0].ID)))
	require.Zero(t, f.RunCLI(f.AdminToken, "link", "revoke", f.namespace.String(), links[0].ID).ExitCode)
	for _, f.visitor.gateway = range f.Gateways {
		require.Equal(t, http.StatusNotFound, f.visitor.getStatus("/v1/shared/"+token))
	}
	require.Subset(t, f.listAuditActions(t, links[0].User), []string{"link.create", "link.revoke"})

	link, url := f.createLink("private", time.Second)
	time.Sleep(time.Until(link.ExpiresAt))
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))
	_, err = f.editor.CreateShareLink(t.Context(), f.namespace, "private", 91*24*time.Hour)
	require.Equal(t, api.CodeInvalidRequest, api.GetCode(err))
}

func (f linkFixture) testCreatorAccess(t *testing.T) {
	_, url := f.createLink("private", 0)
	f.updateUser(t, "editor", api.UpdateUserRequest{IsDisabled: new(true)})
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))
	f.updateUser(t, "editor", api.UpdateUserRequest{IsDisabled: new(false)})
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))

	_, url = f.createLink("private", 0)
	require.Equal(t, http.StatusOK, f.visitor.getStatus(url))
	require.NoError(t, f.Admin.SetMember(t.Context(), f.namespace, "editor", api.RoleViewer))
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))
	_, err := f.editor.CreateShareLink(t.Context(), f.namespace, "private", 0)
	require.Equal(t, api.CodeForbidden, api.GetCode(err))
	require.NoError(t, f.Admin.RemoveMember(t.Context(), f.namespace, "editor"))
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))

	require.NoError(t, f.Admin.SetMember(t.Context(), f.namespace, "editor", api.RoleEditor))
	_, url = f.createLink("private", 0)
	require.Equal(t, http.StatusOK, f.visitor.getStatus(url))
	f.overrideSetting(t, "sharing.max_link_lifetime", "0s")
	require.Equal(t, http.StatusNotFound, f.visitor.getStatus(url))
}

func (f linkFixture) testContentHeaders(t *testing.T) {
	_, url := f.createLink("private/review", 0)
	for name, expectedType := range map[string]string{"a.html": "application/octet-stream", "b.svg": "image/svg+xml"} {
		for _, contentURL := range []string{
			url + "/content?preview=true&path=" + name, "/v1/namespaces/" + f.namespace.String() + "/files/private/review/" + name + "?preview=true",
		} {
			header := f.visitor.sendRequest(http.MethodGet, contentURL, "", "Authorization: Bearer "+f.editor.Token).Header
			require.Equal(t, expectedType, header.Get("Content-Type"))
			require.Equal(t, "nosniff", header.Get("X-Content-Type-Options"))
			require.Equal(t, "sandbox; default-src 'none'", header.Get("Content-Security-Policy"))
		}
	}
}
