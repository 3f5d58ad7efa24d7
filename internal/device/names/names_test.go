package names

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

var testDate = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)

func TestConflictNameKeepsTheExtensionAndDoesNotStack(t *testing.T) {
	for name, expected := range map[string]string{
		"cut.v2.prproj":                         "cut.v2 (conflict ana Ana-s-Mac 2027-01-08).prproj",
		".profile":                              ".profile (conflict ana Ana-s-Mac 2027-01-08)",
		"a (conflict ben pc 2026-12-31 2).psd":  "a (conflict ana Ana-s-Mac 2027-01-08).psd",
		"essay (conflict resolution draft).txt": "essay (conflict resolution draft) (conflict ana Ana-s-Mac 2027-01-08).txt",
	} {
		assert.Equal(t, expected, FormatConflictName(name, Author{"ana", "Ana's Mac"}, testDate, 1))
	}
}

func FuzzConflictNameIsValid(f *testing.F) {
	f.Add(strings.Repeat("é", 125)+".mov", "a/b", strings.Repeat("界", 80))
	f.Fuzz(func(t *testing.T, name, user, device string) {
		if api.ValidateName(name) != nil {
			return
		}
		author := Author{user, device}
		conflictName := FormatConflictName(name, author, testDate, 2)
		require.NoError(t, api.ValidateName(conflictName))
		require.True(t, IsConflictName(conflictName, author))
		require.NotEqual(t, conflictName, FormatConflictName(name, author, testDate, 3))
	})
}

func TestWindowsNameRules(t *testing.T) {
	for _, name := range []string{"aux.wav", "CON.v2.mov", "nul", "com1 .txt", "LPT²", "16:9", `a\b`, "final.", "dir ", "a\x01"} {
		assert.Error(t, ValidateWindowsName(name), name)
	}
	for _, name := range []string{"auxiliary.wav", "com10", "a.con", ".hidden", " leading"} {
		assert.NoError(t, ValidateWindowsName(name), name)
	}
}

func TestLockFilesAreRecognized(t *testing.T) {
	assert.Subset(t, ListLockNames("proposal.docx"), []string{"~$oposal.docx", ".~lock.proposal.docx#", ".proposal.docx.swp"})
	assert.Contains(t, ListLockNames("cut.prproj"), "cut.prlock")
	assert.NotContains(t, ListLockNames("Gemfile"), "Gemfile.lock")
	assert.True(t, GetLockMatcher("Annual Report 2027.indd")("~annual report 2~k3x9_a.idlk"))
	assert.False(t, GetLockMatcher("Brochure.indd")("~annual report 2~k3x9_a.idlk"))
}
