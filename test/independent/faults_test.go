package independent

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// faultInjector applies faults to the processes and directories of a local cluster.
type faultInjector struct {
	*workload
	t      *testing.T
	random *rand.Rand
}

type scenario struct {
	name  string
	apply func()
}

// injectFaults applies every scenario once, and repeats them until duration has passed.
// Like an operator, it starts the next one as soon as the cluster reports that it is healthy.
func (f *faultInjector) injectFaults(duration time.Duration) {
	scenarios := []scenario{
		{"pause", f.pauseNodes},
		{"empty disks", f.emptyDisks},
		{"old disks", f.rollBackDisks},
		{"two live storage domains", f.stopThreeDomains},
		{"crashes during recovery", f.crashDuringRecovery},
		{"stale majority", f.formStaleMajority},
		{"crash of all nodes", func() { f.crashAllNodes(func(string) {}) }},
		{"two dead storage nodes", f.stopTwoStorageNodes},
		{"damaged identity and credentials", f.damageStartFiles},
		{"partition", f.partitionNodes},
		{"slow nodes", f.slowDownNodes},
		{"power loss of a minority", f.cutPowerOfMinority},
		{"client crashes and pauses", f.interruptClients},
		{"bit rot", f.corruptDisks},
		{"full and failing disks", f.failDisks},
		{"client crashes with unanswered commits", f.interruptClientsWithoutReplies},
		{"client links", f.impairClientLink},
		{"replacement of a storage node", func() { f.replaceNode("storage") }},
		{"replacement of a metadata node", func() { f.replaceNode("metadata") }},
		{"power loss of all nodes", func() { f.crashAllNodes(f.revertUnsyncedWrites) }},
	}
	if *hasCache {
		scenarios = append(scenarios, f.listCacheScenarios()...)
	}
	if *hasSites {
		scenarios = append(scenarios, f.listSiteScenarios()...)
	}
	if *hasSplitFaults {
		scenarios = append(scenarios, f.listSplitScenarios()...)
	}
	scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool { return !regexp.MustCompile(*scenarioPattern).MatchString(s.name) })
	for round := 0; round < len(scenarios) || f.getTime() < duration; round++ {
		f.waitForSaves(f.t, 20)
		if round%len(scenarios) == 0 {
			f.random.Shuffle(len(scenarios), func(i, j int) { scenarios[i], scenarios[j] = scenarios[j], scenarios[i] })
		}
		scenario := scenarios[round%len(scenarios)]
		f.t.Logf("%.1fs: %s", f.getTime().Seconds(), scenario.name)
		scenario.apply()
		f.cluster.waitUntilHealthy(f.t)
	}
	f.waitForSaves(f.t, 20)
}

// chooseNodes returns the nodes with role in domainCount random failure domains.
func (f *faultInjector) chooseNodes(role string, domainCount int) []*node {
	var domains []string
	for _, index := range f.random.Perm(len(f.cluster.Nodes)) {
		if candidate := f.cluster.Nodes[index]; candidate.Role == role && !slices.Contains(domains, candidate.Domain) {
			domains = append(domains, candidate.Domain)
		}
	}
	return slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(candidate *node) bool {
		return candidate.Role != role || !slices.Contains(domains[:domainCount], candidate.Domain)
	})
}

// chooseTargets returns the most nodes whose simultaneous failure the promises cover.
func (f *faultInjector) chooseTargets() []*node {
	return slices.Concat(f.chooseNodes("storage", 2), f.chooseNodes("metadata", 2), f.chooseNodes("gateway", 1))
}

func (f *faultInjector) holdFault() {
	time.Sleep(time.Duration(f.random.Int64N(int64(*maxFaultDuration))))
}

func (f *faultInjector) pauseNodes() {
	targets := f.chooseTargets()
	signalNodes(f.t, syscall.SIGSTOP, targets)
	f.holdFault()
	signalNodes(f.t, syscall.SIGCONT, targets)
}

// restartNodes kills targets, and calls modifyDisk on each before it starts them again.
func (f *faultInjector) restartNodes(targets []*node, modifyDisk func(directory string)) {
	stopNodes(f.t, syscall.SIGKILL, targets)
	for _, target := range targets {
		modifyDisk(target.DataDirectory)
	}
	f.holdFault()
	f.cluster.startNodes(f.t, targets)
}

// removeDirectory also removes the undo log, whose inode numbers may be reused.
func (f *faultInjector) removeDirectory(directory string) {
	require.NoError(f.t, os.RemoveAll(directory))
	require.NoError(f.t, os.RemoveAll(getUndoLog(directory)))
}

func (f *faultInjector) emptyDirectory(directory string) {
	f.removeDirectory(directory)
	require.NoError(f.t, os.Mkdir(directory, 0o700))
}

func (f *faultInjector) copyDirectory(directory string) {
	require.NoError(f.t, os.CopyFS(directory+".old", os.DirFS(directory)))
}

func (f *faultInjector) restoreDirectory(directory string) {
	f.removeDirectory(directory)
	require.NoError(f.t, os.Rename(directory+".old", directory))
}

