package mountsim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomUseConvergesAndLosesNothing")
	seedCount = flag.Uint64("seeds", 45, "the number of seeds")

	tokenPattern = regexp.MustCompile(`<[0-9]+>`)
)

// profile selects the operations of a seed, and what it checks besides convergence.
type profile int

const (
	// In editsOnly, several devices load and save documents. Every synced token must be in the final tree.
	editsOnly profile = iota
	// In mixed, they also move and delete. Every synced token that no device destroyed after reading it must be in the history.
	mixed
	// In alone, one device does the same without crashes. The server must end with exactly its view.
	alone
	profileCount
)

// editor is the application of one device.
type editor struct {
	*device
	// buffers holds the tokens of each loaded document.
	buffers map[string][]string
	// openPath is held open for writing through openHandle.
	openPath   string
	openHandle *mount.Handle
}

type workload struct {
	*world
	random     *rand.Rand
	profile    profile
	tokenCount int
	// isRequired is true for the synced tokens, and false for the destroyed ones.
	isRequired map[string]bool
}

func TestRandomUseConvergesAndLosesNothing(t *testing.T) {
	// A parallel test keeps its disks, about 11 MB, in memory until its parent ends.
	const batchLength = 100
	for start, end := *firstSeed, *firstSeed+*seedCount; start < end; start += batchLength {
		t.Run(fmt.Sprint("from ", start), func(t *testing.T) {
			for seed := start; seed < min(start+batchLength, end); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					runSeed(t, seed)
				})
			}
		})
	}
}

func runSeed(t *testing.T, seed uint64) {
	w := &workload{random: rand.New(rand.NewPCG(seed, 0)), profile: profile(seed % uint64(profileCount)), isRequired: map[string]bool{}}
	deviceCount := 2 + w.random.IntN(2)
	if w.profile == alone {
		deviceCount = 1
	}
	w.world = newWorld(t, deviceCount, func(options *mount.Options) {
		if options.SettleDelay = time.Duration(w.random.IntN(2)) * time.Millisecond; w.profile != editsOnly {
			options.RemovalDelay = time.Duration(w.random.IntN(4)) * time.Millisecond
		}
	})
	groups := w.startGroupWorkload(seed)
	var editors []*editor
	for _, d := range w.devices {
		d.connection.failurePercent.Store(w.random.Int32N(2) * 10)
		d.connection.maxDelay.Store(w.random.Int32N(2) * 300)
		editors = append(editors, &editor{device: d, buffers: map[string][]string{}})
	}
	var synced *syncClient
	if w.profile != alone && seed%2 == 0 {
		synced = w.startSyncClient()
	}
	for range 120 {
		if synced != nil {
			w.useSyncClient(synced)
		}
		e := editors[w.random.IntN(len(editors))]
		for _, runOperation := range []func(*editor) (string, error){w.runOperation, groups.runOperation} {
			description, err := runOperation(e)
			if description != "" {
				fmt.Fprintf(&w.trace, "%s at %d: %s: %v\n", e.name, e.GetSeq(namespaceID), description, err)
			}
			if _, isErrno := errors.AsType[syscall.Errno](err); !isErrno && !errors.Is(err, errUnreachable) {
				require.NoError(t, err)
			}
		}
	}
	for _, e := range editors {
		e.closeDocument()
	}
	if w.profile != alone { // That profile reads its view before the faults end.
		groups.removeLockFiles()
	}
	if synced != nil {
		synced.converge()
	}
	groups.checkResult(w.checkResult())
}

func (w *workload) useSyncClient(synced *syncClient) {
	if w.random.IntN(10) == 0 {
		filePath, token := w.pickName("f", "g", "a/f", "a/g"), w.newToken()
		w.isRequired[token] = synced.addToken(filePath, token)
		fmt.Fprintf(&w.trace, "sync: add %s to %s: %v\n", token, filePath, w.isRequired[token])
	} else if w.random.IntN(2) == 0 {
		synced.runStep()
	}
}

