package docs

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameExactlyTheOpenBugs(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	openBugs, err := os.ReadFile("../repro/open-bugs.txt")
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(readme), "\n## Known issues")
	require.True(t, hasSection)
	section, _, _ = strings.Cut(section, "\n## ")

	namedIDs := regexp.MustCompile(`\b[A-Z]\d+\b`).FindAllString(section, -1)
	slices.Sort(namedIDs)
	require.ElementsMatch(t, regexp.MustCompile(`(?m)^[A-Z]\d+`).FindAllString(string(openBugs), -1), slices.Compact(namedIDs))
}
