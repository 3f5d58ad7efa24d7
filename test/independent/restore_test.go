package independent

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	metadataBackup   = "metadata"
	repositoryBackup = "repository"
	// backupPasswordEntry is in the environment of every command of this test.
	backupPasswordEntry = "TESSERA_BACKUP_PASSWORD=password of the independent check"
)

// restoreRecord holds what a cluster served after the restore of a backup that was taken under load and faults.
type restoreRecord struct {
	Kind            string // metadataBackup, repositoryBackup, or empty without a restore.
	BackupStart     time.Duration
	Journals        map[string][]journalEntry
	Reads           []readRecord
	CursorCodes     []string // The problem code for one cursor of the former history in each namespace.
	RevokedStatuses []int    // The status, at each gateway, for a token that the backup holds as valid.
	Trees           []restoredTree
}

// restoredTree maps the files of one synced directory to their hashes: before the restore, after it, and on the restored server.
type restoredTree struct {
	Root                  string
	Before, After, Server map[string]string
}

func (c *cluster) getBackupPath() string { return filepath.Join(c.directory, "backup") }

// takeBackups takes two backups, each during a fault, so the second one of a repository is incremental.
// It then revokes a device that they hold as valid, and returns it.
func (f *faultInjector) takeBackups() (revoked *device) {
	c, caller, arguments := f.cluster, f.cluster.admin, []string{"cluster", "backup", f.cluster.getBackupPath()}
	revoked = c.createUser(f.t)
	if *restoreKind == repositoryBackup {
		user := c.admin.requireStatus(f.t, 200, "GET", "/v1/me", nil).fields.User
		token := c.admin.requireStatus(f.t, 201, "POST", "/v1/users/"+user+"/devices", object{"name": "backup-host", "backup": true}).fields.Token
		caller, arguments = c.newDevice(f.t, token), []string{"backup", "run", c.getBackupPath()}
	}
	for _, applyFault := range []func(){f.pauseNodes, f.cutPowerOfMinority} {
		f.waitForSaves(f.t, 100)
		waitForBackup := startTasks(f.t, []func(context.Context){func(context.Context) {
			f.t.Run("backup", func(t *testing.T) {
				waitUntil(t, "a backup succeeded", func() bool {
					f.updateRecord(func(r *record) { r.Restore.BackupStart = f.getTime() })
					return c.runCLI(t, caller, arguments...) == nil
				})
			})
		}})
		time.Sleep(time.Duration(f.random.IntN(500)) * time.Millisecond)
		applyFault()
		waitForBackup()
		c.waitUntilHealthy(f.t)
	}
	c.admin.requireStatus(f.t, 204, "DELETE", "/v1/users/"+revoked.user+"/devices/"+revoked.id, nil)
	return revoked
}

// restoreMetadata follows the procedure of docs/operators/backup.md.
func (f *faultInjector) restoreMetadata() {
	c, metadataNodes := f.cluster, f.chooseNodes("metadata", 5)
	stopNodes(f.t, syscall.SIGKILL, c.Nodes)
	for _, target := range metadataNodes {
		f.emptyDirectory(target.DataDirectory)
	}
	c.startNodes(f.t, metadataNodes)
	arguments := []string{"cluster", "restore", filepath.Join(c.directory, "credentials"), c.getBackupPath(), "--seeds", strings.Join(listAddresses(metadataNodes), ",")}
	c.requireExitCode(f.t, 0, c.admin, arguments...)
	c.startNodes(f.t, f.listOthers(metadataNodes))
}

// restoreRepository destroys the cluster, and points the devices at one with other nodes, addresses and credentials.
func (f *faultInjector) restoreRepository() {
	stopNodes(f.t, syscall.SIGKILL, f.cluster.Nodes)
	for _, target := range f.cluster.Nodes {
		f.removeDirectory(target.DataDirectory)
	}
	f.cluster = startCluster(f.t, *binaryPath, "--restore", f.cluster.getBackupPath(), "--storage-nodes", "5", "--metadata-nodes", "3")
	for _, member := range f.directories.clients {
		member.killProcess(f.t)
		member.environment = f.cluster.buildEnvironment(member.home, member.token, f.cluster.Gateways)
	}
}