func (w *workload) checkResult() tree {
	var view tree
	if d := w.devices[0]; w.profile == alone {
		d.connection.isOffline.Store(false)
		w.waitUntil("the view is read", func() bool {
			d.connection.failurePercent.Store(0)
			var err error
			view, err = d.readTree("")
			return err == nil
		})
	}
	final := w.converge()
	if view != nil {
		require.Equal(w.t, view.summarize(), final.summarize(), "the server differs from the only device's view")
	}
	contents := slices.Collect(maps.Values(final))
	for _, entry := range w.readJournal() {
		for _, change := range entry.Changes {
			if w.profile == mixed && change.Kind == api.KindFile && (change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate) {
				if content, err := w.observer.readRevision(w.t.Context(), api.FileInfo{FileState: change.FileState, Revision: entry.Seq}); err == nil {
					contents = append(contents, string(content))
				}
			}
		}
	}
	for token, isRequired := range w.isRequired {
		require.True(w.t, !isRequired || slices.ContainsFunc(contents, func(content string) bool { return strings.Contains(content, token) }), "token %s is lost", token)
	}
	for filePath, content := range final {
		require.NotContains(w.t, content, "\x00", "%s has bytes that nobody wrote", filePath)
	}
	return final
}

func (w *workload) pickName(names ...string) string { return names[w.random.IntN(len(names))] }

func (w *workload) pickDirectory() string {
	if w.profile == editsOnly {
		return w.pickName("a", "film.fcpbundle")
	}
	return w.pickName("a", "b", "a/b", "b/a", "a", "b", "a/b/c", "film.fcpbundle", "A")
}

func (w *workload) pickFile() string {
	return path.Join(w.pickName("", w.pickDirectory()), w.pickName("f", "g", "f", "g", "db", "db-wal", w.pickName("f", "a", "F")))
}

func (w *workload) newToken() string {
	w.tokenCount++
	return fmt.Sprintf("<%d>", w.tokenCount)
}

// formatDocument pads tokens to a size that is attached to a commit, has several blocks, needs a draft, or is uploaded.
func (w *workload) formatDocument(tokens []string) string {
	return strings.Join(tokens, "") + strings.Repeat(string(rune('a'+w.random.IntN(26))), []int{0, 0, 0, 10, 40 << 10, 70 << 10, 270 << 10}[w.random.IntN(7)])
}

func findTokens(content string) []string { return tokenPattern.FindAllString(content, -1) }

// releaseTokens excuses what an operation is about to destroy at entryPath.
func (w *workload) releaseTokens(e *editor, entryPath string) error {
	content, err := e.readFile(entryPath)
	for _, token := range findTokens(content) {
		w.isRequired[token] = false
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EISDIR) {
		return nil
	}
	return err
}

func (e *editor) closeDocument() {
	if e.openHandle != nil {
		e.openHandle.Close()
		e.openHandle, e.openPath = nil, ""
	}
}

func (w *workload) runOperation(e *editor) (description string, err error) {
	filePath, directoryPath, choice := w.pickFile(), w.pickDirectory(), w.random.IntN(100)
	if w.profile == editsOnly {
		choice %= 70
	}
	switch {
	case choice < 2:
		e.connection.isOffline.Store(true)
		return "disconnect", nil
	case choice < 8:
		e.connection.isOffline.Store(false)
		return "connect", nil
	case choice < 10:
		isCrash := choice == 8 && w.profile != alone
		if e.closeDocument(); isCrash {
			clear(e.buffers)
		}
		e.restart(isCrash, w.random)
		return fmt.Sprint("restart, crash ", isCrash), nil
	case choice < 20:
		e.Flush()
		time.Sleep(time.Duration(w.random.IntN(3000)) * time.Microsecond)
		return "flush", nil
	case choice < 25:
		return "mkdir " + directoryPath, e.makeDirectory(directoryPath)
	case filePath == e.openPath:
		e.closeDocument()
		return "close " + filePath, nil
	case choice < 38:
		content, err := e.readFile(filePath)
		if delete(e.buffers, filePath); err == nil {
			e.buffers[filePath] = findTokens(content)
		}
		return fmt.Sprint("load ", filePath, e.buffers[filePath]), err
	case choice < 62:
		return w.saveDocument(e, filePath)
	case choice < 70:
		return w.appendToken(e, filePath)
	case choice < 77:
		if err := w.releaseTokens(e, filePath); err != nil {
			return "read " + filePath, err
		}
		return "unlink " + filePath, e.removeEntry(filePath, false)
	case choice < 88:
		newPath := w.pickFile()
		if err := w.releaseTokens(e, newPath); err != nil || newPath == e.openPath {
			return "read " + newPath, err
		}
		return "rename " + filePath + " to " + newPath, e.renameEntry(filePath, newPath)
	case choice < 96:
		newPath := w.pickDirectory()
		return "rename " + directoryPath + " to " + newPath, cmp.Or(w.releaseTokens(e, newPath), e.renameDirectory(directoryPath, newPath))
	}
	return "remove tree " + directoryPath, w.removeTree(e, directoryPath)
}

