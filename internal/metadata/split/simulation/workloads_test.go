package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/resharding"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const maxShardCount = 7

var lastHash = block.Hash(bytes.Repeat([]byte{0xff}, block.HashSize))

// worker repeats one operation with the real shard client.
type worker struct {
	*node
	ctx    context.Context
	client *shard.Client
	// historyID is that of the cached map at the start of the operation.
	historyID string
	nameCount int
	// retries repeat the accepted commits.
	retries []func()
}

func (c *cluster) startWorker(ctx context.Context, role string, maxDelay time.Duration, operation func(*worker)) {
	w := &worker{node: c.newNode(role), ctx: ctx}
	c.nodes = append(c.nodes, w.node)
	c.processes.Go(func() {
		for wait.Sleep(ctx, time.Duration(1+w.random.Int64N(int64(maxDelay)))) == nil {
			if w.client == nil || w.random.IntN(2) == 0 {
				w.client = w.newClient() // It knows only the routes of the cached map.
			}
			w.historyID = w.Map().HistoryID
			operation(w)
		}
	})
}

func (w *worker) runLocally(access func()) {
	callLocally(w.ctx, &w.cluster.scheduler, w.name, func() bool { access(); return true })
}

// checkInHistory runs check unless a recovery, which may undo any change, has overlapped the operation.
func (w *worker) checkInHistory(countName string, check func()) {
	historyID := w.historyID
	w.runLocally(func() {
		if w.cluster.getMap().HistoryID == historyID {
			w.cluster.counts[countName]++
			check()
		}
	})
}

func (w *worker) newName() string {
	w.nameCount++
	return fmt.Sprintf("%s-%d", w.name, w.nameCount)
}

func (w *worker) selectScope() shard.Scope {
	namespaces := w.cluster.namespaces
	return shard.Scope{Namespace: api.NamespaceID(namespaces[w.random.IntN(len(namespaces))].id), User: ownerName, Device: w.name, IdempotencyKey: w.newName()}
}

// repeatWhileUnknown returns nil, a refusal, or the error of the context.
func (w *worker) repeatWhileUnknown(call func() error) error {
	for {
		if err := call(); !errors.Is(err, errLost) || w.ctx.Err() != nil {
			return err
		}
	}
}

func (w *worker) pinBlocks(blocks block.List) shard.Pins {
	c := w.cluster
	epoch := callLocally(w.ctx, &c.scheduler, w.name, func() uint64 {
		c.blocksByPage[blocks.PageHash()] = blocks
		for _, ref := range blocks {
			c.pinEpochs[ref.Hash] = c.gcEpoch
		}
		return c.gcEpoch
	})
	return shard.Pins{Epoch: epoch, IsProven: func(block.Ref) bool { return true }}
}

func (w *worker) newUniqueBlock() block.Ref { return block.New([]byte(w.newName())).Ref }

func (w *worker) commitOperation(scope shard.Scope, operation api.Operation, blocks block.List) (result api.CommitResult, err error) {
	commit := shard.Commit{IdempotencyKey: w.newName(), Operations: []api.Operation{operation}}
	for err = shard.ErrStalePins; errors.Is(err, shard.ErrStalePins); {
		commit.Pins = w.pinBlocks(blocks)
		err = w.repeatWhileUnknown(func() (err error) {
			result, err = w.client.Commit(w.ctx, scope, commit)
			return err
		})
	}
	if err == nil {
		w.retries = append(w.retries, func() { _, _ = w.client.Commit(w.ctx, scope, commit) })
	}
	return result, err
}

func (w *worker) putFile(scope shard.Scope, path string, baseRevision api.Seq, blocks block.List) (api.CommitResult, error) {
	operation := api.Operation{Op: api.OpPut, Path: path, BaseRevision: baseRevision}
	if w.random.IntN(4) == 0 {
		pins := w.pinBlocks(blocks)
		if _, err := w.client.StagePage(w.ctx, scope, blocks, pins); err == nil {
			operation.Pages = blocks.PageHashes()
			return w.commitOperation(scope, operation, blocks)
		}
	}
	for _, ref := range blocks {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: ref})
	}
	return w.commitOperation(scope, operation, blocks)
}

