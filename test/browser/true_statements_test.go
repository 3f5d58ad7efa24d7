//go:build browser

package browser

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestPagesStateTheTruth(t *testing.T) {
	f := startFixture(t, localcluster.Options{StorageNodeCount: 3})
	p := f.openProject(t, "Spring campaign")
	for _, step := range []struct {
		name string
		test func(fixture, project)
	}{
		{"a prompt outlasts a navigation", fixture.testPromptAcrossRoutes},
		{"names that differ in case are both kept", fixture.testNamesakesInOneUpload},
		{"a lower role names the group that overrides it", fixture.testGroupAccessWarning},
		{"a label is limited in bytes", fixture.testLabelLimit},
		{"an open page follows archiving", fixture.testArchivedPage},
		{"a missing folder is not loading", fixture.testMissingDirectoryPage},
		{"a small quota can be saved again", fixture.testSmallQuota},
		{"the audit log is searched by words and project names", fixture.testAuditSearch},
		{"a gateway that is down is shown", fixture.testGatewayHealth},
		{"the lists show disabled owners and groups", fixture.testOwnersInLists},
		{"an ended session is not listed", fixture.testEndedSessionListing},
	} {
		t.Run(step.name, func(subtest *testing.T) {
			p.t = subtest
			defer func() { p.t = t }()
			p.openRoute("groups")
			step.test(f, p)
		})
	}
}

