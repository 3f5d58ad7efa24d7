package docs

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readReadmeSection returns the text of README.md between the level-2 heading title and the next such heading.
func readReadmeSection(t *testing.T, title string) string {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, section, hasSection := strings.Cut(string(readme), "\n## "+title+"\n")
	require.True(t, hasSection, "README.md has no section %q", title)
	section, _, _ = strings.Cut(section, "\n## ")
	return strings.TrimSpace(section)
}

func TestReadmeSummarizesKnownIssuesInTenLines(t *testing.T) {
	section := readReadmeSection(t, "Known issues")
	assert.LessOrEqual(t, strings.Count(section, "\n")+1, 10)
	assert.Contains(t, section, "(docs/known-issues.md)")
}

func TestReadmeListsEveryPage(t *testing.T) {
	section := readReadmeSection(t, "Documentation")
	for _, pagePath := range listFiles(t, os.DirFS("../.."), "docs/*.md", "docs/*/*.md") {
		assert.True(t, strings.Contains(section, "("+pagePath+")"), "the documentation table of README.md lacks %s", pagePath)
	}
}
