package independent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	documentCount       = 8
	sharedNamespaceName = "shared"
	// counterPath grows by one byte with each revision, so a stat shows its revision without a read.
	counterPath = "counter"
)

// directoryWorkload runs one application on each tessera sync or tessera mount of a shared namespace.
type directoryWorkload struct {
	*workload
	owner      *device
	id, prefix string
	treePrefix string
	media      *mediaWorkload // It is nil without -media.
	clients    []*directoryClient
}

type directoryClient struct {
	*device
	root                 string // The directory of the namespace.
	treeRoot             string // The directory of the namespace of probeTree.
	home, mediaRoot      string
	isDrive              bool
	generation           atomic.Int64 // It increases at each kill and each completed restart, so it is odd in between.
	command, environment []string
	logPath              string
	pid                  int
}

func formatDocumentPath(index int) string { return fmt.Sprintf("document-%d.bin", index) }

func (w *workload) startDirectories(t *testing.T) *directoryWorkload {
	d := &directoryWorkload{workload: w, owner: w.cluster.createUser(t)}
	d.id, d.prefix = d.owner.createNamespace(t, sharedNamespaceName)
	_, d.treePrefix = d.owner.createNamespace(t, treeNamespaceName)
	w.record.Directories.Stops = map[string][]interval{}
	d.owner.saveFile(t, d.prefix+"/files/"+counterPath, nil, "If-None-Match", "*")
	for index := range documentCount {
		path := formatDocumentPath(index)
		d.owner.saveFile(t, d.prefix+"/files/"+path, []byte(path), "If-None-Match", "*")
	}
	if *hasMedia {
		d.media = d.createMediaNamespace(t)
	}
	for index := range *syncCount + *driveCount {
		member := d.createClient(t, index)
		member.startProcess(t)
		member.waitUntilRunning(t)
		waitUntil(t, member.root+" had the documents", func() bool {
			entries, _ := os.ReadDir(member.root) // The count is too low after an error.
			return len(entries) > documentCount && member.waitUntilAcknowledged(member.root, requestTimeout) == nil
		})
		require.NoError(t, errors.Join(os.Mkdir(filepath.Join(member.treeRoot, member.id), 0o755), syncDirectory(member.treeRoot)))
		d.clients = append(d.clients, member)
	}
	return d
}

// createClient returns a sync client for an index below -syncs, and otherwise a drive.
func (d *directoryWorkload) createClient(t *testing.T, index int) *directoryClient {
	member := &directoryClient{device: d.cluster.createDevice(t, d.owner.user), isDrive: index >= *syncCount}
	member.home = filepath.Join(d.cluster.directory, "device-"+member.id)
	parent := filepath.Join(member.home, "files")
	member.root, member.treeRoot, member.mediaRoot = filepath.Join(parent, sharedNamespaceName), filepath.Join(parent, treeNamespaceName), filepath.Join(parent, mediaNamespaceName)
	member.logPath, member.environment = filepath.Join(member.home, "client.log"), d.cluster.buildEnvironment(member.home, member.token, d.link.gateways)
	d.record.Interfaces[member.id] = member.getInterface()
	require.NoError(t, os.MkdirAll(parent, 0o700))
	if member.isDrive {
		// The cache holds only two renders, so the drive evicts content and downloads it again.
		member.command = []string{*binaryPath, "mount", parent, "--cache-directory", filepath.Join(member.home, "cache"), "--cache-size", "48MiB"}
		return member
	}
	require.NoError(t, errors.Join(os.Mkdir(member.root, 0o700), os.Mkdir(member.treeRoot, 0o700), os.Mkdir(member.mediaRoot, 0o700)))
	member.command = []string{*binaryPath, "sync", "--max-deletes", "1000000", d.id, member.root, treeNamespaceName, member.treeRoot}
	if index == 0 {
		member.command[0] = d.cluster.binary
	}
	if d.media != nil {
		member.command = append(member.command, mediaNamespaceName, member.mediaRoot)
	}
	return member
}

func (c *directoryClient) getInterface() string {
	if c.isDrive {
		return "drive"
	}
	return "sync"
}

// wasUnmountedSince reports whether c is a drive whose process was absent at some time since c.generation had the value generation.
func (c *directoryClient) wasUnmountedSince(generation int64) bool {
	return c.isDrive && (generation%2 == 1 || c.generation.Load() != generation)
}