// restoreBackup runs after the load. The sync clients have every change, and must commit again those that followed the backup.
func (f *faultInjector) restoreBackup(revoked *device) {
	r, d := &f.record.Restore, f.directories
	r.Kind, r.Journals = *restoreKind, map[string][]journalEntry{}
	for _, member := range d.clients {
		for _, root := range []string{member.root, member.treeRoot} {
			r.Trees = append(r.Trees, restoredTree{Root: root, Before: hashFiles(root)})
		}
	}
	map[string]func(){metadataBackup: f.restoreMetadata, repositoryBackup: f.restoreRepository}[r.Kind]()
	c := f.cluster
	c.waitUntilHealthy(f.t)
	waitUntil(f.t, "fsck passed", func() bool { return c.runCLI(f.t, c.admin, "fsck") == nil })
	reader := c.newDevice(f.t, f.authors[f.record.Writes[0].Device].token)
	for _, namespace := range f.namespaces {
		r.Journals[namespace] = reader.readJournal(f.t, namespace)
		r.CursorCodes = append(r.CursorCodes, reader.readCursorCode(fmt.Sprintf("%s:0:%s", namespace, f.historyID)))
	}
	for _, gateway := range c.Gateways {
		r.RevokedStatuses = append(r.RevokedStatuses, c.newDevice(f.t, revoked.token).bindToGateway(gateway).sendWithRetries(newRequest("GET", "/v1/me", nil)).status)
	}
	if r.Kind == repositoryBackup {
		for _, member := range d.clients {
			member.startProcess(f.t)
		}
	}
	f.recordResubmission(c.newDevice(f.t, d.owner.token))
	c.requireExitCode(f.t, 0, c.admin, "gc", "resume")
	c.requireExitCode(f.t, 0, c.admin, "gc", "run", "--grace-period", "0s")
	readCount := len(f.record.Reads)
	runInParallel(f.record.Writes, func(_ int, write *writeRecord) bool {
		outcome := write.getOutcome()
		return !isSuccess(outcome.Status) || outcome.Revision > int64(len(r.Journals[write.Namespace])) ||
			!isRetryable(f.readFile(reader, write.Namespace, cmp.Or(write.Destination, write.Path), outcome.Revision, requestTimeout).Status)
	})
	f.record.Reads, r.Reads = f.record.Reads[:readCount], f.record.Reads[readCount:]
}

// readCursorCode returns the code with which a watch from cursor is refused, or an empty string if it is served.
func (d *device) readCursorCode(cursor string) string {
	reply := d.sendOnce(newRequest("GET", "/v1/watch?cursor="+cursor, nil), requestTimeout)
	if _, data, isEvent := strings.Cut(string(reply.body), "event: error"); isEvent && strings.Contains(data, `"history_mismatch"`) {
		return "history_mismatch"
	}
	return reply.fields.Code
}

// hashFiles maps the path of each file below root to its hash. The result is incomplete after an error.
func hashFiles(root string) map[string]string {
	tree, _ := loadTreeModel(root)
	hashes := map[string]string{}
	for name, data := range tree {
		if data != directoryMarker && !strings.HasPrefix(name, ".tessera/") {
			hashes[name] = computeHash([]byte(data))
		}
	}
	return hashes
}

