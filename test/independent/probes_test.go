package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildProbes returns tasks that run beside the writers. Each is the only writer of its
// namespace and retries every request to a final result, so it can assert each reply at once.
func (w *workload) buildProbes(t *testing.T) (tasks []func(context.Context)) {
	c := w.cluster
	c.admin.requireStatus(t, 200, "PATCH", "/v1/cluster/settings", object{"purge.enabled": "true"})
	owner := c.createUser(t)
	revoked := c.createDevice(t, owner.user)
	owner.requireStatus(t, 204, "DELETE", "/v1/users/"+owner.user+"/devices/"+revoked.id, nil)
	revoked.waitForStatus(t, 401, "/v1/me")
	for name, runProbe := range map[string]func(context.Context, *testing.T){
		"directory moves":     c.probeDirectoryMoves,
		"purges":              c.probePurges,
		"erasure":             w.probeErasure,
		"audited retries":     c.probeAuditedRetries,
		"channel access":      c.probeChannelAccess,
		"splits":              w.runSplits,
		"jobs":                w.probeJobs,
		"first subscriptions": w.probeFirstSubscriptions,
		"revocations":         c.probeRevocations,
		"access":              func(ctx context.Context, t *testing.T) { c.probeAccess(ctx, t, owner, revoked) },
	} {
		if name == "splits" && (*hasSplitFaults || *isUpgrade) {
			continue // The fault injector starts the splits.
		}
		tasks = append(tasks, func(ctx context.Context) { t.Run(name, func(t *testing.T) { runProbe(ctx, t) }) })
	}
	return tasks
}

// probeAccess requires that each change of membership is effective on every gateway once it is acknowledged.
func (c *cluster) probeAccess(ctx context.Context, t *testing.T, owner, revoked *device) {
	id, prefix := owner.createNamespace(t, "private")
	owner.createFile(t, prefix+"/files/a", nil)
	member, reads, roundCount := c.createUser(t), listReadRequests(id, prefix), 0
	writes := listWriteRequests(prefix, owner, member)
	for ; ctx.Err() == nil && !t.Failed(); roundCount++ {
		owner.requireStatus(t, 200, "PUT", prefix+"/members/"+member.user, object{"role": "viewer"})
		member.assertStatuses(t, 200, reads[:1])
		member.assertStatuses(t, 403, []request{writes[roundCount%len(writes)]})
		owner.requireStatus(t, 204, "DELETE", prefix+"/members/"+member.user, nil)
		requests := []request{reads[roundCount%len(reads)], writes[roundCount%len(writes)]}
		member.assertStatuses(t, 404, requests)
		revoked.assertStatuses(t, 401, requests)
		time.Sleep(*writeInterval)
	}
	require.Len(t, owner.readJournal(t, id), 1)
	t.Logf("%d removals, %d refused requests", roundCount, 5*roundCount*len(c.Gateways))
}

// probePurges requires that a purge erases every revision permanently, and that a copy keeps its blocks.
func (c *cluster) probePurges(ctx context.Context, t *testing.T) {
	admin := c.newDevice(t, c.AdminToken)
	id, prefix := admin.createNamespace(t, "purges")
	revisionsByPath := map[string][]int64{}
	requirePurged := func(path string) {
		admin.gatewayIndex.Add(1)
		for _, revision := range revisionsByPath[path] {
			admin.requireStatus(t, 410, "GET", fmt.Sprintf("%s/files/%s?revision=%d", prefix, path, revision), nil)
		}
		admin.requireContent(t, id+path, prefix+"/files/copy-"+path)
	}
	for ; ctx.Err() == nil; time.Sleep(5 * *writeInterval) {
		path := fmt.Sprint("file-", len(revisionsByPath))
		first := admin.saveFile(t, prefix+"/files/"+path, id+path, "If-None-Match", "*")
		admin.commitOperations(t, prefix, object{"op": "copy", "path": "copy-" + path, "source": path})
		revisionsByPath[path] = []int64{first, admin.saveFile(t, prefix+"/files/"+path, path+id, "If-Match", formatETag(first))}
		admin.requireStatus(t, 200, "POST", prefix+"/purge", object{"path": path, "confirm": true})
		requirePurged(path)
	}
	for path := range revisionsByPath {
		requirePurged(path)
	}
	t.Logf("%d purges", len(revisionsByPath))
}

