package sync

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	createCatalog = `sqlite3 cat.lrcat "pragma journal_mode=%s; create table t(author, data); create index i on t(author, data)"`
	insertRows    = `with recursive n(i) as (select 1 union all select i+1 from n limit %d) insert into t select '%s', randomblob(500) from n;`
)

// crashCatalogWriter runs statements and kills sqlite3, which leaves its log.
func (d *device) crashCatalogWriter(statements string) {
	d.runShell(fmt.Sprintf(`sqlite3 cat.lrcat "%s" '.shell kill -9 $PPID' || true`, statements))
}

// describeCatalogs checks copies of the catalogs, because opening one changes its files.
func (d *device) describeCatalogs() string {
	return d.runShell(fmt.Sprintf("cp cat* %[1]q; cd %[1]q", d.t.TempDir()) + `
		for f in cat.lrcat cat\ *.lrcat; do [ ! -e "$f" ] || sqlite3 "$f" "pragma integrity_check; select author, count(*) from t group by 1"; done | xargs`)
}

func startWithCatalog(t *testing.T, ana, ben *device, journalMode string) {
	skipWithoutProgram(t, "sqlite3")
	ana.runShell(fmt.Sprintf(createCatalog, journalMode))
	ana.startSync()
	ben.startSync()
	waitForSync(ana, ben)
}

// editWhileStopped runs both edits while ben's client is stopped, and then starts it.
func editWhileStopped(ana, ben *device, editOnAna, editOnBen func()) {
	ben.stopSync()
	editOnAna()
	ana.waitForState(status.Synced)
	editOnBen()
	ben.startSync()
	waitForSync(ana, ben)
}

func requireCatalogs(ana, ben *device, expected string) {
	ana.t.Helper()
	for _, current := range []*device{ana, ben} {
		require.Equal(ana.t, expected+"\n", current.describeCatalogs())
	}
}

func (d *device) insertIntoCatalog(author string) {
	d.runShell(fmt.Sprintf(`sqlite3 cat.lrcat "`+insertRows+`"`, 200, author))
}

func startWithRepository(t *testing.T, ana, ben *device) {
	skipWithoutProgram(t, "git")
	ana.runShell(`git init -q -b main --template=; git config user.name Ana; git config user.email ana@example.com; git config commit.gpgsign false
		echo r1 > a; echo r1 > b; git add a b; git commit -qm first`)
	ana.startSync()
	ben.startSync()
	waitForSync(ana, ben)
}

