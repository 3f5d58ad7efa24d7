package independent

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	runsProfiles    = flag.Bool("profiles", false, "run TestProfiles")
	profileJobCount = flag.Int("profile-jobs", 4, "number of profiles that run at once")
	summaryPath     = flag.String("summary", "", "file to which the totals of the check are written as JSON")
)

// profile is one run of TestPromisesHoldUnderFaults.
type profile struct {
	name      string
	arguments []string
	// requiredChecks are keys of checkCounts. A run in which one is zero has not tested its feature, and fails.
	requiredChecks []string
}

// The longest profiles are first, so that none of them runs alone at the end.
var profiles = []profile{
	{"nodes", []string{"-max-fault-duration", "2s"}, []string{"P1 http", "P1 channel"}},
	{"sites", []string{"-sites", "-scenarios", "^site|^power loss of all"}, []string{"sites saves during an outage", "P1 sites"}},
	{"upgrade", []string{"-upgrade", "-scenarios", "^(pause|partition|client crashes and pauses|crash of all nodes)$"}, []string{"upgrade writes before finalize"}},
	{"drive", []string{"-drives", "2", "-syncs", "1", "-media", "-duration", "90s", "-scenarios", "^(pause|partition|power loss|client)"}, []string{"P2 drive", "P4 drive"}},
	{"cache", []string{"-cache", "-media", "-duration", "90s", "-scenarios", "^(cache|pause|partition|power loss of a minority)"}, []string{"P2 cache", "access cache", "encryption cache"}},
	{"announcements", []string{"-media", "-duration", "90s", "-scenarios", "^(pause|partition|power loss|empty disks|client)"}, []string{"announcements before the close"}},
	{"splits", []string{"-split-faults", "-namespaces", "6", "-scenarios", "^split|^power loss of all"}, []string{"splits concurrent writes"}},
	{"metadata-restore", []string{"-restore", metadataBackup, "-duration", "50s", "-scenarios", "^(pause|partition|client crashes and pauses)$"}, []string{"restore metadata"}},
	{"repository-restore", []string{"-restore", repositoryBackup, "-duration", "50s", "-scenarios", "^(pause|partition|client crashes and pauses)$"}, []string{"restore repository"}},
}

// summary holds the totals of one run.
type summary struct {
	CheckCounts     map[string]int // By promise and interface, separated by a space.
	ViolationCounts map[string]int // By promise.
	// MaxDelay is the longest delivery. MaxDiscountedDelay excludes the stalls of the test machine, whose sum is StallDuration.
	MaxDelay, MaxDiscountedDelay, StallDuration time.Duration

	duration  time.Duration
	hasPassed bool
}

// TestProfiles runs each profile in a process of its own, with the arguments that follow "--", and prints the totals.
func TestProfiles(t *testing.T) {
	if !*runsProfiles {
		t.Skip("it takes several minutes; pass -profiles")
	}
	logDirectory, err := os.MkdirTemp("", "tessera-profiles-")
	require.NoError(t, err)
	summaries := make([]summary, len(profiles))
	var runs errgroup.Group // Subtests that call t.Parallel would start in any order.
	runs.SetLimit(*profileJobCount)
	for index, selected := range profiles {
		runs.Go(func() error {
			t.Run(selected.name, func(t *testing.T) {
				runProfile(t, selected, filepath.Join(logDirectory, selected.name), &summaries[index])
			})
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	printSummaries(summaries, logDirectory)
}

func runProfile(t *testing.T, selected profile, pathPrefix string, result *summary) {
	defer func(start time.Time) { result.duration, result.hasPassed = time.Since(start), !t.Failed() }(time.Now())
	logFile, err := os.Create(pathPrefix + ".log")
	require.NoError(t, err)
	defer logFile.Close()
	arguments := slices.Concat([]string{os.Args[0], "-test.v", "-test.run", "UnderFaults", "-binary", *binaryPath, "-summary", pathPrefix + ".json",
		"-seed", fmt.Sprint(*seed), fmt.Sprint("-one-computer=", *isOneComputer), "-aged-revisions", "500", "-max-fault-duration", "7s"}, selected.arguments, flag.Args())
	if os.Getuid() == 0 { // A private mount namespace releases the drives of a run that is killed.
		arguments = append([]string{"unshare", "--mount"}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	assert.NoError(t, command.Run(), "see %s", logFile.Name())
	data, err := os.ReadFile(pathPrefix + ".json")
	require.NoError(t, err, "the run ended before its check")
	require.NoError(t, json.Unmarshal(data, result))
	for _, name := range selected.requiredChecks {
		assert.Positive(t, result.CheckCounts[name], "checked operations of %q", name)
	}
}

func printSummaries(summaries []summary, logDirectory string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	totals, violationCounts, details := map[string]int{}, map[string]int{}, map[string]map[string]int{}
	fmt.Fprintln(table, "\nPROFILE\tPASSED\tDURATION\tLONGEST DELIVERY\tWITHOUT STALLS\tSTALLS\tVIOLATIONS")
	for index, result := range summaries {
		if result.duration == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%t\t%.0f s\t%.1f s\t%.1f s\t%.0f s\t%s\n", profiles[index].name, result.hasPassed, result.duration.Seconds(),
			result.MaxDelay.Seconds(), result.MaxDiscountedDelay.Seconds(), result.StallDuration.Seconds(), formatCounts(result.ViolationCounts))
		for name, count := range result.CheckCounts {
			promise, kind, _ := strings.Cut(name, " ")
			if totals[promise] += count; details[promise] == nil {
				details[promise] = map[string]int{}
			}
			details[promise][kind] += count
		}
		for promise, count := range result.ViolationCounts {
			violationCounts[promise] += count
			totals[promise] += 0 // A promise with violations gets a row even without counted checks.
		}
	}
	fmt.Fprintln(table, "\nPROMISE\tCHECKED\tVIOLATIONS\tCHECKED BY KIND")
	for _, promise := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", promise, totals[promise], violationCounts[promise], formatCounts(details[promise]))
	}
	table.Flush()
	fmt.Println("\nThe logs are in", logDirectory)
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(name, " ", counts[name]))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}