func (w *worker) editFiles() {
	scope, path := w.selectScope(), fmt.Sprintf("directory-%d/%s", w.random.IntN(2), w.newName())
	sharedBlock := block.New([]byte{byte(w.random.IntN(4))}).Ref
	result, err := w.putFile(scope, path, 0, block.List{w.newUniqueBlock(), sharedBlock})
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		_, _ = w.client.CreateNamespaceOnce(w.ctx, scope, w.newName(), scope.Namespace.String())
	}
	if err != nil {
		return
	}
	switch w.random.IntN(8) {
	case 0:
		_, _ = w.putFile(scope, path, result.Seq, block.List{w.newUniqueBlock()})
	case 1:
		_, _ = w.commitOperation(scope, api.Operation{Op: api.OpMove, Path: path, BaseRevision: result.Seq, Destination: w.newName()}, nil)
	case 2:
		_, _ = w.commitOperation(scope, api.Operation{Op: api.OpDelete, Path: path, BaseRevision: result.Seq}, nil)
	case 3:
		_, _ = w.client.AcquireLock(w.ctx, scope, path)
	case 4:
		// Its records span chunks.
		_, _ = w.commitOperation(scope, api.Operation{Op: api.OpSymlink, Path: w.newName(), Attributes: api.Attributes{Target: strings.Repeat(w.newName(), 200)}}, nil)
	case 5, 6:
		w.retries[max(len(w.retries)-1-w.random.IntN(20), 0)]()
	}
}

// purgeFile expects that the content can never be claimed by its hash, and that FinishPurges releases it.
func (w *worker) purgeFile() {
	scope, path, blocks := w.selectScope(), w.newName(), block.List{w.newUniqueBlock()}
	result, err := w.commitOperation(scope, api.Operation{Op: api.OpPut, Path: path, Blocks: []api.BlockClaim{{Ref: blocks[0]}}}, blocks)
	if err != nil || w.repeatWhileUnknown(func() error {
		_, err := w.client.PurgeByID(w.ctx, scope, path, result.Files[0].FileID)
		return err
	}) != nil {
		return
	}
	_ = wait.Sleep(w.ctx, time.Duration(w.random.Int64N(int64(time.Second))))
	c := w.cluster
	if w.random.IntN(2) == 0 {
		missing, err := w.client.FindMissingBlocks(w.ctx, scope, blocks)
		w.checkInHistory("claims of purged blocks", func() {
			if err == nil && len(missing) == 0 {
				c.reportViolation("a purged block can be claimed: namespace %s", scope.Namespace)
			}
		})
	} else if w.client.FinishNamespacePurges(w.ctx, scope.Namespace) == nil {
		w.checkInHistory("finished purges", func() {
			for _, index := range c.getMap().GetRoutes().ListShards() {
				query := &journalpb.Query{Type: journalpb.Query_FILTER_REFERENCED_BLOCKS, Blocks: blocks[0].AppendPacked(nil), HistoryId: c.getMap().HistoryID}
				query.Coverage = c.groups[index].getSplitStatus().GetCoverage()
				if len(c.groups[index].answerQuery(query).Blocks) > 0 {
					c.reportViolation("a purged block is still referenced: shard %d", index)
				}
			}
		})
	}
}

// revokeMember expects that a removed user reads nothing.
func (w *worker) revokeMember() {
	scope, user := w.selectScope(), w.newName()
	if w.client.SetMember(w.ctx, scope, user, api.RoleEditor) != nil {
		return
	}
	scope.IdempotencyKey = w.newName()
	if w.repeatWhileUnknown(func() error { return w.client.RemoveMember(w.ctx, scope, user) }) != nil {
		return
	}
	_ = wait.Sleep(w.ctx, time.Duration(w.random.Int64N(int64(time.Second))))
	_, err := w.newClient().GetNamespace(w.ctx, shard.Scope{Namespace: scope.Namespace, User: user})
	w.checkInHistory("reads after a removal", func() {
		if err == nil {
			w.cluster.reportViolation("a removed member reads: namespace %s", scope.Namespace)
		}
	})
}

// raiseSharedRecords expects that the later owners of a namespace have the account version and the lost blocks.
func (w *worker) raiseSharedRecords() {
	scope, blocks, c := w.selectScope(), block.List{w.newUniqueBlock()}, w.cluster
	version := uint64(w.nameCount)
	_, err := w.commitOperation(scope, api.Operation{Op: api.OpPut, Path: w.newName(), Blocks: []api.BlockClaim{{Ref: blocks[0]}}}, blocks)
	if err != nil || w.client.VisitShards(w.ctx, func(ctx context.Context, index int) error {
		return errors.Join(w.client.RaiseAccountVersion(ctx, index, w.historyID, version), w.client.RecordLostBlocks(ctx, index, blocks, true))
	}) != nil {
		return
	}
	_ = wait.Sleep(w.ctx, time.Duration(w.random.Int64N(int64(time.Second))))
	w.checkInHistory("raised account versions", func() {
		owner := c.findOwner(uint64(scope.Namespace))
		if owner == nil {
			return
		}
		if owner.answerQuery(&journalpb.Query{Type: journalpb.Query_GET_ACCOUNT_VERSION, HistoryId: c.getMap().HistoryID}).Seq < version {
			c.reportViolation("an account version is missing: shard %d", owner.shard)
		}
		if lost := owner.answerQuery(&journalpb.Query{Type: journalpb.Query_LIST_LOST_BLOCKS, Coverage: owner.getSplitStatus().GetCoverage()}); !bytes.Contains(lost.Blocks, blocks[0].Hash[:]) {
			c.reportViolation("a lost block is not recorded: shard %d", owner.shard)
		}
	})
}

