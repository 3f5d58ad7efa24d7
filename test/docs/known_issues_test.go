package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameExactlyTheOpenBugs(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	openBugs, err := os.ReadFile("../repro/open-bugs.txt")
	require.NoError(t, err)

	firstCells := regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(string(page), -1)
	listedIDs := regexp.MustCompile(`\b[A-Z]\d+\b`).FindAllString(strings.Join(firstCells, " "), -1)
	openIDs := regexp.MustCompile(`(?m)^[A-Z]\d+`).FindAllString(string(openBugs), -1)
	require.ElementsMatch(t, openIDs, listedIDs, "each ID of open-bugs.txt must be in the first column of one row of known-issues.md")
}
