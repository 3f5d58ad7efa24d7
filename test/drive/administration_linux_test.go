package drive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var administrationScenarios = map[string]scenario{
	"RenamedNamespace":  testRenamedNamespace,
	"ArchivedNamespace": testArchivedNamespace,
	"Quota":             testQuota,
}

func (d *device) updateNamespace(update api.UpdateNamespaceRequest) {
	_, err := d.cluster.Admin.UpdateNamespace(d.t.Context(), d.namespace, update)
	require.NoError(d.t, err)
}

func (d *device) waitForRefusal(code api.Code) {
	testcluster.WaitUntil(d.t, "the status names "+string(code), func() bool { return strings.Contains(fmt.Sprint(d.getStatus()), string(code)) })
}

func testRenamedNamespace(t *testing.T, ana, ben *device) {
	cached := generateText(1, 300_000)
	ben.saveRemoteFile("cached", cached)
	ana.startDrive()
	require.Equal(t, cached, ana.readFile("cached"))
	opened := ana.openFile("opened", os.O_CREATE|os.O_WRONLY)
	_, err := opened.WriteString("before ")
	require.NoError(t, err)

	ana.updateNamespace(api.UpdateNamespaceRequest{Name: new("renamed")})
	testcluster.WaitUntil(t, "the drive has the new name", func() bool { return slices.Contains(listNames(t, ana.mountpoint), "renamed") })
	require.NotContains(t, listNames(t, ana.mountpoint), "project")
	ana.root = filepath.Join(ana.mountpoint, "renamed")
	require.Equal(t, "before ", ana.readFile("opened"))
	_, err = opened.WriteString("after")
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"cached": cached, "opened": "before after"})

	ana.disconnect()
	require.Equal(t, cached, ana.readFile("cached"))
}

func testArchivedNamespace(t *testing.T, ana, ben *device) {
	ana.startDrive()
	ana.writeFile("file", "sent")
	ana.waitUntilSynced()
	ana.disconnect()
	ana.writeFile("file", "unsent")
	ana.updateNamespace(api.UpdateNamespaceRequest{IsArchived: new(true)})
	ana.link.setConnected(true)
	ana.waitForRefusal(api.CodeNamespaceArchived)
	isWritable := func() bool { listNames(t, ana.mountpoint); return unix.Access(ana.getPath("file"), unix.W_OK) == nil }
	testcluster.WaitUntil(t, "the namespace is read-only", func() bool { return !isWritable() })
	require.Equal(t, "unsent", ana.readFile("file"))

	ana.updateNamespace(api.UpdateNamespaceRequest{IsArchived: new(false)})
	testcluster.WaitUntil(t, "the namespace is writable", isWritable)
	testcluster.WaitUntil(t, "the change is sent", func() bool { return ben.readRemoteFiles()["file"] == "unsent" })
}

func testQuota(t *testing.T, ana, ben *device) {
	ana.updateNamespace(api.UpdateNamespaceRequest{QuotaBytes: new(int64(1000))})
	content := generateText(2, 2_000_000)
	ana.startDrive()
	ana.writeFile("file", content)
	ana.waitForRefusal(api.CodeQuotaExceeded)
	ana.stopDrive()
	ana.startDrive()
	require.Equal(t, content, ana.readFile("file"))
	ana.updateNamespace(api.UpdateNamespaceRequest{QuotaBytes: new(int64(len(content)))})
	testcluster.WaitUntil(t, "the change is sent", func() bool { return ben.readRemoteFiles()["file"] == content })
}
