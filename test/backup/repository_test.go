package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/repository"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
	"github.com/tessera-drive/tessera/internal/testing/s3test"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var eagerGCOptions = localcluster.Options{Settings: map[string]string{"gc.grace_period": "0s", "gc.trash_period": "0s", "purge.enabled": "true"}}

func (f *fixture) createBackupToken() string {
	var device api.Device
	result := f.RunCLI(f.AdminToken, "device", "create", "backup-host", "--backup", "--json")
	require.NoError(f.t, json.Unmarshal([]byte(result.Stdout), &device), result.Stderr)
	require.True(f.t, device.IsBackup)
	return device.Token
}

func (c *restoredCluster) createBackupToken() string {
	device, err := c.admin.CreateBackupDevice(c.t.Context(), "admin", "backup-host")
	require.NoError(c.t, err)
	return device.Token
}

// startLoad saves revisions, purges files and collects garbage until stop is called. listSaved returns the revisions that are acknowledged.
func (f *fixture) startLoad() (listSaved func() []savedRevision, stop func()) {
	var mutex sync.Mutex
	var saved []savedRevision
	ctx, cancel := context.WithCancel(f.t.Context())
	var workers errgroup.Group
	repeat := func(step func(index int) error) {
		workers.Go(func() (err error) {
			for index := 0; err == nil && ctx.Err() == nil; index++ {
				err = step(index)
				time.Sleep(20 * time.Millisecond) // It bounds the size of the cluster.
			}
			return err
		})
	}
	var last savedRevision
	repeat(func(index int) (err error) {
		if last, err = f.saveRevision("edits/cut", last.revision, 1000+index, 1+index*7919%150_000); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			saved = append(saved, last)
		}
		return err
	})
	repeat(func(index int) error {
		path := fmt.Sprint("scratch/", index)
		_, err := f.saveRevision(path, 0, 1_000_000+index, 70_000)
		if err == nil && index > 0 {
			_, err = f.Admin.Purge(f.t.Context(), f.namespace, fmt.Sprint("scratch/", index-1))
		}
		return err
	})
	repeat(func(int) error {
		_, err := f.Admin.RunGC(f.t.Context(), api.GCRequest{})
		return err
	})
	return func() []savedRevision {
			mutex.Lock()
			defer mutex.Unlock()
			return slices.Clone(saved)
		}, func() {
			cancel()
			require.NoError(f.t, workers.Wait())
		}
}