// recordResubmission confirms the held deletions, as the manual instructs, and waits until the directories and the server have the former files.
func (f *faultInjector) recordResubmission(owner *device) {
	d, deadline := f.directories, time.Now().Add(recoveryTimeout)
	for isEqual := false; !isEqual && time.Now().Before(deadline); time.Sleep(retryInterval) {
		isEqual = true
		for index := range f.record.Restore.Trees {
			tree, member := &f.record.Restore.Trees[index], d.clients[index/2]
			err := member.waitUntilAcknowledged(tree.Root, attemptTimeout)
			if err != nil && strings.Contains(err.Error(), "--confirm-deletes") {
				_, err := member.runCLI("resolve", tree.Root, "--confirm-deletes")
				f.t.Logf("confirmed the deletions in %s: %v", tree.Root, err)
			}
			tree.After, tree.Server = hashFiles(tree.Root), map[string]string{}
			for name := range tree.Before {
				path := []string{d.prefix, d.treePrefix}[index%2] + "/files/" + (&url.URL{Path: name}).EscapedPath()
				if reply := owner.sendWithRetries(newRequest("GET", path, nil)); reply.status == 200 {
					tree.Server[name] = computeHash(reply.body)
				}
			}
			isEqual = isEqual && err == nil && maps.Equal(tree.Before, tree.After) && maps.Equal(tree.Before, tree.Server)
		}
	}
	require.NotEmpty(f.t, f.record.Restore.Trees, "-restore needs -syncs above 0")
}

// checkRestore requires a prefix of each former journal that holds every write from before the backup, with its content.
func (c *checker) checkRestore() {
	r := &c.record.Restore
	type revisionKey struct {
		namespace string
		seq       int64
	}
	isReadBack := map[revisionKey]bool{}
	for _, read := range r.Reads {
		expected := c.models[read.Namespace].getVersion(read.Path, read.AsOf)
		if read.Revision == expected.revision && read.Hash == expected.hash && (read.Status == 200 || read.Status == 404) {
			isReadBack[revisionKey{read.Namespace, read.AsOf}] = true
		} else if !isRetryable(read.Status) {
			c.addViolation("restore", "read %+v, expected %+v", read, expected)
		}
	}
	for namespace, entries := range r.Journals {
		model := c.models[namespace]
		for index, entry := range entries {
			if c.checkCounts["restore "+r.Kind]++; index >= len(model.digests) || entry.computeDigest() != model.digests[index] {
				c.addViolation("restore", "the former journal of %s lacks %+v", namespace, entry)
			} else if !isReadBack[revisionKey{namespace, entry.Seq}] {
				c.addViolation("restore", "seq %d of %s is not retrievable", entry.Seq, namespace)
			}
		}
		if len(entries) < len(model.observed) && model.observed[len(entries)] < r.BackupStart {
			c.addViolation("restore", "the backup of %s lacks seq %d of %s, which was observed at %s", r.BackupStart, len(entries)+1, namespace, model.observed[len(entries)])
		}
	}
	if slices.ContainsFunc(r.CursorCodes, func(code string) bool { return code != "history_mismatch" }) {
		c.addViolation("restore", "cursors of the former history got the codes %q", r.CursorCodes)
	}
	// A repository has only the revocations up to the end of its backup.
	if r.Kind == metadataBackup && slices.ContainsFunc(r.RevokedStatuses, func(status int) bool { return status != 401 }) {
		c.addViolation("restore", "a revoked device got the statuses %v", r.RevokedStatuses)
	}
	for _, tree := range r.Trees {
		c.checkCounts["restore synced files"] += len(tree.Before)
		hashes := slices.Collect(maps.Values(tree.After))
		for name, hash := range tree.Before {
			if !slices.Contains(hashes, hash) {
				c.addViolation("P4", "after the restore, no file of %s has the content of %s", tree.Root, name)
			}
		}
		if !maps.Equal(tree.Before, tree.After) {
			c.addViolation("restore", "%s lacks %q, and has gained %q", tree.Root, listUnmatchedPaths(tree.Before, tree.After), listUnmatchedPaths(tree.After, tree.Before))
		}
		if paths := listUnmatchedPaths(tree.Before, tree.Server); len(paths) > 0 {
			c.addViolation("restore", "the server lacks the files %q of %s", paths, tree.Root)
		}
	}
}

// listUnmatchedPaths returns the keys of hashes that otherHashes lacks, or maps to another hash.
func listUnmatchedPaths(hashes, otherHashes map[string]string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(hashes)), func(name string) bool { return hashes[name] == otherHashes[name] })
}
