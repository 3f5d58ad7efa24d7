package mapedit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var modelScope = shard.Scope{Namespace: 1, User: "editor", Device: "device"}

// copyModel runs the real map edits, planner, shard and automatic check on one partition. A disk is a set of hashes.
type copyModel struct {
	mapedit.MapEditor
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	nodes   []*modelNode
	blocks  []savedBlock
	shards  *shard.Client
	monitor *fsck.Monitor
	// beforeMessage precedes each message of the automatic check.
	beforeMessage func()
}

type modelNode struct {
	id, domain, site    string
	incarnation, diskID uint64
	isRunning           bool
	hasBlock            map[block.Hash]bool
}

type savedBlock struct {
	block.Ref
	partitionVersion uint64
}

func newCopyModel(t *testing.T, seed uint64) *copyModel {
	random := rand.New(rand.NewPCG(seed, 0))
	domainCount := 3 + random.IntN(3)
	return startCopyModel(t, random, domainCount+random.IntN(5), domainCount, 0)
}

// startCopyModel assigns nodes to domains round-robin, and domains to sites unless siteCount is 0.
func startCopyModel(t *testing.T, random *rand.Rand, nodeCount, domainCount, siteCount int) *copyModel {
	m := &copyModel{t: t, random: random, now: time.Unix(1_700_000_000, 0), beforeMessage: func() {}}
	m.Current = &clustermap.Map{
		HistoryID: shardtest.HistoryID, GCEpoch: 1, PartitionCount: 1, ExpectedStorageNodes: nodeCount, Nodes: map[string]*clustermap.Node{},
	}
	for index := range nodeCount {
		m.nodes = append(m.nodes, &modelNode{
			id: fmt.Sprint("storage-", index), domain: fmt.Sprint("rack-", index%domainCount), diskID: 1, hasBlock: map[block.Hash]bool{},
		})
		if siteCount > 0 {
			m.Current.FinalizedVersion, m.nodes[index].site = clustermap.SitesClusterVersion, fmt.Sprint("site-", index%domainCount%siteCount)
		}
		m.startNode(m.nodes[index])
	}
	m.shards = shardtest.NewClient(1, m.Now)
	_, err := m.shards.CreateNamespace(t.Context(), modelScope, "project")
	require.NoError(t, err)
	m.monitor = &fsck.Monitor{
		Checker: fsck.Checker{Control: m, Shards: m.shards, NewListFunc: m.newListFunc, NewNodes: func() fsck.Nodes { return m }}, Environment: m,
	}
	return m
}

func (m *copyModel) getNode(nodeID string) *modelNode {
	return m.nodes[slices.IndexFunc(m.nodes, func(node *modelNode) bool { return node.id == nodeID })]
}

func (node *modelNode) makeHeartbeat() *controlpb.Heartbeat {
	return &controlpb.Heartbeat{
		Node:  &controlpb.Node{Id: node.id, Role: clustermap.RoleStorage, Domain: node.domain, Site: node.site, Weight: 1, Incarnation: node.incarnation},
		Stats: &controlpb.NodeStats{Disk: &controlpb.DiskState{Id: node.diskID, StartGeneration: node.incarnation, Generation: node.incarnation}},
	}
}

func (m *copyModel) sendHeartbeat(node *modelNode) {
	require.NoError(m.t, m.RegisterNode(node.makeHeartbeat()))
}

func (m *copyModel) startNode(node *modelNode) {
	node.incarnation, node.isRunning = node.incarnation+1, true
	m.sendHeartbeat(node)
}

// writeBlock stores hash in three domains, on the members unless isHedged. It reports whether enough nodes run.
func (m *copyModel) writeBlock(hash block.Hash, isHedged bool) bool {
	nodeIDs := slices.Concat(m.Current.Table[0].Members, m.Current.Table[0].Standbys)
	if isHedged {
		m.random.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	}
	targetsByDomain := map[string]*modelNode{}
	for _, nodeID := range nodeIDs {
		if node := m.getNode(nodeID); node.isRunning && targetsByDomain[node.domain] == nil && len(targetsByDomain) < placement.MemberCount {
			targetsByDomain[node.domain] = node
		}
	}
	if len(targetsByDomain) < placement.MemberCount {
		return false
	}
	for _, node := range targetsByDomain {
		node.hasBlock[hash] = true
	}
	return true
}

func (m *copyModel) saveFile() {
	path := fmt.Sprint("file-", len(m.blocks))
	ref := block.Ref{Hash: block.Sum([]byte(path)), Size: uint32(len(path))}
	if !m.writeBlock(ref.Hash, m.random.IntN(3) == 0) {
		return
	}
	_, err := m.shards.Commit(m.t.Context(), modelScope, shard.Commit{
		IdempotencyKey: path, Operations: []api.Operation{{Op: api.OpPut, Path: path, Blocks: []api.BlockClaim{{Ref: ref}}}},
		Pins: shard.Pins{Epoch: m.Current.GCEpoch, IsProven: func(block.Ref) bool { return true }},
	})
	require.NoError(m.t, err)
	m.blocks = append(m.blocks, savedBlock{ref, m.Current.Table[0].Version})
}

func (m *copyModel) sendReport(node *modelNode, isEmpty bool) {
	report := &controlpb.PartitionReport{Version: m.Current.Table[0].Version, IsEmpty: isEmpty, IsCopied: m.Current.Table[0].IsIncoming(node.id)}
	batch := &controlpb.ReportBatch{NodeId: node.id, Incarnation: node.incarnation, Reports: []*controlpb.PartitionReport{report}}
	require.NoError(m.t, m.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Reports{Reports: batch}}))
}