func TestRepositoryAloneRestoresEveryRevisionUserAndLinkOfABusyCluster(t *testing.T) {
	t.Parallel()
	options := eagerGCOptions
	options.MetadataNodeCount = 5
	f, ctx := newFixtureWithOptions(t, options), t.Context()
	offline := newBackupHost(t, filepath.Join(t.TempDir(), "repository"), nil)
	host := offline.withCluster(&f.Manifest, f.createBackupToken())
	paged, poster := f.requireRevision("media/é/render.mov", 0, 1, 3<<20), f.requireRevision("poster", 0, 2, 100)
	modifiedTime := time.Unix(1_700_000_000, 5000)
	_, err := f.alice.Apply(ctx, f.namespace,
		api.Operation{Op: api.OpSymlink, Path: "latest", Attributes: api.Attributes{Target: "../outside"}},
		api.Operation{Op: api.OpPut, Path: "run.sh", Attributes: api.Attributes{IsExecutable: true, ModifiedTime: modifiedTime}},
		api.Operation{Op: api.OpMkdir, Path: "empty"})
	require.NoError(t, err)
	link, err := f.alice.CreateShareLink(ctx, f.namespace, poster.path, time.Hour)
	require.NoError(t, err)
	stolen := f.CreateDevice("bob", "stolen")
	require.NoError(t, f.Admin.RevokeDevice(ctx, "bob", stolen.ID))

	listSaved, stopLoad := f.startLoad()
	testcluster.WaitUntil(t, "the load has saved revisions", func() bool { return len(listSaved()) >= 10 })
	first := host.runBackup()
	acknowledged := listSaved()
	second := host.runBackup()
	stopLoad()
	require.Less(t, second.NewBlockBytes, second.BlockBytes-int64(paged.size))
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Wipe))

	require.Regexp(t, first.ID+`.*\n`+second.ID, offline.requireExitCode(0, "backup", "list", offline.location).Stdout)
	offline.requireExitCode(0, "backup", "verify", offline.location)
	outputDirectory := filepath.Join(t.TempDir(), "output")
	offline.requireExitCode(0, "backup", "extract", offline.location, "project", outputDirectory)
	requireExtracted(t, outputDirectory, paged, poster)
	require.DirExists(t, filepath.Join(outputDirectory, "empty"))
	target, _ := os.Readlink(filepath.Join(outputDirectory, "latest"))
	require.Equal(t, "../outside", target)
	info, err := os.Stat(filepath.Join(outputDirectory, "run.sh"))
	require.NoError(t, err)
	require.True(t, info.ModTime().Equal(modifiedTime) && info.Mode()&0o100 != 0)
	require.Contains(t, offline.requireExitCode(1, "backup", "extract", offline.location, "project", outputDirectory).Stderr, "expected an empty")
	require.Contains(t, offline.requireExitCode(1, "backup", "extract", offline.location, "absent", t.TempDir()).Stderr, f.namespace.String())

	restored := offline.restoreLocally(t.TempDir())
	alice := restored.connect(f.alice.Token)
	f.requireReadable(alice, append(acknowledged, paged, poster)...)
	status, content := restored.readSharedContent(link)
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, poster.getContent(), content)
	_, err = restored.connect(stolen.Token).GetIdentity(ctx)
	require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
	restored.waitUntilUndamaged()
	require.NoError(t, restored.admin.ResumeGC(ctx))
	_, err = restored.admin.RunGC(ctx, api.GCRequest{})
	require.NoError(t, err)
	f.requireReadable(alice, acknowledged[0], paged)
	_, err = alice.WriteFile(ctx, f.namespace, "later", 0, []byte("saved after the restore"))
	require.NoError(t, err)
	require.EqualValues(t, 1, offline.withCluster(restored.Manifest, restored.createBackupToken()).runBackup().NewBlockCount)
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", restored.Nodes[0].PID))
	require.True(t, err != nil || !strings.Contains(string(environment), repositoryPassword), "a node has the repository's key")
}

// delayedSource calls beforeFetch once, after the metadata is exported.
type delayedSource struct {
	*client.Client
	beforeFetch func() error
}

func (s delayedSource) FetchBackupBlocks(ctx context.Context, historyID string, refs block.List, receive func(block.Ref, []byte)) error {
	if err := s.beforeFetch(); err != nil {
		return err
	}
	return s.Client.FetchBackupBlocks(ctx, historyID, refs, receive)
}

func (f *fixture) runDelayedBackup(location string, beforeFetch func() error) (repository.Summary, error) {
	store, err := objectstore.Open(location, nil)
	require.NoError(f.t, err)
	return (&repository.Backup{Source: delayedSource{f.Connect(f.createBackupToken()), sync.OnceValue(beforeFetch)}, Store: store, Password: repositoryPassword}).Run(f.t.Context())
}

func (f *fixture) purgeAndCollect(path string) error {
	_, err := f.Admin.Purge(f.t.Context(), f.namespace, path)
	for cycle := 0; err == nil && cycle < 2; cycle++ {
		_, err = f.Admin.RunGC(f.t.Context(), api.GCRequest{})
	}
	return err
}