// saveFile repeats a PUT whose blocks GC collected before the commit.
func (d *device) saveFile(t *testing.T, path string, body any, headers ...string) (revision int64) {
	var reply response
	waitUntil(t, "a save preceded the collection of its block", func() bool {
		reply = d.sendWithRetries(newRequest("PUT", path, body, headers...))
		return reply.fields.Code != "missing_blocks"
	})
	require.True(t, isSuccess(reply.status), "%d %s", reply.status, reply.body)
	return reply.fields.Revision
}

func (d *device) commitOperations(t *testing.T, prefix string, operations ...object) (seq int64) {
	t.Helper()
	return d.requireStatus(t, 200, "POST", prefix+"/commits", object{"operations": operations}).fields.Seq
}

// pathObservation is a base revision that a device learned for path while fileID was there.
type pathObservation struct {
	path, fileID string
	base         int64
}

// probeDirectoryMoves requires that a path and a base revision never match another entry.
func (c *cluster) probeDirectoryMoves(ctx context.Context, t *testing.T) {
	author, random, refusalCount := c.createUser(t), rand.New(rand.NewPCG(*seed, 1<<33)), 0
	_, prefix := author.createNamespace(t, "moves")
	for round := 0; ctx.Err() == nil; round++ {
		refusalCount += author.checkDirectorySwaps(ctx, t, random, prefix, fmt.Sprint("round-", round))
	}
	t.Logf("%d bases of another entry were refused", refusalCount)
}

// checkDirectorySwaps creates one directory and three files at ROOT/{0,1}/{0,1}/entry in one
// commit. It then swaps their parents or grandparents, and submits bases from before the swaps.
func (d *device) checkDirectorySwaps(ctx context.Context, t *testing.T, random *rand.Rand, prefix, root string) (refusalCount int) {
	parents := []string{root + "/0/0", root + "/0/1", root + "/1/0", root + "/1/1"}
	getFileID := func(path string) string {
		fileID := d.requireStatus(t, 200, "GET", prefix+"/stat?path="+path, nil).fields.FileID
		require.NotEmpty(t, fileID)
		return fileID
	}
	creations := []object{{"op": "mkdir", "path": parents[0] + "/entry"}, {"op": "put", "path": root + "/source"}}
	for _, parent := range parents[1:] {
		creations = append(creations, object{"op": "put", "path": parent + "/entry"})
	}
	seq := d.commitOperations(t, prefix, creations...)
	creationSeq, directoryID := seq, getFileID(parents[0]+"/entry")
	var observations []pathObservation
	for step := 0; step < 8 && ctx.Err() == nil; step++ {
		for _, parent := range parents {
			d.gatewayIndex.Add(1)
			current := pathObservation{parent + "/entry", getFileID(parent + "/entry"), seq}
			if current.fileID != directoryID {
				_, err := fmt.Sscanf(d.requireContent(t, "", prefix+"/files/"+current.path).header.Get("ETag"), `"%d"`, &current.base)
				require.NoError(t, err)
			}
			for _, old := range observations {
				if old.path != current.path || old.fileID == current.fileID {
					continue
				}
				operation := []object{
					{"op": "put"}, {"op": "delete"}, {"op": "move", "destination": root + "/moved"},
					{"op": "copy", "source": root + "/source"}, {"op": "restore", "source_revision": creationSeq},
				}[random.IntN(5)]
				operation["path"], operation["base_revision"] = old.path, old.base
				reply := d.sendWithRetries(newRequest("POST", prefix+"/commits", buildCommit(operation)))
				require.Equal(t, 412, reply.status, "%v: %s; observed %+v, current %+v, directory %s", operation, reply.body, old, current, directoryID)
				refusalCount++
			}
			observations = append(observations, current)
			if current.fileID != directoryID && random.IntN(6) == 0 {
				seq = d.commitOperations(t, prefix, object{"op": "put", "path": current.path, "base_revision": current.base})
				observations = append(observations, pathObservation{current.path, current.fileID, seq})
			}
		}
		order := random.Perm(len(parents))
		first, second := parents[order[0]], parents[order[1]]
		if random.IntN(3) == 0 {
			first, second = root+"/0", root+"/1"
		}
		var moves []object
		isAtomic := random.IntN(2) == 0
		for index, pair := range [][2]string{{first, root + "/temporary"}, {second, first}, {root + "/temporary", second}} {
			moves = append(moves, object{"op": "move", "path": pair[0], "destination": pair[1], "base_revision": seq})
			if !isAtomic || index == 2 {
				seq, moves = d.commitOperations(t, prefix, moves...), nil
			}
		}
		time.Sleep(*writeInterval)
	}
	return refusalCount
}
