package syncsim

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testgit"
)

const indexPath = ".git/index"

var tokenPattern = regexp.MustCompile(`<[0-9]+>`)

// runGitOperation refreshes the index, stages a token, or stages and commits one.
func (r *documentRun) runGitOperation(current *device) {
	index := r.loadDocument(current, indexPath)
	if index == "" || r.drawChance(0.7) {
		return
	}
	paths := tokenPattern.FindAllString(index, -1)
	command := pickElement(r.randomRun, []string{"status", "status", "add", "commit"})
	if command != "status" {
		paths = append(paths, r.addToken(""))
	}
	if command == "commit" {
		current.writeFile(".git/HEAD", r.addToken(current.loadFile(".git/HEAD")))
	}
	current.traceEvent("USER git %s %s", command, paths)
	current.writeFile(indexPath, testgit.EncodeIndex(paths, r.random.Uint32()&0x0f0f0f0f))
	require.NoError(r.t, current.disk.SyncDirectory("."))
}

func TestRandomGitCommandsLoseNoStagedChange(t *testing.T) {
	runSeeds(t, func(random *randomRun) {
		r := newDocumentRun(random)
		r.userOperation, r.isUserBetweenSteps = r.runGitOperation, true
		r.devices[0].writeFile(".git/HEAD", r.addToken(""))
		r.devices[0].writeFile(indexPath, testgit.EncodeIndex(nil, 0))
		r.runEvents()
		r.requireAllTokens(r.requireConvergence())
	})
}
