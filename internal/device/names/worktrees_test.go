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

// It is the regression test of X527.
func TestSwapFileOfADotfileHasOneLeadingDot(t *testing.T) {
	assert.Contains(t, ListLockNames(".env"), ".env.swp")
}