var groupScenarios = map[string]scenario{
	"remote log and local database edit give two valid catalogs": func(t *testing.T, ana, ben *device) {
		startWithCatalog(t, ana, ben, "wal")
		editWhileStopped(ana, ben, func() { ana.crashCatalogWriter(fmt.Sprintf(insertRows, 50, "ana")) }, func() { ben.insertIntoCatalog("ben") })
		requireCatalogs(ana, ben, "ok ana|50 ok ben|200")
		require.Equal(t, 1, ben.getStatus().ConflictCount)
		ben.runCLI(0, "resolve", filepath.Join(ben.root, "cat.lrcat"), "--keep", "copy")
		waitForSync(ana, ben)
		requireCatalogs(ana, ben, "ok ben|200")
	},
	"restored database gets the log that it had": func(t *testing.T, ana, ben *device) {
		startWithCatalog(t, ana, ben, "wal")
		emptySeq := ana.getSeq()
		ana.insertIntoCatalog("first")
		ana.crashCatalogWriter(fmt.Sprintf(insertRows, 50, "second"))
		waitForSync(ana, ben)
		loggedSeq := ana.getSeq()
		for index, seq := range []api.Seq{emptySeq, loggedSeq} {
			ana.runCLI(0, "restore", ana.namespace.String()+":cat.lrcat", "--revision", fmt.Sprint(seq))
			waitForSync(ana, ben)
			requireCatalogs(ana, ben, []string{"ok", "ok first|200 second|50"}[index])
		}
	},
	"local log and remote database edit give two valid catalogs": func(t *testing.T, ana, ben *device) {
		startWithCatalog(t, ana, ben, "wal")
		editWhileStopped(ana, ben, func() { ana.insertIntoCatalog("ana") }, func() { ben.crashCatalogWriter(fmt.Sprintf(insertRows, 50, "ben")) })
		requireCatalogs(ana, ben, "ok ana|200 ok ben|50")
		ben.runCLI(0, "resolve", filepath.Join(ben.root, "cat.lrcat"), "--keep", "copy")
		waitForSync(ana, ben)
		requireCatalogs(ana, ben, "ok ben|50")
	},
	"hot rollback journal stays with its database": func(t *testing.T, ana, ben *device) {
		startWithCatalog(t, ana, ben, "delete")
		unfinished := "pragma cache_size=1; begin; " + fmt.Sprintf(insertRows, 500, "ben")
		editWhileStopped(ana, ben, func() { ana.insertIntoCatalog("ana") }, func() { ben.crashCatalogWriter(unfinished) })
		requireCatalogs(ana, ben, "ok ana|200 ok")
	},
	"taking turns on a catalog causes no conflict": func(t *testing.T, ana, ben *device) {
		startWithCatalog(t, ana, ben, "wal")
		ana.crashCatalogWriter(fmt.Sprintf(insertRows, 50, "ana"))
		waitForSync(ana, ben)
		ben.insertIntoCatalog("ben")
		waitForSync(ana, ben)
		requireCatalogs(ana, ben, "ok ana|50 ben|200")
	},
	"concurrent git commits give two valid repositories": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		editWhileStopped(ana, ben, func() { ana.runShell("echo ana > a; git commit -qam ana") }, func() { ben.runShell("echo ben > b; git commit -qam ben") })
		for _, current := range []*device{ana, ben} {
			require.Equal(t, "ana\nben\n", current.runShell(`for d in .git .git\ *; do git --git-dir="$d" fsck --no-progress; git --git-dir="$d" log -1 --all --format=%s; done`))
		}
	},
	"git status causes no conflict": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		editWhileStopped(ana, ben, func() { ana.runShell("echo ana > a; git commit -qam ana") }, func() { ben.runShell("git status") })
		editWhileStopped(ana, ben, func() { ana.runShell("touch b; git status") }, func() { ben.runShell("echo ben > b; git commit -qam ben") })
		require.Zero(t, ben.getStatus().ConflictCount)
		require.Equal(t, "ben\nana\nfirst\n", ana.runShell("git fsck --no-progress; git status --short --untracked-files=no; git log --format=%s"))
	},
	"staged rename survives a colleague's commit": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		editWhileStopped(ana, ben, func() { ana.runShell("echo ana > a; git commit -qam ana") }, func() { ben.runShell("git mv b c") })
		require.Equal(t, "R100\tb\tc\n", ana.runShell(`git --git-dir="$(echo .git\ *)" diff --cached --name-status`))
	},
	"colleague's staged rename survives a commit": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		editWhileStopped(ana, ben, func() { ana.runShell("git mv b c") }, func() { ben.runShell("echo ben > a; git commit -qam ben") })
		require.Equal(t, "R100\tb\tc\nben\n", ana.runShell(`git diff --cached --name-status; git --git-dir="$(echo .git\ *)" log -1 --format=%s`))
	},
	"lock of a running git command is not synced": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		runInTurn(ana, ben, "ana: touch .git/index.lock", "ben: echo ben > b; git add -n b")
	},
	"git gc holds no deletions": func(t *testing.T, ana, ben *device) {
		startWithRepository(t, ana, ben)
		runInTurn(ana, ben, "ana: mkdir many; (cd many; seq 600 | split -l1); git add many; git commit -qm many", "ana: git gc -q; rm b")
		require.Equal(t, "many\n", ben.runShell("[ ! -e b ]; git fsck --no-progress; git log -1 --format=%s"))
	},
}
