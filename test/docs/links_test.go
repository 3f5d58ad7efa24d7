// Package docs checks that the references in and to the manual resolve.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern      = regexp.MustCompile(`\[([^\[\]]*)\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what GitHub removes from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// pagePathPattern matches a reference to the manual from outside it, relative to the repository root.
	pagePathPattern = regexp.MustCompile(`\bdocs/[\w/-]+\.md(#[\w-]+)?`)
)

// readProse returns a Markdown file without its fenced code blocks.
func readProse(repository fs.FS, filePath string) (string, error) {
	content, err := fs.ReadFile(repository, filePath)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

// checkTarget returns an error unless targetPath exists and, if anchor is not empty, has a heading with that anchor.
func checkTarget(repository fs.FS, targetPath, anchor string) error {
	if _, err := fs.Stat(repository, targetPath); err != nil || anchor == "" {
		return err
	}
	prose, err := readProse(repository, targetPath)
	if err != nil {
		return err
	}
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		title := punctuationPattern.ReplaceAllString(linkPattern.ReplaceAllString(match[1], "$1"), "")
		if strings.ReplaceAll(strings.ToLower(title), " ", "-") == anchor {
			return nil
		}
	}
	return fmt.Errorf("%s has no heading with the anchor %q", targetPath, anchor)
}

// listBrokenLinks returns the relative link targets of a Markdown file that do not resolve.
func listBrokenLinks(t *testing.T, repository fs.FS, pagePath string) (brokenLinks []string) {
	prose, err := readProse(repository, pagePath)
	require.NoError(t, err)
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		relativePath, anchor, _ := strings.Cut(match[2], "#")
		targetPath := pagePath
		if relativePath != "" {
			targetPath = path.Join(path.Dir(pagePath), relativePath)
		}
		if !strings.Contains(relativePath, "://") && checkTarget(repository, targetPath, anchor) != nil {
			brokenLinks = append(brokenLinks, match[2])
		}
	}
	return brokenLinks
}

func listFiles(t *testing.T, repository fs.FS, patterns ...string) (filePaths []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		filePaths = slices.Concat(filePaths, matches)
	}
	return filePaths
}

func TestRelativeLinksAndAnchorsResolve(t *testing.T) {
	repository := os.DirFS("../..")
	for _, pagePath := range listFiles(t, repository, "*.md", "docs/*.md", "docs/*/*.md", "test/repro/*.md", "journal/*.md", "journal/bugs/*.md") {
		assert.Empty(t, listBrokenLinks(t, repository, pagePath), pagePath)
	}
}

func TestAlertsAndAPISpecificationNameExistingPages(t *testing.T) {
	repository := os.DirFS("../..")
	for _, filePath := range listFiles(t, repository, "deploy/monitoring/*.yaml", "api/*.yaml") {
		content, err := fs.ReadFile(repository, filePath)
		require.NoError(t, err)
		for _, reference := range pagePathPattern.FindAllString(string(content), -1) {
			targetPath, anchor, _ := strings.Cut(reference, "#")
			assert.NoError(t, checkTarget(repository, targetPath, anchor), filePath)
		}
	}
}

func TestMissingFilesAndAnchorsAreReported(t *testing.T) {
	repository := fstest.MapFS{
		"docs/page.md": {Data: []byte("# Page\n[a](#page) [b](../other.md#1-the-slow_node-alarm) [c](https://example.com/#c)\n" +
			"[d](other.md) [e](#missing) [f](../other.md#comment)\n```\n[g](ignored.md)\n```\n")},
		"other.md": {Data: []byte("## 1. The [`slow_node`](docs/page.md) alarm\n```sh\n# comment\n```\n")},
	}
	assert.Equal(t, []string{"other.md", "#missing", "../other.md#comment"}, listBrokenLinks(t, repository, "docs/page.md"))
}