func (f fixture) runAdministratorCommand(t *testing.T, arguments ...string) {
	t.Helper()
	result := f.RunCLI(f.AdminToken, arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
}

func (fixture) testPromptAcrossRoutes(p project) {
	p.writeRemoteFile("cut.txt", 0, "old")
	p.openTab("files")
	p.dropFile("cut.txt", "new")
	p.waitForText("cut.txt already exists")
	p.openTab("locks")
	p.activateControl("Replace")
	p.waitUntil("document.querySelector('#uploads .scrolling .badge')?.textContent === 'Saved'")
	require.Equal(p.t, "new", p.readRemoteFile("cut.txt"))
	p.activateControl("Clear finished")
}

func (fixture) testNamesakesInOneUpload(p project) {
	p.applyOperations(p.bob, api.Operation{Op: api.OpMkdir, Path: "takes"})
	p.openTab("files/takes")
	// The selection has the answer "Replace" for all. A local directory cannot hold these names on every filesystem.
	evaluateScript[bool](p.page, `import(new URL('uploads.js', document.querySelector('script[type=module]').src)).then(async (uploads) => {
		const namespace = await (await fetch('/v1/namespaces/`+p.namespace.String()+`')).json();
		const {file_id} = await (await fetch('/v1/namespaces/' + namespace.id + '/stat?path=takes')).json();
		const files = ['Take.txt', 'take.txt', 'caf\u00e9.txt', 'cafe\u0301.txt'].map((label) => ({label, openFile: async () => new File([label], label)}));
		window.outcomes = await Promise.all(uploads.enqueueUploads(namespace, async () => file_id, files, {choice: 'Replace', choiceSeq: Infinity}));
	}), true`)
	p.waitUntil("window.outcomes")
	require.Equal(p.t, "conflict,conflict,saved,saved", evaluateScript[string](p.page, "outcomes.sort().join()"))
	require.Len(p.t, p.listRemotePaths("takes"), 4)
	p.activateControl("Clear finished")
}

func (f fixture) testGroupAccessWarning(p project) {
	f.CreateDevice("cy", "laptop")
	f.runAdministratorCommand(p.t, "group", "create", "Editors")
	f.runAdministratorCommand(p.t, "group", "add", "Editors", "cy")
	f.runAdministratorCommand(p.t, "share", p.namespace.String(), "--group", "Editors")
	p.openTab("members")
	p.activateControl("Add member")
	p.waitUntil("document.querySelector('[name=role]').value = 'viewer'")
	p.submitField("user", "cy ")
	p.waitForText("cy has more access through a group")
	p.waitForText("Editors: Editor")
	p.waitUntil("document.querySelectorAll('dialog').length === 1")
	p.closeDialog()
}

func (fixture) testLabelLimit(p project) {
	p.writeRemoteFile("review.txt", 0, "review")
	p.openTab("files")
	p.activateControl("review.txt")
	p.activateControl("Share link")
	p.waitUntil("(document.querySelector('[name=label]').focus(), true)")
	p.runActions(chromedp.KeyEvent(strings.Repeat("\u20ac", 34)))
	p.waitUntil("document.querySelector('[name=label]').validationMessage.includes('first 33 characters')")
}

func (f fixture) testArchivedPage(p project) {
	p.createConflict("original.txt", "copy.txt")
	p.openTab("conflicts")
	p.waitForText("Keep copy")
	f.runAdministratorCommand(p.t, "namespace", "archive", p.namespace.String())
	p.waitForText("Archived")
	require.NotContains(p.t, evaluateScript[string](p.page, "document.body.innerText"), "Keep ")
	f.runAdministratorCommand(p.t, "namespace", "unarchive", p.namespace.String())
	p.waitForText("Keep copy")
}

func (fixture) testMissingDirectoryPage(p project) {
	p.openTab("files/absent")
	p.waitForText("does not exist")
	require.NotContains(p.t, evaluateScript[string](p.page, "document.body.innerText"), "Loading")
}

// promoteAlice makes the user of the browser an administrator, and reloads the page.
func (f fixture) promoteAlice(p project) {
	_, err := f.Admin.UpdateUser(p.t.Context(), "alice", api.UpdateUserRequest{IsAdministrator: new(true)})
	require.NoError(p.t, err)
	p.waitUntil("document.body.innerText.includes('Audit log') || (window.lastReset > Date.now() - 2000 || (window.lastReset = Date.now(), dispatchEvent(new Event('session-changed'))), false)")
}

func (f fixture) testSmallQuota(p project) {
	f.promoteAlice(p)
	f.runAdministratorCommand(p.t, "namespace", "quota", p.namespace.String(), "500kB")
	p.openTab("settings")
	p.activateControl("Set quota")
	p.waitUntil("document.querySelector('[name=size]')")
	require.True(p.t, evaluateScript[bool](p.page, "document.querySelector('[name=size]').checkValidity()"))
}

func (f fixture) testAuditSearch(p project) {
	p.openRoute("audit")
	p.waitForText("deletions of files are not in this log")
	p.waitUntil("(document.querySelector('main input').focus(), true)")
	p.runActions(chromedp.KeyEvent("bob spring"))
	p.waitUntil("document.querySelector('main input').value === 'bob spring' && document.querySelectorAll('tbody tr').length === 1")
	require.Contains(p.t, evaluateScript[string](p.page, "document.querySelector('tbody').innerText"), "namespace.share")
}

func (fixture) testGatewayHealth(p project) {
	evaluateScript[bool](p.page, `{
		const send = fetch;
		window.fetch = async (url, options) => {
			const response = await send(url, options);
			if (url !== '/v1/cluster') return response;
			const report = await response.json();
			report.nodes.find(({role}) => role === 'gateway').state = 'down';
			return new Response(JSON.stringify({...report, healthy: true}), response);
		};
	} true`)
	p.openRoute("cluster")
	p.waitForText("Gateways down: ")
}

func (f fixture) testEndedSessionListing(p project) {
	for _, isDisabled := range []bool{true, false} {
		_, err := f.Admin.UpdateUser(p.t.Context(), "alice", api.UpdateUserRequest{IsDisabled: &isDisabled})
		require.NoError(p.t, err)
		devices, err := f.Admin.ListDevices(p.t.Context(), "alice")
		require.NoError(p.t, err)
		require.Len(p.t, devices, 1)
		require.Equal(p.t, "laptop", devices[0].Name)
	}
}

func (f fixture) testOwnersInLists(p project) {
	p.openTab("files") // The next step waits for a change of this page's route.
	leaver := f.CreateDevice("leaver", "laptop")
	namespace := f.CreateNamespace(leaver.Client, "Orphaned")
	f.CreateDevice("producer-1", "laptop")
	f.CreateDevice("producer-2", "laptop")
	f.runAdministratorCommand(p.t, "group", "create", "Orphan producers")
	f.runAdministratorCommand(p.t, "group", "add", "Orphan producers", "producer-1", "producer-2")
	f.runAdministratorCommand(p.t, "share", "Orphaned", "--group", "Orphan producers", "--role", "owner")
	_, err := f.Admin.UpdateUser(p.t.Context(), "leaver", api.UpdateUserRequest{IsDisabled: new(true)})
	require.NoError(p.t, err)

	administrator := openPage(p.t, f.Gateways[0])
	administrator.submitField("credential", f.AdminToken)
	administrator.activateControl("All namespaces")
	administrator.waitForText("leaver (disabled), Orphan producers (group)")
	administrator.waitForText("1, and 2 in groups")
	administrator.openRoute("namespaces/" + namespace.String())
	administrator.waitUntil("[...document.querySelectorAll('tr')].some((row) => /leaver.*Disabled.*Owner/.test(row.textContent))")

	require.Regexp(p.t, `leaver \(disabled\),Orphan producers \(group\) +1, and 2 in groups`, f.RunCLI(f.AdminToken, "namespace", "list", "--all").Stdout)
	require.Regexp(p.t, `leaver \(disabled\) +owner`, f.RunCLI(f.AdminToken, "namespace", "members", "Orphaned").Stdout)
}