// runRepair runs the task of node on the first blockCount blocks. It sends a report only if those are all.
func (m *copyModel) runRepair(node *modelNode, blockCount int) {
	switch partition := m.Current.Table[0]; {
	case !node.isRunning:
	case partition.IsMember(node.id) || partition.IsIncoming(node.id):
		m.mergeHolders(node, blockCount)
	default:
		m.handOffBlocks(node, blockCount)
	}
}

func (m *copyModel) mergeHolders(node *modelNode, blockCount int) {
	isFinished := blockCount == len(m.blocks)
	for _, nodeID := range m.Current.Table[0].Holders() {
		if source := m.getNode(nodeID); m.Current.IsUp(nodeID) {
			isFinished = isFinished && source.isRunning
			for _, saved := range m.blocks[:blockCount] {
				if source.isRunning && source.hasBlock[saved.Hash] {
					node.hasBlock[saved.Hash] = true
				}
			}
		}
	}
	if isFinished {
		m.sendReport(node, false)
	}
}

func (m *copyModel) handOffBlocks(node *modelNode, blockCount int) {
	partition := m.Current.Table[0]
	canHandOff := partition.IsReconciled() && !slices.ContainsFunc(partition.ListUnreachable(m.getLiveness), partition.IsMember)
	memberDomains := map[string]bool{}
	for _, nodeID := range partition.Members {
		memberDomains[m.Current.Nodes[nodeID].Domain] = true
	}
	canHandOff = canHandOff && len(memberDomains) == placement.MemberCount // Pins count only in distinct domains.
	for _, saved := range m.blocks[:blockCount] {
		if canHandOff && node.hasBlock[saved.Hash] {
			for _, nodeID := range partition.Members {
				m.getNode(nodeID).hasBlock[saved.Hash] = true
			}
			delete(node.hasBlock, saved.Hash)
		}
	}
	if len(node.hasBlock) == 0 {
		m.sendReport(node, true)
	}
}

// getLiveness is that of status: the map, and whether the node's heartbeat is connected.
func (m *copyModel) getLiveness(nodeID string) (domain string, isLive bool) {
	domain, isLive = m.Current.GetLiveness(nodeID)
	return domain, isLive && m.getNode(nodeID).isRunning
}

func (m *copyModel) runCheck() {
	m.now = m.now.Add(time.Hour)
	require.NoError(m.t, m.monitor.RunRound(m.t.Context()))
}

// The remaining methods implement fsck.Control, fsck.Nodes and jobs.Environment.

func (m *copyModel) Map() *clustermap.Map { return m.Current }

func (m *copyModel) Refresh(context.Context) (*clustermap.Map, error) { return m.Current, nil }

func (m *copyModel) sendUpdate(update *controlpb.MapUpdate) error {
	m.beforeMessage()
	return m.ApplyUpdate(update)
}

func newSuspectUpdate(damagedNodeID string) *controlpb.MapUpdate {
	list := &controlpb.PartitionList{Partitions: []uint32{0}, DamagedNodeId: damagedNodeID}
	return &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Suspects{Suspects: list}}
}

func (m *copyModel) ReportSuspects(context.Context, []placement.PartitionID) error {
	return m.sendUpdate(newSuspectUpdate(""))
}

func (m *copyModel) ReportLosses(_ context.Context, summary *clustermap.LossSummary, checked []placement.PartitionID, mapVersion uint64) error {
	report := &controlpb.LossReport{Summary: summary, CheckedPartitions: make([]uint32, len(checked)), MapVersion: mapVersion}
	return m.sendUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Losses{Losses: report}})
}

func (m *copyModel) ReportVerified(_ context.Context, _ placement.PartitionID, version uint64) error {
	return m.sendUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Verified{Verified: &controlpb.VerifiedPartition{Version: version}}})
}

func (m *copyModel) ExpirePins(context.Context) error {
	return m.sendUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_ExpirePins{}})
}

func (m *copyModel) Inspect(_ context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
	m.beforeMessage()
	node := m.getNode(nodeID)
	if !node.isRunning {
		return nil, fmt.Errorf("node %s is stopped", nodeID)
	}
	refs, err := block.UnpackList(request.Refs)
	response := &fsckpb.InspectResponse{States: make([]fsckpb.CopyState, len(refs))}
	for index, ref := range refs {
		if node.hasBlock[ref.Hash] {
			response.States[index] = fsckpb.CopyState_COPY_STATE_VALID
		}
	}
	return response, err
}

func (m *copyModel) WaitForNodes(context.Context, []string) bool { return false }

func (m *copyModel) Now() time.Time { return m.now }

func (m *copyModel) Sleep(_ context.Context, duration time.Duration) error {
	m.now = m.now.Add(duration)
	return nil
}

func (m *copyModel) RunWorkers(ctx context.Context, count int, work func(context.Context, int) error) (err error) {
	for index := 0; index < count && err == nil; index++ {
		err = work(ctx, index)
	}
	return err
}

func (m *copyModel) CallNode(ctx context.Context, _ int, _ rpc.Method, request rpc.Bytes) (rpc.Bytes, error) {
	return m.monitor.NewSliceHandler()(ctx, &request)
}

func (m *copyModel) newListFunc(minFence uint64, _ int) references.ListFunc {
	return func(ctx context.Context, shardIndex int, from, last block.Hash, limit int) (block.List, bool, error) {
		return m.shards.ListReferences(ctx, shardIndex, minFence, from, last, limit)
	}
}