func (c *directoryClient) startProcess(t *testing.T) {
	c.pid = startProcess(t, c.logPath, c.environment, c.command...)
}

func (c *directoryClient) killProcess(t *testing.T) {
	c.generation.Add(1)
	require.NoError(t, syscall.Kill(c.pid, syscall.SIGKILL), "%v exited unexpectedly", c.command)
	waitUntil(t, "the client exited", func() bool { return syscall.Kill(c.pid, 0) != nil })
}

func (c *directoryClient) runCLI(arguments ...string) ([]byte, error) {
	command := exec.Command(c.command[0], arguments...)
	command.Env = append(os.Environ(), c.environment...)
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return output, err
}

func (c *directoryClient) waitUntilRunning(t *testing.T) {
	waitUntil(t, c.root+" had a running client", func() bool {
		var report struct{ Running bool }
		output, _ := c.runCLI("status", c.root, "--json") // The exit code depends on the state.
		_, err := os.Stat(c.treeRoot)
		return json.Unmarshal(output, &report) == nil && report.Running && err == nil
	})
}

func (c *directoryClient) waitUntilAcknowledged(root string, timeout time.Duration) error {
	_, err := c.runCLI("status", root, "--wait", "--timeout", timeout.String())
	return err
}

func (d *directoryWorkload) buildTasks(t *testing.T) []func(context.Context) {
	tasks := []func(context.Context){func(ctx context.Context) { t.Run("counter", func(t *testing.T) { d.runCounter(ctx, t) }) }}
	for index, member := range d.clients {
		tasks = append(tasks, func(ctx context.Context) {
			d.runApplication(ctx, member, rand.New(rand.NewPCG(*seed, 1<<36+uint64(index))))
		},
			func(ctx context.Context) { d.observeCounter(ctx, member) },
			func(ctx context.Context) {
				t.Run("tree", func(t *testing.T) { d.probeTree(ctx, t, member, rand.New(rand.NewPCG(*seed, 1<<37+uint64(index)))) })
			})
	}
	if d.media != nil {
		tasks = append(tasks, d.media.buildTasks(t)...)
	}
	return tasks
}

func (d *directoryWorkload) runCounter(ctx context.Context, t *testing.T) {
	for size, revision := 1, int64(1); ctx.Err() == nil; size++ {
		revision = d.owner.saveFile(t, d.prefix+"/files/"+counterPath, make([]byte, size), "If-Match", formatETag(revision))
		time.Sleep(5 * *writeInterval)
	}
}

func (d *directoryWorkload) observeCounter(ctx context.Context, member *directoryClient) {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		start := d.getTime()
		if info, err := os.Stat(filepath.Join(member.root, counterPath)); err == nil {
			observed := counterObservation{member.id, start, int(info.Size())}
			d.updateRecord(func(r *record) { r.Directories.Observations = append(r.Directories.Observations, observed) })
		}
	}
}

// runApplication reads a document, closes it, and saves unique content later, as an editor without lock files does.
func (d *directoryWorkload) runApplication(ctx context.Context, member *directoryClient, random *rand.Rand) {
	sleep := func() { time.Sleep(time.Duration(random.Int64N(int64(8**writeInterval) + 1))) }
	for ; ctx.Err() == nil; sleep() {
		save := localSave{interval: interval{Start: d.getTime()}, Device: member.id, Path: formatDocumentPath(chooseSkewed(random, documentCount))}
		previous, err := os.ReadFile(filepath.Join(member.root, save.Path))
		if err != nil {
			d.updateRecord(func(r *record) {
				r.Directories.FailedReads = append(r.Directories.FailedReads, failedRead{interval{save.Start, d.getTime()}, member.id, save.Path, err.Error()})
			})
			continue
		}
		sleep()
		data, err := saveDocument(filepath.Join(member.root, save.Path), previous, random)
		save.End, save.ParentHash, save.Hash = d.getTime(), computeHash(previous), computeHash(data)
		if err != nil {
			save.Error = err.Error()
		}
		d.updateRecord(func(r *record) { r.Directories.Saves = append(r.Directories.Saves, save) })
		if random.IntN(8) == 0 && member.waitUntilAcknowledged(member.root, attemptTimeout) == nil {
			if head := d.owner.sendOnce(newRequest("GET", d.prefix, nil), attemptTimeout); head.status == 200 {
				confirmed := confirmation{member.id, save.End, head.fields.Seq}
				d.updateRecord(func(r *record) { r.Directories.Confirmations = append(r.Directories.Confirmations, confirmed) })
			}
		}
	}
}

