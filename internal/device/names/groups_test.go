package names

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/companions"
)

func TestConflictCopiesOfAGroupAreAGroup(t *testing.T) {
	for _, name := range []string{"cat.lrcat", "History", "map.shp", ".hidden"} {
		copyName := FormatConflictName(name, Author{"ana", "laptop"}, time.Time{}, 2)
		for _, companionName := range companions.ListCompanionNames(name) {
			require.Equal(t, name, companions.GetPrimaryName(companionName))
			require.Empty(t, companions.ListCompanionNames(companionName))
			require.Equal(t, copyName, companions.GetPrimaryName(companions.RenameCompanion(companionName, copyName)))
		}
	}
	require.True(t, IsPackage(FormatConflictName(".git", Author{"ana", "laptop"}, time.Time{}, 1)))
}

func TestRepositoryRulesApplyOnlyInsideAGitDirectory(t *testing.T) {
	for entryPath, expected := range map[string][3]bool{
		"a/.git/index.lock":              {true, false, false},
		"a.git/refs/heads/main.lock":     {true, false, true},
		".git/index":                     {false, true, false},
		".git/modules/m/index":           {false, true, false},
		".git/refs/heads/index":          {false, false, true},
		".git/modules/m/refs/tags/index": {false, false, true},
		".git/objects/ab/cdef":           {false, false, true},
		".github/objects/Cargo.lock":     {},
		"index":                          {},
	} {
		require.Equal(t, expected, [3]bool{IsRepositoryLock(entryPath), IsRepositoryCache(entryPath), IsRepositoryInternal(entryPath)}, entryPath)
	}
}

func TestEveryLockNameIsRecognizedInAListing(t *testing.T) {
	for _, name := range []string{"cut.prproj", "bin.avb", "plan.dwg", "cues.odt", "notes"} {
		for _, lockName := range ListLockNames(name) {
			require.True(t, MayBeLock(lockName), lockName)
		}
	}
	require.False(t, MayBeLock("Gemfile.lock"))
}
