package syncsim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the random tests")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of each random test")
)

const eventsPerSeed = 600

// randomRun drives a world with random file operations, scheduling and faults.
type randomRun struct {
	*world
	server  *server
	random  *rand.Rand
	names   []string
	writers []*device
	// userOperation is what a writer does. isUserBetweenSteps keeps it from interrupting a step of the client.
	userOperation      func(*device)
	isUserBetweenSteps bool
	// faultRate is the chance of each kind of fault before a disk operation or request of a client.
	faultRate float64
	// retained holds the contents that a user wrote and that no user has overwritten or deleted.
	retained     map[string]bool
	contentCount int
}

// regressionSeeds have each exposed a bug. Every run that starts at seed 1 includes them.
var regressionSeeds = []uint64{64, 70, 89, 125, 175, 260, 602, 628, 842, 1236, 1379, 1551, 1604, 1902, 3991, 4622, 4717, 7169, 8056, 10304, 10345, 11270, 300926, 2001141, 2002109, 2003329, 4002020}

func listSeeds() (seeds []uint64) {
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range regressionSeeds {
		if *firstSeed == 1 && seed > *seedCount {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// runSeeds also runs extraSeeds, which are regression seeds of that test only.
// Each seed runs a second time with on-demand directories.
func runSeeds(t *testing.T, run func(*randomRun), extraSeeds ...uint64) {
	for _, seed := range append(listSeeds(), extraSeeds...) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { run(newRandomRun(t, seed)) })
	}
	runOnDemandSeeds(t, run, extraSeeds...)
}

func runOnDemandSeeds(t *testing.T, run func(*randomRun), extraSeeds ...uint64) {
	for _, seed := range append(listSeeds(), extraSeeds...) {
		t.Run(fmt.Sprint("stubs", seed), func(t *testing.T) {
			r := newRandomRun(t, seed)
			r.selectOnDemandDevices()
			run(r)
		})
	}
}

func newRandomRun(t *testing.T, seed uint64) *randomRun {
	t.Parallel()
	r := &randomRun{random: rand.New(rand.NewPCG(seed, 0)), names: []string{"a", "b", "c.txt"}, retained: map[string]bool{}}
	r.world, r.server = newSimulatedWorld(t, 3)
	r.userOperation = r.runUserOperation
	r.faultRate = pickElement(r, []float64{0, 0.002, 0.01})
	if r.drawChance(0.4) {
		r.names = append(r.names, "p.fcpbundle")
	}
	r.devices[2].disk.VolumeTraits.IsCaseInsensitive = r.drawChance(0.5)
	return r
}

func TestRandomOperationsConvergeAndLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		if r.writers = r.devices; r.drawChance(0.5) {
			r.names = append(r.names, "A", "C.TXT")
		}
		r.runEvents()
		for _, data := range r.requireConvergence() {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		require.Empty(r.t, r.retained, "contents are lost")
	})
}

func TestRandomOperationsOfOneUserAreReproducedExactly(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers = r.devices[:1]
		r.runEvents()
		expected := r.devices[0].takeSnapshot(".")
		r.requireConvergence()
		require.Equal(r.t, expected, r.readServer())
		require.Empty(r.t, r.listConflicts())
		for _, commit := range r.server.commits {
			require.Equal(r.t, r.devices[0].name, commit.scope.User, "a device without a user made a commit")
		}
	})
}

// excuseConflictCopyRevisions accounts for a losing save that a later one replaced in the same conflict copy.
func (r *randomRun) excuseConflictCopyRevisions() {
	r.excuseRevisions(func(change api.Change, _ string) bool {
		return change.ConflictOf != 0 || strings.Contains(change.Path, ").fcpbundle/")
	})
}

// excuseRevisions removes from retained the data of each revision in the journal for which isExcused is true.
func (r *randomRun) excuseRevisions(isExcused func(change api.Change, data string) bool) {
	page, err := r.observer.ReadJournal(r.t.Context(), api.Cursor{HistoryID: r.server.historyID}, api.MaxListLimit)
	require.NoError(r.t, err)
	for _, entry := range page.Entries {
		for _, change := range entry.Changes {
			if data, isFound := r.findChangedData(entry, change); isFound && isExcused(change, data) {
				delete(r.retained, data)
			}
		}
	}
}

// findChangedData fails for a deletion, and for a file that a later change of entry deletes.
func (r *randomRun) findChangedData(entry api.JournalEntry, change api.Change) (data string, isFound bool) {
	file := api.FileInfo{FileState: change.FileState, Revision: entry.Seq}
	if change.Op == api.ChangeDelete {
		return "", false
	} else if change.Kind == api.KindFile {
		if _, err := r.observer.GetBlockList(r.t.Context(), r.namespace, file); err != nil {
			return "", false
		}
	}
	return r.readRevision(file), change.Kind == api.KindFile || change.Kind == api.KindSymlink
}