func TestPurgeDuringABackupHoldsInItsPointAndNotInEarlierOnes(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, eagerGCOptions), t.Context()
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, f.createBackupToken())
	kept, earlier := f.requireRevision("kept", 0, 1, 100_000), f.requireRevision("secret", 0, 2, 100_000)
	host.runBackup()
	f.requireRevision("secret", earlier.revision, 3, 3<<20)
	added := f.requireRevision("added", 0, 4, 100_000)
	summary, err := f.runDelayedBackup(host.location, func() error {
		require.Contains(t, host.requireExitCode(1, "backup", "run", host.location).Stderr, "another backup to this repository is running")
		err := f.purgeAndCollect("secret")
		if err == nil { // An unreachable holder must not make a collected block look lost.
			err = f.ListNodes(node.RoleStorage)[0].Kill()
		}
		return err
	})
	require.NoError(t, err)
	require.EqualValues(t, 48, summary.PurgedBlockCount)
	require.NoError(t, f.Kill())
	host.requireExitCode(0, "backup", "verify", host.location)

	firstDirectory, secondDirectory := t.TempDir(), t.TempDir()
	host.requireExitCode(0, "backup", "extract", host.location, f.namespace.String(), firstDirectory, "--point", "1")
	requireExtracted(t, firstDirectory, kept, earlier)
	host.requireExitCode(0, "backup", "extract", host.location, "project", secondDirectory)
	requireExtracted(t, secondDirectory, kept, added)
	require.NoFileExists(t, filepath.Join(secondDirectory, "secret"))

	restored := host.restoreLocally(t.TempDir())
	alice := restored.connect(f.alice.Token)
	f.requireReadable(alice, kept, added)
	_, err = alice.ReadFile(ctx, f.namespace, "secret", earlier.revision)
	require.Equal(t, api.CodePurged, api.GetCode(err))
	restored.waitUntilUndamaged()
}

func TestBackupDeviceCanOnlyReadBackups(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	saved := f.requireRevision("file", 0, 1, 100)
	own := f.CreateNamespace(f.Admin, "own")
	token := f.createBackupToken()
	device := f.Connect(token)
	_, userError := device.CreateUser(ctx, "mallory")
	_, deviceError := device.CreateDevice(ctx, "admin", "successor")
	_, writeError := device.WriteFile(ctx, own, "file", 0, []byte("x"))
	_, purgeError := device.Purge(ctx, f.namespace, "file")
	_, settingError := device.UpdateSettings(ctx, map[string]string{"gc.suspended": "true"})
	_, creationError := f.alice.CreateBackupDevice(ctx, "alice", "host")
	plan, err := device.PlanBackup(ctx)
	require.NoError(t, err)
	refs := block.List{block.New(saved.getContent()).Ref}
	fetchError := f.alice.FetchBackupBlocks(ctx, plan.HistoryID, refs, nil)
	_, revocationError := f.alice.ListBackupRevocations(ctx, plan.HistoryID)
	for index, err := range []error{userError, deviceError, writeError, purgeError, settingError, creationError, fetchError, revocationError} {
		require.Equal(t, api.CodeForbidden, api.GetCode(err), "request %d", index)
	}
	require.Equal(t, api.CodeHistoryMismatch, api.GetCode(device.FetchBackupBlocks(ctx, "other", refs, nil)))
	identity, err := f.Admin.GetIdentity(ctx)
	require.NoError(t, err)
	require.ErrorContains(t, f.Admin.RevokeDevice(ctx, "admin", identity.Device), "only administrator")

	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, token)
	host.runBackup()
	require.Regexp(t, `cluster.backup +cluster +content`, f.RunCLI(f.AdminToken, "audit").Stdout)
	host.environment = append(host.environment, "TESSERA_BACKUP_PASSWORD=wrong")
	for _, arguments := range [][]string{{"backup", "run", host.location}, {"backup", "verify", host.location}, host.getUpArguments(t.TempDir())} {
		require.Contains(t, host.requireExitCode(1, arguments...).Stderr, "wrong password")
	}
}

func TestOrdinaryAdministratorTokenCannotReadContentThroughABackup(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	refs := block.List{block.New(f.requireRevision("file", 0, 1, 100).getContent()).Ref}
	plan, err := f.Admin.PlanBackup(ctx)
	require.NoError(t, err)
	require.Equal(t, api.CodeForbidden, api.GetCode(f.Admin.FetchBackupBlocks(ctx, plan.HistoryID, refs, func(block.Ref, []byte) {})))
	host := newBackupHost(t, filepath.Join(t.TempDir(), "repository"), nil).withCluster(&f.Manifest, f.AdminToken)
	require.Contains(t, host.requireExitCode(1, "backup", "run", host.location).Stderr, "device create NAME --backup")
	require.NoDirExists(t, host.location)

	require.EqualValues(t, 1, host.withCluster(&f.Manifest, f.createBackupToken()).runBackup().NewBlockCount)
	require.Regexp(t, `device.create .*backup=true`, f.RunCLI(f.AdminToken, "audit").Stdout)
}