// saveDocument replaces the content at path in place or through a temporary file, and makes the change durable.
// New content has a unique header, and sometimes the rest of previous.
func saveDocument(path string, previous []byte, random *rand.Rand) (data []byte, err error) {
	generated := content{Size: markerSize + random.IntN(8<<10)}
	if random.IntN(20) == 0 {
		generated.Size += random.IntN(6 << 20)
	}
	for range generated.Size/chunkSize + 1 {
		generated.Seeds = append(generated.Seeds, random.Uint64())
	}
	if data = generated.generateBytes(); len(previous) > len(data) && random.IntN(2) == 0 {
		data = append(data, previous[len(data):]...)
	}
	target := path
	if random.IntN(2) == 0 {
		target = fmt.Sprintf("%s.%x.tmp", path, random.Uint32())
	}
	file, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return data, err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || target == path {
		return data, err
	}
	if err := os.Rename(target, path); err != nil {
		return data, err
	}
	return data, syncDirectory(filepath.Dir(path))
}

// readTree maps the name of each file to its hash, or to the error of its read.
func (c *directoryClient) readTree() map[string]string {
	tree := map[string]string{}
	entries, _ := os.ReadDir(c.root) // The tree is incomplete after an error.
	for _, entry := range entries {
		if data, err := os.ReadFile(filepath.Join(c.root, entry.Name())); err == nil {
			tree[entry.Name()] = computeHash(data)
		} else if entry.Name() != ".tessera" {
			tree[entry.Name()] = err.Error()
		}
	}
	return tree
}

// recordFinalState reads every revision from the server, and waits at most requestTimeout for each directory to equal the last ones.
func (d *directoryWorkload) recordFinalState(t *testing.T) {
	if d.media != nil {
		d.media.recordFinalState(t)
	}
	r := &d.record.Directories
	for _, member := range d.clients {
		var err error
		waitUntil(t, member.root+" had sent its changes", func() bool {
			if err = member.waitUntilAcknowledged(member.root, requestTimeout); err != nil {
				t.Logf("status of %s: %v", member.root, err)
			}
			return err == nil
		})
	}
	for _, entry := range d.owner.readJournal(t, d.id) {
		for _, item := range entry.Changes {
			revision := serverRevision{Seq: entry.Seq, Device: entry.Device, change: item}
			if item.Op != "delete" {
				path := fmt.Sprintf("%s/files/%s?revision=%d", d.prefix, url.PathEscape(item.Path), entry.Seq)
				reply := d.owner.sendWithRetries(newRequest("GET", path, nil))
				require.Equal(t, 200, reply.status, "%s: %.300s", path, reply.body)
				revision.Hash = computeHash(reply.body)
			}
			r.Revisions = append(r.Revisions, revision)
		}
	}
	for token, hasMore := "", true; hasMore; hasMore = token != "" {
		var page struct {
			NextPageToken string `json:"next_page_token"`
			Conflicts     []struct {
				SupersededRevision int64 `json:"superseded_revision"`
				Original           change
			}
		}
		reply := d.owner.requireStatus(t, 200, "GET", d.prefix+"/conflicts?include=superseded&page_token="+url.QueryEscape(token), nil)
		require.NoError(t, json.Unmarshal(reply.body, &page))
		for _, listed := range page.Conflicts {
			r.Superseded = append(r.Superseded, revisionID{listed.Original.FileID, listed.SupersededRevision})
		}
		token = page.NextPageToken
	}
	r.Owner, r.FinalTrees = d.owner.id, map[string]map[string]string{}
	expected := r.computeFinalTree()
	for _, member := range d.clients {
		for deadline := time.Now().Add(requestTimeout); !maps.Equal(r.FinalTrees[member.id], expected) && time.Now().Before(deadline); time.Sleep(retryInterval) {
			r.FinalTrees[member.id] = member.readTree()
		}
	}
}