// collectGarbage has no grace period and no lifetime of pins or staged pages.
func (w *worker) collectGarbage() {
	c := w.cluster
	epoch := callLocally(w.ctx, &c.scheduler, w.name, func() uint64 { c.gcEpoch++; return c.gcEpoch })
	isMarked := map[block.Hash]bool{}
	err := w.client.CoverShards(w.ctx, func(ctx context.Context, routes routing.Table) error {
		clear(isMarked)
		for _, index := range routes.ListShards() {
			var blocks block.List
			if err := w.repeatWhileUnknown(func() (err error) {
				if err = w.client.RaiseFence(ctx, index, epoch); err == nil && w.random.IntN(4) == 0 {
					err = w.client.ExpirePages(ctx, index, time.Now())
				}
				if err == nil {
					blocks, _, err = w.client.ListReferences(ctx, index, epoch, block.Hash{}, lastHash, math.MaxInt32)
				}
				return err
			}); err != nil {
				return err
			}
			for _, ref := range blocks {
				isMarked[ref.Hash] = true
			}
		}
		return nil
	})
	if err != nil {
		return
	}
	w.runLocally(func() {
		c.counts["sweeps"]++
		c.recordTrace("sweep of epoch %d", epoch)
		for hash, pinEpoch := range c.pinEpochs {
			if pinEpoch < epoch && !isMarked[hash] {
				delete(c.pinEpochs, hash)
			}
		}
		for _, record := range c.namespaces {
			c.checkBlocks(record, c.countDurableCommands(record))
		}
	})
}

// countCommandsAtStart returns, for each namespace, the commands that a read which starts now must observe.
func (w *worker) countCommandsAtStart() []int {
	c := w.cluster
	return callLocally(w.ctx, &c.scheduler, w.name, func() (counts []int) {
		for _, record := range c.namespaces {
			counts = append(counts, c.countDurableCommands(record))
		}
		return counts
	})
}

func (c *cluster) checkListedNamespaces(listName string, minimumCounts []int, listed []api.Namespace) {
	for index, record := range c.namespaces {
		matches := slices.DeleteFunc(slices.Clone(listed), func(namespace api.Namespace) bool { return uint64(namespace.ID) != record.id })
		if len(matches) > 1 || minimumCounts[index] > 0 && (len(matches) == 0 || int(matches[0].Seq)+1 < minimumCounts[index]) {
			c.reportViolation("%s lacks a commit or repeats a namespace: %x has %v, expected %d commands", listName, record.id, matches, minimumCounts[index])
		}
	}
}

func (w *worker) listNamespaces() {
	minimumCounts := w.countCommandsAtStart()
	if listed, err := w.client.ListNamespaces(w.ctx, ownerName); err == nil {
		w.checkInHistory("lists", func() { w.cluster.checkListedNamespaces("a list", minimumCounts, listed) })
	}
}

func (w *worker) createBackup() {
	c, minimumCounts := w.cluster, w.countCommandsAtStart()
	created := &backup{clusterMap: w.Map(), routes: w.Map().GetRoutes(), entries: map[int]*logEntry{}}
	for _, index := range created.routes.ListShards() {
		entry := callLocally(w.ctx, &c.scheduler, w.name, func() *logEntry {
			source := c.groups[index]
			if journal.CheckExport(source.state, source.recoveryEpoch, created.clusterMap.HistoryID, shard.NewCoverage(created.routes, index)) != nil {
				return nil
			}
			return source.getLastEntry()
		})
		if created.entries[index] = entry; entry == nil {
			return
		}
	}
	w.checkInHistory("backups", func() {
		var listed []api.Namespace
		for _, entry := range created.entries {
			exported, _ := journal.ListExportedNamespaces(entry.state)
			for _, namespace := range exported {
				listed = append(listed, api.Namespace{ID: namespace.ID, Seq: namespace.Seq})
			}
			if len(journal.ReadSplitStatus(entry.state).GetSplits()) > 0 {
				c.counts["backups during a split"]++
			}
		}
		c.checkListedNamespaces("a backup", minimumCounts, listed)
		c.lastBackup = created
	})
}

// requestSplit isolates a namespace, or moves the IDs from it upward, which may overlap earlier children.
func (w *worker) requestSplit() {
	coordinator := callLocally(w.ctx, &w.cluster.scheduler, w.name, func() *resharding.Coordinator { return w.cluster.coordinator })
	routes := w.Map().GetRoutes()
	if coordinator == nil || len(routes.ListShards())+len(w.Map().PendingSplits) >= maxShardCount {
		return
	}
	first := uint64(w.selectScope().Namespace)
	_ = coordinator.StartSplit(w.ctx, routing.Split{Parent: routes.FindShard(first), First: first, Last: []uint64{first, math.MaxUint64}[w.random.IntN(2)]}, nil)
}