func TestBackupWaitsForTheBackgroundRateAndPassesAPausedNode(t *testing.T) {
	t.Parallel()
	const rate, size = 256 << 10, 5 << 20
	f := newFixture(t)
	f.requireRevision("render", 0, 1, size)
	_, err := f.Admin.UpdateSettings(t.Context(), map[string]string{
		"repair.min_rate": fmt.Sprint(rate), "repair.max_rate": fmt.Sprint(rate), "storage.request_timeout": "10ms", "gateway.buffer_size": "16MiB",
	})
	require.NoError(t, err)
	storageNodes := f.ListNodes(node.RoleStorage)
	var startTime time.Time
	summary, err := f.runDelayedBackup(t.TempDir(), func() error {
		startTime = time.Now()
		return storageNodes[0].Pause()
	})
	require.NoError(t, err)
	require.EqualValues(t, size, summary.NewBlockBytes)
	require.Greater(t, time.Since(startTime).Seconds(), float64(size)/rate/float64(len(storageNodes))/2, "the reads exceed the rate")
}

func TestContentBackupWaitsForTheFinalization(t *testing.T) {
	t.Parallel()
	f := newFixtureWithOptions(t, localcluster.Options{ClusterVersion: 3})
	host := newBackupHost(t, filepath.Join(t.TempDir(), "repository"), nil).withCluster(&f.Manifest, f.AdminToken)
	require.Contains(t, host.requireExitCode(1, "backup", "run", host.location).Stderr, "finalize")
	require.Contains(t, host.requireExitCode(1, "device", "create", "host", "--backup").Stderr, "finalize")
	require.NoDirExists(t, host.location)
}

func TestDamagedPackStopsARestoreUntilItIsRepairedOrAllowed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	host := newBackupHost(t, t.TempDir(), nil).withCluster(&f.Manifest, f.createBackupToken())
	damaged := f.requireRevision("damaged", 0, 1, 1000)
	host.runBackup()
	packPaths, err := filepath.Glob(filepath.Join(host.location, "packs", "*", "*"))
	require.NoError(t, err)
	intact := f.requireRevision("intact", 0, 2, 1000)
	host.runBackup()
	pack, err := os.ReadFile(packPaths[0])
	require.NoError(t, err)
	pack[500] ^= 1
	require.NoError(t, os.WriteFile(packPaths[0], pack, 0o600))

	require.Contains(t, host.requireExitCode(1, "backup", "verify", host.location).Stdout, filepath.Base(packPaths[0]))
	outputDirectory := t.TempDir()
	require.Contains(t, host.requireExitCode(1, "backup", "extract", host.location, "project", outputDirectory).Stderr, "Not extracted: damaged")
	requireExtracted(t, outputDirectory, intact)
	require.NoFileExists(t, filepath.Join(outputDirectory, damaged.path))
	directory := t.TempDir()
	require.Contains(t, host.requireExitCode(1, host.getUpArguments(directory)...).Stderr, "--allow-damage")
	require.Contains(t, host.requireExitCode(1, "up", "--dir", directory).Stderr, "has not finished")
	require.Contains(t, host.requireExitCode(1, host.getUpArguments(directory, "--point", "1")...).Stderr, "unfinished restore of point 2-")
	restored := host.restoreLocally(directory, "--allow-damage")
	f.requireReadable(restored.connect(f.alice.Token), intact)
	require.Contains(t, host.withCluster(restored.Manifest, restored.AdminToken).requireExitCode(1, "fsck").Stdout, damaged.path)
	// That cluster has lost the block, so it cannot make a whole point.
	require.Contains(t, host.withCluster(restored.Manifest, restored.createBackupToken()).requireExitCode(1, "backup", "run", host.location).Stderr, "tessera fsck")

	require.EqualValues(t, 1, host.runBackup().NewBlockCount)
	host.requireExitCode(0, "backup", "verify", host.location)
	require.NoError(t, f.Kill())
	require.Contains(t, host.requireExitCode(1, host.getUpArguments(f.Directory)...).Stderr, "already holds a cluster")
}

