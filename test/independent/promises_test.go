package independent

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var (
	binaryPath        = flag.String("binary", "", "path of tessera, built with -tags faults and beside tessera-bench (default: built from this checkout)")
	clusterPath       = flag.String("cluster", "", "cluster.json of an existing test cluster, whose nodes get no faults from this test")
	isOneComputer     = flag.Bool("one-computer", false, "let the clients find each other's directories, as on one computer")
	isScan            = flag.Bool("scan", false, "run no test, and print the markers in the data directories that the arguments name")
	scanFilePattern   = flag.String("scan-files", "", "glob of the outputs of -scan, which a run with -cluster reads at its end")
	recordPath        = flag.String("record", "", "file to which the record, without deliveries, is written as JSON")
	loadDuration      = flag.Duration("duration", 0, "minimum duration of the load")
	maxDelay          = flag.Duration("max-delay", 5*time.Second, "time bound of P7; 0 disables it")
	discountsStalls   = flag.Bool("discount-stalls", true, "subtract from each delay the time for which this process was stalled")
	agedRevisionCount = flag.Int("aged-revisions", 2000, "number of revisions that tessera-bench fill adds before the load")
	clusterSettings   = flag.String("settings", "metadata.log_size=256KiB metadata.log_retention=2MiB metadata.hash_interval=2s",
		"KEY=VALUE pairs; the default makes replicas catch up from the log archive and from snapshots")
	scenarioPattern  = flag.String("scenarios", "", "regular expression that selects fault scenarios by name")
	syncCount        = flag.Int("syncs", 3, "number of tessera sync processes")
	maxFaultDuration = flag.Duration("max-fault-duration", 2*time.Second, "upper bound of the duration of one fault")
	writeInterval    = flag.Duration("write-interval", 100*time.Millisecond, "mean delay between the writes of one writer")
	writerCount      = flag.Int("writers", 6, "number of writing devices")
	watcherCount     = flag.Int("watchers", 4, "number of watching devices")
	namespaceCount   = flag.Int("namespaces", 4, "number of namespaces")
	minFileSize      = flag.Int("min-file-size", 0, "minimum size of a saved file in bytes")
	driveCount       = flag.Int("drives", 0, "number of tessera mount processes")
	hasMedia         = flag.Bool("media", false, "write large files slowly on the clients, so that they are streamed, and read them on the others")
	hasCache         = flag.Bool("cache", false, "download through an office cache, and add its fault scenarios; needs -media")
	hasSites         = flag.Bool("sites", false, "use three sites, and add their fault scenarios")
	hasSplitFaults   = flag.Bool("split-faults", false, "split shards only in scenarios that apply a fault before each step")
	isUpgrade        = flag.Bool("upgrade", false, "start with the previous release, and upgrade the nodes under load before the scenarios")
	restoreKind      = flag.String("restore", "", "metadata or repository: take such a backup before the scenarios, and restore it after the load")
	seed             = flag.Uint64("seed", 1, "seed of the workload and the faults")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *isScan {
		scan, err := scanDomain(flag.Args())
		if err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(scan)); err != nil {
			log.Fatal(err)
		}
		return
	}
	if *binaryPath == "" {
		directory, err := os.MkdirTemp("", "tessera-binary-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		*binaryPath = filepath.Join(directory, "tessera")
		if output, err := exec.Command("go", "build", "-tags", "faults", "-o", directory, "../../cmd/...").CombinedOutput(); err != nil {
			log.Panicf("go build: %v\n%s", err, output)
		}
	}
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *clusterPath != "" {
		checkExistingCluster(t)
		return
	}
	var arguments []string
	for setting := range strings.FieldsSeq("repair.out_delay=3s " + *clusterSettings) {
		arguments = append(arguments, "--set", setting)
	}
	if *hasSites {
		arguments = append(arguments, "--sites", fmt.Sprint(siteCount))
	}
	if *hasMedia {
		arguments = append(arguments, "--set", "block.size=4MiB")
	}
	binary := *binaryPath
	if *isUpgrade {
		binary = testcluster.BuildPreviousRelease(t)
	}
	c := startCluster(t, binary, arguments...)
	c.addHistory(t, *agedRevisionCount)
	if *hasCache {
		c.startCache(t)
	}
	w := startWorkload(t, c)
	injector := &faultInjector{w, t, rand.New(rand.NewPCG(*seed, 1<<32))}
	if *isUpgrade {
		injector.upgradeCluster(binary)
	}
	var revoked *device
	if *restoreKind != "" {
		revoked = injector.takeBackups()
	}
	injector.injectFaults(*loadDuration)
	w.finishLoad(t)

	stopped := injector.chooseNodes("storage", 2)
	if *hasSites {
		stopped = c.listSiteNodes(injector.chooseSite())
	}
	stopNodes(t, syscall.SIGKILL, stopped)
	w.readEveryRevision()
	c.startNodes(t, stopped)
	if *restoreKind != "" {
		injector.restoreBackup(revoked)
	}
	w.reportResults(t)
}