func (e *editor) renameDirectory(oldPath, newPath string) error {
	return e.withNode(oldPath, func(attributes mount.Attributes) error {
		if attributes.Kind != api.KindDirectory {
			return syscall.ENOTDIR
		}
		return e.renameEntry(oldPath, newPath)
	})
}

func (w *workload) removeTree(e *editor, directoryPath string) error {
	entries, err := e.readTree(directoryPath)
	entries[directoryPath] = directoryMarker
	for _, entryPath := range slices.Backward(slices.Sorted(maps.Keys(entries))) {
		if err == nil {
			for _, token := range findTokens(entries[entryPath]) {
				w.isRequired[token] = false
			}
			err = e.removeEntry(entryPath, entries[entryPath] == directoryMarker)
		}
	}
	return err
}

func (w *workload) recordToken(token string, isSynced bool, err error) {
	if err == nil && isSynced {
		w.isRequired[token] = true
	}
}

// saveDocument saves the loaded buffer with one more token, in one of the ways that applications do.
func (w *workload) saveDocument(e *editor, filePath string) (description string, err error) {
	buffer, isLoaded := e.buffers[filePath]
	token, isSynced, method := w.newToken(), w.random.IntN(4) > 0, w.pickName("in place", "rename", "backup", "unlink")
	buffer = append(slices.Clone(buffer), token)
	content, temporaryPath := w.formatDocument(buffer), fmt.Sprintf("%s.%d.tmp", filePath, w.tokenCount)
	if isLoaded && w.profile != editsOnly {
		if err := w.releaseTokens(e, filePath); err != nil {
			return "read " + filePath, err
		}
	}
	switch {
	case !isLoaded:
		method, err = "create", e.createFile(filePath, content, isSynced)
	case method == "in place":
		err = e.writeFile(filePath, content, isSynced)
	case method == "rename":
		if err = e.createFile(temporaryPath, content, isSynced); err == nil {
			err = e.renameEntry(temporaryPath, filePath)
		}
	case method == "backup":
		if err = e.withNode(filePath, func(file mount.Attributes) error {
			if file.Kind != api.KindFile {
				return syscall.EISDIR
			}
			return e.renameEntry(filePath, temporaryPath)
		}); err == nil {
			if err = e.createFile(filePath, content, true); err == nil {
				err = e.removeEntry(temporaryPath, false)
			}
		}
	default:
		if err = e.removeEntry(filePath, false); err == nil {
			if err = e.createFile(filePath, content, true); err != nil { // The application still has its buffer.
				for _, unsaved := range buffer {
					w.isRequired[unsaved] = false
				}
			}
		}
	}
	if w.recordToken(token, isSynced, err); err == nil {
		e.buffers[filePath] = buffer
	}
	return fmt.Sprint("save ", filePath, " by ", method, buffer, len(content), isSynced), err
}

// appendToken writes through a handle that stays open, as a database does.
func (w *workload) appendToken(e *editor, filePath string) (description string, err error) {
	if e.openHandle == nil || w.random.IntN(3) == 0 {
		e.closeDocument()
		if e.openHandle, _, err = e.openFile(filePath, mount.Readable|mount.Writable); err != nil {
			return "open " + filePath, err
		}
		e.openPath = filePath
	}
	token := w.newToken()
	delete(e.buffers, e.openPath)
	attributes, err := e.GetAttributes(e.openHandle.GetNode())
	err = cmp.Or(err, e.openHandle.Write([]byte(token), attributes.Size), e.openHandle.Sync())
	w.recordToken(token, !attributes.IsUnlinked, err)
	return "append to " + e.openPath + token, err
}
