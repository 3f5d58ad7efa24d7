package gitindex

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func TestOnlyStagedChangesMakeIndexesDiffer(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		prerequisite.ReportMissing(t, "git is not installed")
	}
	for _, objectFormat := range []string{"sha1", "sha256"} {
		for _, version := range []int{2, 4} {
			directory := t.TempDir()
			runScript := func(script string) []byte {
				command := exec.Command("sh", "-ec", script)
				command.Dir, command.Env = directory, append(os.Environ(), fmt.Sprint("GIT_INDEX_VERSION=", version))
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				index, err := os.ReadFile(filepath.Join(directory, ".git", "index"))
				require.NoError(t, err)
				return index
			}
			previous := runScript("git init -q --template= --object-format=" + objectFormat + "; mkdir d; touch a d/$(printf %0200d 1) d/b e; git add .")
			require.False(t, haveSameEntries(nil, previous))
			for step, script := range []string{
				"git mv a z", "echo r2 > z; git add z", "git update-index --chmod=+x z", "touch n; git add -N n", "git add n", "git update-index --skip-worktree e", "git rm -q --cached n",
			} {
				staged := runScript(script)
				require.False(t, haveSameEntries(previous, staged), script)
				previous = runScript(fmt.Sprintf("touch -t 200001010%d00 d/b; git status; git write-tree", step))
				require.NotEqual(t, staged, previous)
				require.True(t, haveSameEntries(staged, previous), "refresh after %s", script)
			}
			require.False(t, haveSameEntries(previous, previous[:len(previous)-1]))
		}
	}
}

func FuzzHaveSameEntries(f *testing.F) {
	for _, version := range []byte{2, 4} {
		f.Add(append([]byte{'D', 'I', 'R', 'C', 0, 0, 0, version, 0, 0, 0, 1}, make([]byte, 84)...))
	}
	f.Fuzz(func(t *testing.T, index []byte) {
		require.Equal(t, haveSameEntries(index, nil), haveSameEntries(nil, index))
	})
}
