package mountsim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	lockedDocumentPath = "cut.prproj"
	lockFilePath       = "cut.prlock"
)

// chainDocuments are pairs of files in one group. A save writes the longer content and a new token
// to either file, so in a whole version one file is a prefix of the other.
var chainDocuments = [][2]string{{"chain.fcpbundle/x", "chain.fcpbundle/y"}, {"chain.shp", "chain.dbf"}, {"links.shx", "links.dbf"}}

// groupWorkload adds saves of chainDocuments and lock files to a workload. It has its own random stream.
type groupWorkload struct {
	*workload
	random *rand.Rand
}

func (w *workload) startGroupWorkload(seed uint64) *groupWorkload {
	d := w.devices[0]
	require.NoError(w.t, d.makeDirectory("chain.fcpbundle"))
	for _, document := range append(chainDocuments, [2]string{lockedDocumentPath, "links.shp"}) {
		d.mustWrite(document[0], "")
		d.mustWrite(document[1], "")
	}
	w.converge()
	return &groupWorkload{w, rand.New(rand.NewPCG(seed, 1))}
}

// getViewVersion changes whenever the view changes other than by a local operation.
func (e *editor) getViewVersion() [2]int {
	return [2]int{int(e.GetSeq(namespaceID)), e.GetProgress().ConflictCopyCount}
}

func isWholeVersion(first, second string) bool {
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

func (w *groupWorkload) runOperation(e *editor) (description string, err error) {
	document := chainDocuments[w.random.IntN(len(chainDocuments))]
	buffer, isLoaded := e.buffers[document[0]]
	switch choice := w.random.IntN(20); {
	case choice < 2:
		return "lock", e.writeFile(lockFilePath, e.name, true)
	case choice < 3:
		return "unlock", e.removeEntry(lockFilePath, false)
	case choice < 6:
		version := e.getViewVersion()
		first, firstErr := e.readFile(document[0])
		second, secondErr := e.readFile(document[1])
		// An application that loads while a revision arrives, or while its own version becomes a conflict copy, may read two versions.
		if delete(e.buffers, document[0]); cmp.Or(firstErr, secondErr) == nil && version == e.getViewVersion() && isWholeVersion(first, second) {
			e.buffers[document[0]] = findTokens(max(first, second))
		}
		return fmt.Sprint("load ", document, e.buffers[document[0]]), cmp.Or(firstErr, secondErr)
	case choice < 11 && isLoaded:
		filePath, token := document[w.random.IntN(2)], w.newToken()
		err := e.writeFile(filePath, strings.Join(buffer, "")+token, true)
		if w.recordToken(token, true, err); err == nil {
			e.buffers[document[0]] = append(buffer, token)
		}
		return fmt.Sprint("save ", filePath, buffer, token), err
	}
	return "", nil
}

// removeLockFiles closes the document everywhere. A device's own lock file may hide another's.
func (w *groupWorkload) removeLockFiles() {
	w.endFaults()
	for isRemoved := true; isRemoved; {
		isRemoved = false
		w.waitUntilDelivered(w.devices...)
		for _, d := range w.devices {
			isRemoved = d.removeEntry(lockFilePath, false) == nil || isRemoved
		}
	}
}

func (w *groupWorkload) checkResult(final tree) {
	for filePath, content := range final {
		require.NotContains(w.t, filePath, ").prlock", "a lock file became a conflict copy")
		for _, suffixes := range [][2]string{{"/x", "/y"}, {".shp", ".dbf"}, {".shx", ".dbf"}} {
			if stem, isFirstFile := strings.CutSuffix(filePath, suffixes[0]); isFirstFile {
				require.True(w.t, isWholeVersion(content, final[stem+suffixes[1]]), "%s mixes two versions: %q and %q", stem, content, final[stem+suffixes[1]])
			}
		}
	}
}
