package names

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// It is the regression test of X522 and X525.
func TestWorkingFilesBeneathABareRepositoryAreNotGitFiles(t *testing.T) {
	for entryPath, expected := range map[string][2]bool{
		"site.git/main/yarn.lock":              {false, false},
		"site.git/main/app.js":                 {false, false},
		"site.git/main/vendor/.git/index.lock": {true, true},
		"site.git/worktrees/main/index.lock":   {true, true},
		"site.git/refs/heads/main":             {false, true},
		"site.git/HEAD":                        {false, true},
		"site/.git/svn/refs/index.lock":        {true, true},
	} {
		assert.Equal(t, expected, [2]bool{IsRepositoryLock(entryPath), IsRewrittenByGit(entryPath)}, entryPath)
	}
	assert.False(t, IsRepositoryInternal("site.git/main/src/objects/model.js"))
}

// It is the regression test of X585.
func TestOnlyGitsOwnLocksAreOmittedBeneathAGitName(t *testing.T) {
	for _, innerPath := range []string{"yarn.lock", "Cargo.lock", "common/yarn.lock", "modules/api/yarn.lock", "hooks/Gemfile.lock", "refs/yarn.lock", "app.js", "README", "index.js"} {
		assert.False(t, IsRepositoryLock("site.git/"+innerPath) || IsRewrittenByGit("site.git/"+innerPath), innerPath)
	}
	for _, innerPath := range []string{
		"HEAD.lock", "ORIG_HEAD.lock", "CHERRY_PICK_HEAD.lock", "config.lock", "packed-refs.lock", "shallow.lock", "gc.pid", "gc.log.lock", "next-index-412.lock",
		"refs/stash.lock", "refs/tags/v1.lock", "logs/HEAD.lock", "logs/refs/heads/main.lock", "objects/maintenance.lock", "objects/info/commit-graph.lock",
		"objects/pack/multi-pack-index.lock", "reftable/tables.list.lock", "modules/api/index.lock", "worktrees/main/refs/bisect/bad.lock", ".git/any.lock",
	} {
		assert.True(t, IsRepositoryLock("site.git/"+innerPath), innerPath)
	}
}

// It is the regression test of X527.
func TestSwapFileOfADotfileHasOneLeadingDot(t *testing.T) {
	assert.Contains(t, ListLockNames(".env"), ".env.swp")
}
