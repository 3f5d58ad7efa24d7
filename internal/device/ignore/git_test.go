package ignore

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func TestRandomPatternsIgnoreWhatGitIgnores(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		prerequisite.ReportMissing(t, "git is not installed")
	}
	root := t.TempDir()
	runGit := func(arguments ...string) string {
		output, err := exec.Command("git", append([]string{"-C", root, "-c", "core.excludesFile=", "-c", "core.ignoreCase=false"}, arguments...)...).Output()
		require.NoError(t, err)
		return string(output)
	}
	runGit("init", "--quiet")
	var filePaths []string
	for _, directory := range []string{".", "a", "a/a", "a/b", "b/a/b", "a b"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, directory), 0o755))
		for _, name := range []string{"c", "ab", "ba", "a.mov", "1", "-", "]", "[", "!", "^", "*", "#", "c ", `\`, "{a}", "Z"} {
			filePaths = append(filePaths, path.Join(directory, name))
			require.NoError(t, os.WriteFile(filepath.Join(root, directory, name), nil, 0o644))
		}
	}
	fragments := []string{
		"a", "a", "b", "c", "/", "/", "?", "*", "*", "/**", "/**/", "/***/", "!", "#", " ", `\`, `\ `, `\*`, "[", "]", "-", "{a}", ".[!m]ov",
		"[!a]", "[^a]", "[a-c]", "[c-a]", "[]]", "[!]]", "[a-]", "[-a]", `[\]]`, "[a/]", "[[:digit:]]", "[![:alpha:]]", "[[:punct:]a]", "[[:bad:]]", "[[:a]",
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var patterns string
		for range 1 + random.IntN(6) {
			patterns += []string{"", "", "", "!", "**/"}[random.IntN(5)]
			for range 1 + random.IntN(3) {
				patterns += fragments[random.IntN(len(fragments))]
			}
			patterns += "\n"
		}
		require.NoError(t, os.WriteFile(filepath.Join(root, ".git/patterns"), []byte(patterns), 0o644))
		kept := strings.Split(runGit("ls-files", "-z", "--others", "--exclude-from", ".git/patterns"), "\x00")
		rules := ParseRules([]byte(patterns), nil)
		for _, filePath := range filePaths {
			require.Equal(t, !slices.Contains(kept, filePath), rules.IsIgnored(filePath, false), "path %q, patterns %q", filePath, patterns)
		}
	}
}
