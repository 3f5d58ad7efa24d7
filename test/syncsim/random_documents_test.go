package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

var documentPaths = []string{"poster.psd", "d/cut.prproj", "p.rtfd/text"}

// documentRun models applications whose every save adds a token to what they loaded. No token may disappear.
type documentRun struct {
	*randomRun
	tokens  []string
	buffers map[bufferKey]string
	// loadedPaths have been on the disk of a device.
	loadedPaths map[devicePath]bool
}

type devicePath struct {
	device *device
	path   string
}

func newDocumentRun(random *randomRun) *documentRun {
	random.writers = random.devices
	return &documentRun{randomRun: random, buffers: map[bufferKey]string{}, loadedPaths: map[devicePath]bool{}}
}

// loadDocument fails if a document that no user deletes has left the disk of current.
func (r *documentRun) loadDocument(current *device, filePath string) string {
	data, key := current.loadFile(filePath), devicePath{current, filePath}
	require.False(r.t, data == "" && r.loadedPaths[key] && current.crashCount == 0, "%s is absent on the disk of %s", filePath, current.name)
	r.loadedPaths[key] = data != ""
	return data
}

// bufferKey includes the engine, because a base is promised only for what was loaded while the client ran.
type bufferKey struct {
	engine *engine.Engine
	path   string
}

// addToken prepends, so that no save is a pure append.
func (r *documentRun) addToken(data string) string {
	r.tokens = append(r.tokens, fmt.Sprintf("<%d>", len(r.tokens)))
	return r.tokens[len(r.tokens)-1] + data
}

// requireAllTokens accepts a token that only a superseded revision has, while a mark offers that revision.
func (r *documentRun) requireAllTokens(files snapshot) {
	contents := strings.Join(slices.AppendSeq(r.readSupersededData(), maps.Values(files)), "")
	for _, token := range r.tokens {
		require.Contains(r.t, contents, token, "a save was replaced without a conflict")
	}
}

func (r *documentRun) runEditorOperation(current *device) {
	key := bufferKey{current.engine, pickElement(r.randomRun, documentPaths)}
	if _, isLoaded := r.buffers[key]; !isLoaded || current.engine == nil || current.hasCrashed.Load() || r.drawChance(0.3) {
		data := r.loadDocument(current, key.path)
		if data == "" {
			return // The first version has not arrived yet.
		}
		r.buffers[key] = data
		current.traceEvent("USER load %s %s", key.path, r.buffers[key])
		if r.drawChance(0.7) {
			return
		}
	}
	r.saveBuffer(current, key)
}

func (r *documentRun) saveBuffer(current *device, key bufferKey) {
	r.buffers[key] = r.addToken(r.buffers[key])
	r.saveData(current, key.path, r.buffers[key])
}

func (r *documentRun) saveData(current *device, filePath, data string) {
	method := pickElement(r.randomRun, []string{"in place", "by rename", "by unlink"})
	current.traceEvent("USER save %s %s %s", filePath, method, strings.Join(tokenPattern.FindAllString(data, -1), ""))
	switch method {
	case "by rename":
		current.writeFile(filePath+".tmp", data)
		current.moveEntry(filePath+".tmp", filePath)
	case "by unlink":
		current.removeEntry(filePath)
		fallthrough
	default:
		current.writeFile(filePath, data)
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
}

func TestRandomSavesOfStaleBuffersLoseNoEdit(t *testing.T) {
	runSeeds(t, func(random *randomRun) {
		r := newDocumentRun(random)
		r.userOperation = r.runEditorOperation
		for _, documentPath := range documentPaths {
			r.devices[0].writeFile(documentPath, r.addToken(""))
		}
		r.runEvents()
		r.requireAllTokens(r.requireConvergence())
	})
}

// readLog returns the tokens of the log of databasePath. A log starts with the database content that it extends.
func (r *documentRun) readLog(files snapshot, databasePath string) string {
	extended, tokens, hasLog := strings.Cut(files[databasePath+"-wal"], "|")
	if hasLog {
		require.Equal(r.t, files[databasePath], extended, "%s has the log of another database", databasePath)
	}
	return tokens
}

// runDatabaseOperation commits a transaction. It then either checkpoints, or crashes and leaves the log.
func (r *documentRun) runDatabaseOperation(current *device) {
	const databasePath = "cat.db"
	files := current.takeSnapshot(".")
	database := r.loadDocument(current, databasePath)
	if database == "" && files[databasePath+"-wal"] != "" {
		return // The client has crashed between the two renames of a conflict copy.
	}
	log := r.addToken(r.readLog(files, databasePath))
	if database == "" || r.drawChance(0.5) {
		current.traceEvent("USER checkpoint %s", log+database)
		current.writeFile(databasePath, log+database)
		current.removeEntry(databasePath + "-wal")
	} else {
		current.traceEvent("USER log %s|%s", database, log)
		current.writeFile(databasePath+"-wal", database+"|"+log)
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
}

func TestRandomTransactionsKeepEachDatabaseWithItsLog(t *testing.T) { runRandomTransactions(t, false) }

// Without an exact probe, each delivery replaces the whole group.
func TestRandomTransactionsWithoutAnExactProbe(t *testing.T) { runRandomTransactions(t, true) }

func runRandomTransactions(t *testing.T, lacksExactProbe bool) {
	runSeeds(t, func(random *randomRun) {
		r := newDocumentRun(random)
		for _, current := range r.devices {
			current.disk.LacksExactProbe = lacksExactProbe
		}
		// A transaction takes longer than the few renames that update a group, and holds the database open meanwhile.
		r.userOperation = func(current *device) {
			if r.drawChance(0.3) {
				r.runDatabaseOperation(current)
			}
		}
		r.isUserBetweenSteps = true
		r.runEvents()
		files := r.requireConvergence()
		for filePath := range files {
			if databasePath, isLog := strings.CutSuffix(filePath, "-wal"); isLog {
				r.readLog(files, databasePath)
			}
		}
		r.requireAllTokens(files)
	})
}