func (r *randomRun) drawChance(probability float64) bool { return r.random.Float64() < probability }

func pickElement[Element any](r *randomRun, elements []Element) Element {
	return elements[r.random.IntN(len(elements))]
}

// runEvents ends with all faults healed.
func (r *randomRun) runEvents() {
	for _, current := range r.devices {
		current.options.RemovalDelay = pickElement(r, []time.Duration{0, current.options.RemovalDelay})
		current.intercept = func(operation, entryPath string) error { return r.injectFault(current, operation, entryPath) }
	}
	operationRate := pickElement(r, []float64{0.05, 0.15, 0.3})
	for range eventsPerSeed {
		r.now = r.now.Add(time.Duration(r.random.IntN(300)) * time.Millisecond)
		switch current := pickElement(r, r.devices); {
		case r.drawChance(operationRate):
			r.userOperation(pickElement(r, r.writers))
		case current.engine == nil:
			current.cutPower(r.random.IntN(3))
			current.startClient()
		case current.isOnDemand && r.drawChance(0.05):
			r.changeStorage(current)
		case r.drawChance(0.02) || current.isOffline && r.drawChance(0.1):
			current.isOffline = !current.isOffline
			current.engine.ReportReconnection()
			current.traceEvent("offline=%v", current.isOffline)
		case len(current.jobs) > 0 && r.drawChance(0.7):
			current.runJob(r.random.IntN(len(current.jobs)))
		case r.drawChance(0.2):
			current.runStepWithoutPush()
		default:
			current.runStep()
		}
	}
	for _, current := range r.devices {
		if current.intercept, current.isOffline = nil, false; current.engine == nil || current.hasCrashed.Load() {
			current.stopClient()
			current.startClient()
		}
		current.engine.ReportReconnection()
	}
	r.traceEvent("healed")
}

func (r *randomRun) injectFault(current *device, operation, entryPath string) error {
	switch {
	case operation == "setattr": // Called concurrently, so it must not draw from the seed.
	case r.drawChance(r.faultRate):
		current.traceEvent("before %s:", operation)
		current.crashClient()
	case r.drawChance(3*r.faultRate) && slices.Contains(r.writers, current) && !r.isUserBetweenSteps && !current.isPathLockHeld(entryPath):
		current.traceEvent("before %s:", operation)
		r.userOperation(current)
	case slices.Contains([]string{"reply", "commit", "fetch", "upload"}, operation) && r.drawChance(5*r.faultRate):
		return errUnreachable
	}
	return nil
}

func (r *randomRun) runUserOperation(current *device) {
	before := current.takeSnapshot(".")
	existing := append(slices.Sorted(maps.Keys(before)), "absent")
	directories := append(slices.DeleteFunc(slices.Clone(existing), func(entryPath string) bool { return before[entryPath] != directoryMarker }), ".", ".")
	oldPath, newPath := pickElement(r, existing), localfs.JoinPath(pickElement(r, directories), pickElement(r, r.names))
	r.contentCount++
	data := fmt.Sprintf("content-%04d", r.contentCount)
	kind := pickElement(r, []string{"create", "create", "edit", "edit", "save", "mkdir", "mkdir", "move", "move", "swap", "delete", "symlink", "chmod"})
	if err := applyUserOperation(current, kind, oldPath, newPath, data); err == nil {
		current.traceEvent("USER %s old=%q new=%q %s", kind, oldPath, newPath, data)
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
	after := slices.Collect(maps.Values(current.takeSnapshot(".")))
	if slices.Contains(after, data) {
		r.retained[data] = true
	}
	for _, earlier := range before {
		if index := slices.Index(after, earlier); index >= 0 {
			after = slices.Delete(after, index, index+1)
		} else {
			delete(r.retained, earlier)
		}
	}
}

func applyUserOperation(current *device, kind, oldPath, newPath, data string) error {
	switch disk := current.disk; kind {
	case "create":
		return disk.WriteFile(newPath, []byte(data))
	case "save":
		_ = disk.RemoveFile(oldPath) // The file gets a new inode.
		fallthrough
	case "edit":
		return disk.WriteFile(oldPath, []byte(data))
	case "mkdir":
		return disk.MakeDirectory(newPath)
	case "move":
		_ = disk.RemoveFile(newPath)
		return disk.Rename(oldPath, newPath)
	case "swap":
		if strings.HasPrefix(api.FoldName(oldPath), api.FoldName(newPath)) {
			return localfs.ErrChanged
		}
		return disk.Exchange(oldPath, newPath)
	case "symlink":
		return disk.MakeSymlink(data, newPath)
	case "chmod":
		return disk.SetPermissions(oldPath, 0o755)
	}
	current.removeEntry(oldPath)
	return nil
}