// TestDrillWithS3AndServe follows docs/operators/backup.md, and kills the backup and the restore once.
func TestDrillWithS3AndServe(t *testing.T) {
	t.Parallel()
	server, f, ctx := s3test.Start(t), newFixture(t), t.Context()
	offline := newBackupHost(t, "s3://"+s3test.LockedBucket+"/tessera", server.Variables)
	host := offline.withCluster(&f.Manifest, f.createBackupToken())
	saved := []savedRevision{f.requireRevision("render", 0, 1, 20<<20), f.requireRevision("notes", 0, 2, 100)}
	store, err := objectstore.Open(host.location, server.GetVariable)
	require.NoError(t, err)
	killed := host.startCommand("backup", "run", host.location, "--parallel", "1")
	killed.waitUntil(t, "a pack is stored", func() bool {
		return store.List(ctx, "packs", func(string, int64) error { return os.ErrExist }) == os.ErrExist //nolint:errorlint // It is not wrapped.
	})
	killed.stopWithSignal(os.Kill)
	summary := host.runBackup("--object-lock", "1h")
	require.Less(t, summary.NewBlockBytes, summary.BlockBytes/2)
	_, endTime, err := server.Client.GetObjectRetention(ctx, s3test.LockedBucket, "tessera/points/"+summary.ID, "")
	require.NoError(t, err)
	require.True(t, endTime.After(summary.StartTime))
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Wipe))
	offline.requireExitCode(0, "backup", "verify", offline.location)

	// The new nodes run the commands of the former ones, with new credentials and fewer storage nodes.
	directory := filepath.Join(f.Directory, "credentials")
	require.NoError(t, os.RemoveAll(directory))
	offline.requireExitCode(0, "init", directory, "--restore", offline.location, "--storage-nodes", "4", "--voters", "3", "--partitions", "64")
	metadataNodes, gateway := f.ListNodes(node.RoleMetadata), f.ListNodes(node.RoleGateway)[0]
	var addresses []string
	for _, member := range metadataNodes {
		addresses = append(addresses, member.Address)
	}
	seeds := strings.Join(addresses, ",")
	require.NoError(t, localcluster.ForEachNode(metadataNodes, (*localcluster.Node).Start))
	require.Contains(t, offline.requireExitCode(1, "cluster", "bootstrap", directory, "--seeds", seeds).Stderr, "tessera backup restore")
	arguments := []string{"backup", "restore", offline.location, directory, "--seeds", seeds}
	killed = offline.startCommand(arguments...)
	killed.waitForOutput(t, "Waiting for 4 storage nodes")
	killed.stopWithSignal(os.Kill)

	f.StartNodes(append(f.ListNodes(node.RoleStorage)[:4:4], gateway)...)
	token, err := os.ReadFile(filepath.Join(directory, "admin-token"))
	require.NoError(t, err)
	manifest := f.Manifest
	manifest.AdminToken = strings.TrimSpace(string(token))
	restored := newRestoredCluster(t, &manifest)
	status, _ := restored.readSharedContent(api.ShareLink{Token: "any"})
	require.Equal(t, http.StatusServiceUnavailable, status, "a gateway serves an unfinished restore")
	offline.requireExitCode(0, arguments...)
	f.requireReadable(restored.connect(f.alice.Token), saved...)
	restored.waitUntilUndamaged()
	require.Contains(t, offline.requireExitCode(1, arguments...).Stderr, "empty data directories")

	require.NoError(t, localcluster.ForEachNode(metadataNodes[:2], (*localcluster.Node).Kill))
	_, err = restored.admin.GetCluster(ctx)
	require.NoError(t, err, "the new token is an operator's, so it works without a quorum")
}