// reportResults checks the record, logs its totals, and then runs fsck.
func (w *workload) reportResults(t *testing.T) {
	if *recordPath != "" {
		data, err := json.Marshal(w.record)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*recordPath, data, 0o600))
	}
	result := checkRecord(&w.record, *maxDelay)
	violationCounts, attemptCounts, outcomeCounts, readCounts := map[string]int{}, map[string]int{}, map[int]int{}, map[int]int{}
	for _, found := range result.violations {
		if violationCounts[found.promise]++; violationCounts[found.promise] <= 5 {
			t.Errorf("%s: %.1500s", found.promise, found.detail)
		}
	}
	commitCounts := map[time.Duration]int{}
	for _, write := range w.record.Writes {
		if outcome := write.getOutcome(); isSuccess(outcome.Status) {
			commitCounts[outcome.End.Truncate(timelineStep)]++
		}
		outcomeCounts[write.getOutcome().Status]++
		for _, sent := range write.Attempts {
			attemptCounts[fmt.Sprint(sent.Status, sent.Code)]++
		}
	}
	for _, read := range w.record.Reads {
		readCounts[read.Status]++
	}
	t.Logf("start %s; writes by status %v; attempts %v; reads %v; GC cycles %d; violations %v",
		w.record.StartTime.Format(time.TimeOnly), outcomeCounts, attemptCounts, readCounts, w.gcCycleCount.Load(), violationCounts)
	t.Logf("checked operations %v; %d stalls of %s in total; longest delay without them %s",
		result.checkCounts, len(w.record.Stalls), w.record.sumStalls(interval{0, w.getTime()}), result.maxDiscountedDelay)
	t.Logf("%d complete GC cycles; %d disk scans with %d searches for purged content", len(w.record.CompleteGCCycles), len(w.record.DiskScans), result.erasureCount)
	actionCounts := map[string]int{}
	for _, action := range w.record.AuditedActions {
		if action.IsAcknowledged {
			actionCounts[action.Action]++
		}
	}
	eventCounts := map[string]int{}
	for _, event := range w.record.AuditLog {
		eventCounts[event.Action]++
	}
	t.Logf("acknowledged actions %v; audit events %v", actionCounts, eventCounts)
	var timeline []string
	for step := time.Duration(0); step < w.record.ReadBackStart; step += timelineStep {
		timeline = append(timeline, fmt.Sprintf("%.0f:%d:%.1f", step.Seconds(), commitCounts[step], result.maxDelays[step].Seconds()))
	}
	t.Logf("second:commits:longest delay %v; %d exempt deliveries", timeline, result.exemptCount)
	count := len(result.delays)
	require.Positive(t, count)
	t.Logf("%d deliveries: p50 %s, p99 %s, maximum %s", count, result.delays[count/2], result.delays[count*99/100], result.delays[count-1])
	if *summaryPath != "" {
		data, err := json.Marshal(summary{CheckCounts: result.checkCounts, ViolationCounts: violationCounts, MaxDelay: result.maxMeasuredDelay,
			MaxDiscountedDelay: result.maxDiscountedDelay, StallDuration: w.record.sumStalls(interval{0, w.getTime()})})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*summaryPath, data, 0o600))
	}
	w.cluster.waitUntilHealthy(t)
	t.Logf("fsck: %s", w.cluster.requireExitCode(t, 0, w.cluster.admin, "fsck"))
}