func (f *faultInjector) emptyDisks() { f.restartNodes(f.chooseTargets(), f.emptyDirectory) }

// rollBackDisks sometimes restores a copy that predates a disk replacement.
func (f *faultInjector) rollBackDisks() {
	targets := f.chooseTargets()
	f.restartNodes(targets, f.copyDirectory)
	if f.random.IntN(2) == 0 {
		f.restartNodes(targets, f.emptyDirectory)
	}
	f.cluster.waitUntilHealthy(f.t)
	f.waitForSaves(f.t, 50)
	f.restartNodes(targets, func(directory string) {
		f.restoreDirectory(directory)
		f.updateRecord(func(r *record) { r.StorageRollbacks = append(r.StorageRollbacks, f.getTime()) })
	})
}

func (f *faultInjector) crashDuringRecovery() {
	targets := f.chooseTargets()
	f.restartNodes(targets, f.emptyDirectory)
	for range 4 {
		time.Sleep(time.Duration(f.random.IntN(600)) * time.Millisecond)
		stopNodes(f.t, syscall.SIGKILL, targets)
		f.cluster.startNodes(f.t, targets)
	}
}

// formStaleMajority lets three voters commit, rolls one of them back and pauses the other two.
// The three voters that then run all lack those commits.
func (f *faultInjector) formStaleMajority() {
	voters := f.chooseNodes("metadata", 5)
	f.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	rolledBack, lagging, current := voters[:1], voters[1:3], voters[3:]
	f.restartNodes(rolledBack, f.copyDirectory)
	f.cluster.waitUntilHealthy(f.t)
	signalNodes(f.t, syscall.SIGSTOP, lagging)
	f.waitForSaves(f.t, 50)
	start := f.getTime()
	signalNodes(f.t, syscall.SIGSTOP, current)
	f.restartNodes(rolledBack, f.restoreDirectory)
	f.restartNodes(lagging, func(string) {}) // Discards the entries in their socket buffers.
	time.Sleep(*maxFaultDuration)
	signalNodes(f.t, syscall.SIGCONT, current)
	f.cluster.waitUntilHealthy(f.t)
	f.updateRecord(func(r *record) { r.QuorumOutages = append(r.QuorumOutages, interval{start, f.getTime()}) })
}

func (f *faultInjector) stopThreeDomains() {
	targets := f.chooseNodes("storage", 3)
	stopNodes(f.t, syscall.SIGKILL, targets)
	start := f.getTime()
	time.Sleep(*maxFaultDuration)
	f.updateRecord(func(r *record) { r.StorageOutages = append(r.StorageOutages, interval{start, f.getTime()}) })
	f.cluster.startNodes(f.t, targets)
}

// stopTwoStorageNodes kills one node in each of two domains, which the standbys must cover.
func (f *faultInjector) stopTwoStorageNodes() {
	candidates := f.chooseNodes("storage", 2)
	otherIndex := slices.IndexFunc(candidates, func(other *node) bool { return other.Domain != candidates[0].Domain })
	targets := []*node{candidates[0], candidates[otherIndex]}
	stopNodes(f.t, syscall.SIGKILL, targets)
	start := f.getTime()
	time.Sleep(*maxFaultDuration)
	f.updateRecord(func(r *record) { r.DoubleFailures = append(r.DoubleFailures, interval{start, f.getTime()}) })
	f.cluster.startNodes(f.t, targets)
}

// crashAllNodes scans the disks while no node runs, so repair cannot add a missing copy.
func (f *faultInjector) crashAllNodes(modifyDisk func(directory string)) {
	start := f.getTime()
	stopNodes(f.t, syscall.SIGKILL, f.cluster.Nodes)
	for _, target := range f.cluster.Nodes {
		modifyDisk(target.DataDirectory)
	}
	scans := f.cluster.scanDomains(f.t)
	f.cluster.startNodes(f.t, f.cluster.Nodes)
	f.finishQuorumOutage(f.t, start)
	f.updateRecord(func(r *record) { r.addDiskScan(scans) })
}

// damageStartFiles kills all nodes, and deletes, truncates or corrupts each identity.json and the shared credentials.pem.
func (f *faultInjector) damageStartFiles() {
	start := f.getTime()
	stopNodes(f.t, syscall.SIGKILL, f.cluster.Nodes)
	paths := []string{filepath.Join(f.cluster.directory, "credentials", "credentials.pem")}
	for _, target := range f.cluster.Nodes {
		paths = append(paths, filepath.Join(target.DataDirectory, "identity.json"))
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, data, "%s was not restored", path)
		switch offset := f.random.IntN(len(data)); f.random.IntN(4) {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, 0)
		case 2:
			err = os.Truncate(path, int64(offset))
		default:
			data[offset] ^= 1 << f.random.IntN(8)
			err = os.WriteFile(path, data, 0o600)
		}
		require.NoError(f.t, err)
	}
	f.cluster.startNodes(f.t, f.cluster.Nodes)
	f.finishQuorumOutage(f.t, start)
}
