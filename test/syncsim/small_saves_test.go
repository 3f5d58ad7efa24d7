package syncsim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallSaveIsOneRequestAndAnEditSendsOnlyItsBlocks(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(snapshot{"other": "content"})
	files := snapshot{}
	for _, name := range []string{"a", "b", "c"} {
		var content strings.Builder
		for index := range 5000 {
			fmt.Fprintf(&content, "%s %07d\n", name, index)
		}
		files[name] = content.String()
	}
	var attachedCounts []int
	ana.intercept = func(operation, _ string) error {
		require.NotEqual(t, "upload", operation)
		if operation == "commit" {
			attachedCounts = append(attachedCounts, len(ana.lastCommit.Blocks))
		}
		return nil
	}
	ana.writeFiles(files)
	require.Subset(t, w.requireConvergence(), files)
	ana.writeFile("a", "x"+files["a"][1:])
	w.requireConvergence()
	require.Equal(t, []int{3 * 49, 1}, attachedCounts)
}
