package repairsim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const (
	shardCount    = 2
	contentSize   = 24
	stepDuration  = 100 * time.Millisecond
	maxPauseSteps = 150
)

// file is an acknowledged revision.
type file struct {
	scope    shard.Scope
	path     string
	contents []segment.Block
}

type world struct {
	// isReclaimPermanent keeps a disk from rolling back to before its latest ReclaimSpace.
	isReclaimPermanent bool

	t              *testing.T
	seed           uint64
	random         *rand.Rand
	partitionCount int

	step                              int
	processes                         []*process
	current                           *process
	lossProbability, pauseProbability float64

	// ignoresLostDisks is a deliberate defect of the control group.
	ignoresLostDisks bool
	// writesToIncoming is a deliberate defect of the gateway.
	writesToIncoming bool

	clusterMap *clustermap.Map
	nodes      []*storageNode
	shards     *shard.Client
	scopes     []shard.Scope
	// files holds the acknowledged revisions whose purge has not begun.
	files     []file
	pathCount int
}

// newWorld starts one node for each element of domains.
func newWorld(t *testing.T, seed uint64, partitionCount int, domains ...int) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), partitionCount: partitionCount}
	w.clusterMap = &clustermap.Map{HistoryID: shardtest.HistoryID, GCEpoch: 1, Groups: make([]clustermap.Group, shardCount+1)}
	w.shards = shard.NewClientWithTransport(shardTransport{shardtest.NewTransport(shardCount, w.getTime), w},
		func() shard.Cluster { return shard.Cluster{ShardCount: shardCount, HistoryID: shardtest.HistoryID} })
	for index := range shardCount {
		w.scopes = append(w.scopes, shard.Scope{Namespace: api.NamespaceID(shardCount + index), User: "editor", Device: "device"})
		_, err := w.shards.CreateNamespace(t.Context(), w.scopes[index], fmt.Sprint("project-", index))
		w.requireNoError(err)
	}
	for _, domain := range domains {
		w.addNode(domain)
	}
	for _, node := range w.nodes {
		node.restart(vfs.NewCrashableMem())
	}
	return w
}

func (w *world) close() {
	w.finishProcesses()
	for _, node := range w.nodes {
		w.requireNoError(node.store.Close())
	}
}

func (w *world) finishProcesses() {
	w.lossProbability, w.pauseProbability = 0, 0
	for len(w.processes) > 0 {
		w.finish(w.processes[0])
	}
}

func (w *world) requireNoError(err error) {
	if err != nil {
		require.NoError(w.t, err, "seed %d, step %d", w.seed, w.step)
	}
}

func (w *world) drawEvent(probability float64) bool { return w.random.Float64() < probability }

func drawElement[Element any](w *world, elements []Element) Element {
	return elements[w.random.IntN(len(elements))]
}

func makeContent(index int) segment.Block {
	return segment.NewBlock(fmt.Appendf(nil, "content-%0*d", contentSize-len("content-"), index))
}

func (w *world) addNode(domain int) *storageNode {
	node := &storageNode{
		Node:  placement.Node{ID: fmt.Sprint("storage-", len(w.nodes)), Domain: fmt.Sprint("rack-", domain)},
		world: w, oldDisk: vfs.NewCrashableMem(),
	}
	w.nodes = append(w.nodes, node)
	return node
}

func (w *world) getNode(nodeID string) *storageNode {
	return w.nodes[slices.IndexFunc(w.nodes, func(node *storageNode) bool { return node.ID == nodeID })]
}

func (w *world) updateMap(change func(next *clustermap.Map)) {
	next := *w.clusterMap
	next.Version++
	change(&next)
	w.clusterMap = &next
}

func (w *world) updatePartition(partition placement.PartitionID, entry *placement.Partition) {
	w.updateMap(func(next *clustermap.Map) {
		next.Table = slices.Clone(next.Table)
		next.Table[partition] = entry
	})
}

// planTable completes input with the nodes, the version and the epoch.
func (w *world) planTable(input placement.Input) {
	w.updateMap(func(next *clustermap.Map) {
		input.Version, input.GCEpoch, input.Space = next.Version, next.GCEpoch, w.measureSpace()
		next.Nodes = map[string]*clustermap.Node{}
		if w.hasIntake() {
			input.NodesPerIntakeSet = 3 + int(w.seed%2)
		}
		for _, node := range w.nodes {
			input.Nodes, next.Nodes[node.ID] = append(input.Nodes, node.Node), &clustermap.Node{Node: node.Node, Role: clustermap.RoleStorage}
		}
		if next.Table == nil {
			var err error
			next.Table, err = placement.NewTable(w.partitionCount, input)
			w.requireNoError(err)
		} else {
			next.Table = next.Table.Plan(input)
		}
	})
}

// pinContents models a gateway. It writes each block to three random current nodes in distinct
// domains, and returns the lowest epoch.
func (w *world) pinContents(contents []segment.Block) (shard.Pins, error) {
	pins := shard.Pins{Epoch: math.MaxUint64, IsProven: func(block.Ref) bool { return true }}
	for _, content := range contents {
		entry := w.clusterMap.Table.Locate(content.Hash)
		candidates, domains := slices.Concat(entry.Members, entry.Standbys), map[string]bool{}
		if w.writesToIncoming && entry.IsMoving() {
			candidates = append(candidates, entry.Move.Target)
		}
		order := w.random.Perm(len(candidates))
		if w.hasIntake() && w.drawEvent(0.75) {
			slices.SortStableFunc(order, func(a, b int) int {
				return slices.Index(entry.Intake, candidates[b]) - slices.Index(entry.Intake, candidates[a])
			})
		}
		for _, index := range order {
			node := w.getNode(candidates[index])
			if len(domains) == placement.MemberCount || domains[node.Domain] {
				continue
			}
			if epoch, err := deliver(node, writeRequest{content, entry.Version}, (*incarnation).write); err == nil {
				pins.Epoch, domains[node.Domain] = min(pins.Epoch, *epoch), true
			}
		}
		if len(domains) < placement.MemberCount {
			return pins, errUnreachable
		}
	}
	return pins, nil
}

func (w *world) stagePage(scope shard.Scope, contents ...segment.Block) (block.Hash, error) {
	pins, err := w.pinContents(contents)
	if err != nil {
		return block.Hash{}, err
	}
	var refs block.List
	for _, content := range contents {
		refs = append(refs, content.Ref())
	}
	return w.shards.StagePage(context.Background(), scope, refs, pins)
}

func (w *world) saveFile(scope shard.Scope, pages []block.Hash, contents ...segment.Block) error {
	pins, err := w.pinContents(contents)
	if err != nil {
		return err
	}
	return w.commitFile(scope, pins.Epoch, pages, contents...)
}

// commitFile commits a new file of contents, which pages list if they are given.
func (w *world) commitFile(scope shard.Scope, epoch uint64, pages []block.Hash, contents ...segment.Block) error {
	w.pathCount++
	operation := api.Operation{Op: api.OpPut, Path: fmt.Sprint("file-", w.pathCount), Pages: pages}
	for index := 0; index < len(contents) && pages == nil; index++ {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: contents[index].Ref()})
	}
	_, err := w.shards.Commit(context.Background(), scope, shard.Commit{
		IdempotencyKey: operation.Path, Operations: []api.Operation{operation},
		Pins: shard.Pins{Epoch: epoch, IsProven: func(block.Ref) bool { return true }},
	})
	if err == nil {
		w.files = append(w.files, file{scope, operation.Path, contents})
	}
	return err
}

func (w *world) purgeFile(index int) {
	purged := w.files[index]
	w.files = slices.Delete(w.files, index, index+1)
	_, err := w.shards.Purge(context.Background(), purged.scope, "purge-"+purged.path, purged.path)
	w.requireNoError(err)
}

// countDomains returns the number of domains with a copy of content that is not in the trash.
// A node that is only the incoming holder does not count.
func (w *world) countDomains(content segment.Block) int {
	domains := make([]string, 0, 8)
	entry := w.clusterMap.Table.Locate(content.Hash)
	for _, node := range w.nodes {
		if isCounted := entry.IsHolder(node.ID) || !entry.IsIncoming(node.ID); isCounted && !slices.Contains(domains, node.Domain) && node.holds(content) {
			domains = append(domains, node.Domain)
		}
	}
	return len(domains)
}

// checkCopies returns an error if a block of an acknowledged revision is in fewer than minimum domains.
func (w *world) checkCopies(minimum int) error {
	for _, saved := range w.files {
		for _, content := range saved.contents {
			if count := w.countDomains(content); count < minimum {
				return fmt.Errorf("seed %d, step %d: %s of %s is in %d domains, expected at least %d",
					w.seed, w.step, content.Data, saved.path, count, minimum)
			}
		}
	}
	return nil
}
