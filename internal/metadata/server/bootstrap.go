package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/server/metadatapb"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodCreateGroups rpc.Method = 603

	// bootstrapStepTimeout bounds each step of a bootstrap or restore whose duration does not depend on the size of a backup.
	bootstrapStepTimeout = 2 * time.Minute

	bootstrapRetryDelay = 50 * time.Millisecond
	maxPartitionCount   = 65536
	// The default gives each storage node at least 30 memberships, so that one more or less is
	// within 4% of the mean.
	minDefaultPartitionCount = 256
	partitionsPerNode        = 10
	minTokenLength           = 16
)

// MaxInitialShardCount bounds BootstrapSpec.ShardCount.
const MaxInitialShardCount = 1024

// ErrAlreadyBootstrapped is returned by Bootstrap if a node already stores a cluster map.
var ErrAlreadyBootstrapped = control.ErrAlreadyInitialized

// BootstrapNode is a running metadata node.
type BootstrapNode struct {
	ID, Address, Domain, Site, Host string
}

// BootstrapSpec describes a new cluster. Only splits change one of the counts later.
type BootstrapSpec struct {
	Nodes []BootstrapNode
	// ShardCount defaults to two per node.
	ShardCount int
	// restoredGroupCount overrides ShardCount. Splits may have raised it above MaxInitialShardCount.
	restoredGroupCount int
	// VoterCount is 3 or 5. It defaults to 5 if Nodes span five domains.
	VoterCount int
	// PartitionCount defaults to ten per expected storage node, rounded up to a power of two.
	PartitionCount int
	// ExpectedStorageNodes must register before the cluster accepts saves.
	ExpectedStorageNodes int
	Settings             map[string]string
	// ClusterVersion defaults to api.LatestClusterVersion.
	ClusterVersion uint32
	// AdministratorToken becomes the token of the first device of accounts.AdministratorName.
	AdministratorToken string
}

// Bootstrap forms a cluster from empty metadata nodes, waiting for them up to bootstrapStepTimeout.
// After a failure it may be called again with the same spec.
func Bootstrap(ctx context.Context, pool *rpc.Pool, spec BootstrapSpec) error {
	first, err := spec.buildMap()
	if err != nil {
		return fmt.Errorf("invalid cluster specification: %w", err)
	}
	isResumable := func(lineage multiraft.Lineage) bool { return lineage.GetGeneration() == 0 }
	router, err := createEmptyGroups(ctx, pool, spec.Nodes, &first, group.NewBootstrapLineage(rand.Uint32()), isResumable)
	if err != nil {
		return err
	}
	return admin.Initialize(ctx, router, first, spec.AdministratorToken)
}

// ReadSupportedVersion returns the highest cluster version that this release and all of nodes support. The nodes must be empty.
func ReadSupportedVersion(ctx context.Context, pool *rpc.Pool, nodes []BootstrapNode) (uint32, error) {
	hosts, err := readOpenHosts(ctx, pool, nodes)
	version := uint32(api.LatestClusterVersion)
	for _, host := range hosts {
		version = min(version, max(host.SupportedVersion, api.BaseClusterVersion))
	}
	return version, err
}

// createEmptyGroups creates the groups of first on nodes, sets first.Lineage as chooseLineage decides, and returns a router to the groups.
func createEmptyGroups(ctx context.Context, pool *rpc.Pool, nodes []BootstrapNode, first *clustermap.Map,
	fresh multiraft.Lineage, isResumable func(multiraft.Lineage) bool) (*route.Router, error) {
	hosts, err := readOpenHosts(ctx, pool, nodes)
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		if version := max(host.SupportedVersion, api.BaseClusterVersion); version < first.TargetVersion {
			return nil, fmt.Errorf("node %s supports cluster versions up to %d, expected %d; upgrade it", host.NodeId, version, first.TargetVersion)
		}
	}
	lineage, err := chooseLineage(hosts, fresh, isResumable)
	if err != nil {
		return nil, err
	}
	if err := checkCreatedGroups(hosts, first.Groups); err != nil {
		return nil, err
	}
	first.Lineage = uint64(lineage)
	request := &metadatapb.CreateGroupsRequest{Lineage: first.Lineage}
	for _, group := range first.Groups {
		encoded := &metadatapb.Placement{PreferredLeader: group.PreferredLeader}
		for _, nodeID := range group.Voters {
			encoded.Nodes = append(encoded.Nodes, &metadatapb.Peer{NodeId: nodeID, Address: first.Nodes[nodeID].Address})
		}
		request.Groups = append(request.Groups, encoded)
	}
	controlRequest := &metadatapb.CreateGroupsRequest{Lineage: first.Lineage, Groups: request.Groups[:control.GroupID+1]}
	createGroups := func(targets []BootstrapNode, step *metadatapb.CreateGroupsRequest) error {
		return callEachNode(ctx, targets, func(ctx context.Context, address string) error {
			return pool.Call(ctx, address, methodCreateGroups, step, nil)
		})
	}
	// One voter of the control group decides between concurrent attempts, and its replica identifies an interrupted one.
	firstIndex := slices.IndexFunc(nodes, func(target BootstrapNode) bool { return target.ID == slices.Min(first.Groups[control.GroupID].Voters) })
	for _, step := range []*metadatapb.CreateGroupsRequest{controlRequest, request} {
		if err := createGroups(nodes[firstIndex:firstIndex+1], step); err != nil {
			return nil, err
		}
	}
	if err := createGroups(nodes, request); err != nil {
		return nil, err
	}
	return route.New(pool, func(group uint32) (addresses []string) {
		for _, peer := range request.Groups[group].Nodes {
			addresses = append(addresses, peer.Address)
		}
		return addresses
	}), nil
}

// callEachNode runs call for all nodes in parallel, and retries it for up to bootstrapStepTimeout while a node is unavailable.
func callEachNode(ctx context.Context, nodes []BootstrapNode, call func(ctx context.Context, address string) error) error {
	ctx, cancel := context.WithTimeout(ctx, bootstrapStepTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, target := range nodes {
		calls.Go(func() error {
			err := retry.Do(ctx, bootstrapRetryDelay, rpc.IsUnavailable, func() error { return call(ctx, target.Address) })
			if err != nil {
				return fmt.Errorf("bootstrap node %s at %s: %w", target.ID, target.Address, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// Validate checks every field of spec except Nodes.
func (spec BootstrapSpec) Validate() error {
	switch {
	case spec.ShardCount < 0 || spec.ShardCount > MaxInitialShardCount:
		return fmt.Errorf("the shard count is %d, expected 1 to %d", spec.ShardCount, MaxInitialShardCount)
	case spec.PartitionCount < 0 || spec.PartitionCount > maxPartitionCount:
		return fmt.Errorf("the partition count is %d, expected 1 to %d", spec.PartitionCount, maxPartitionCount)
	case spec.VoterCount != 0 && spec.VoterCount != 3 && spec.VoterCount != 5:
		return fmt.Errorf("the voter count is %d, expected 3 or 5", spec.VoterCount)
	case spec.ExpectedStorageNodes < 0:
		return fmt.Errorf("the storage node count is %d, expected at least 0", spec.ExpectedStorageNodes)
	case spec.ClusterVersion != 0 && (spec.ClusterVersion < api.BaseClusterVersion || spec.ClusterVersion > api.LatestClusterVersion):
		return fmt.Errorf("the cluster version is %d, expected %d to %d", spec.ClusterVersion, api.BaseClusterVersion, api.LatestClusterVersion)
	case len(spec.AdministratorToken) < minTokenLength:
		return fmt.Errorf("the administrator token has %d characters, expected at least %d", len(spec.AdministratorToken), minTokenLength)
	}
	return settings.Validate(spec.Settings)
}

func (spec BootstrapSpec) buildMap() (clustermap.Map, error) {
	if err := spec.Validate(); err != nil {
		return clustermap.Map{}, err
	}
	partitionCount := min(max(spec.ExpectedStorageNodes*partitionsPerNode, minDefaultPartitionCount), maxPartitionCount)
	first := clustermap.Map{
		Nodes: make(map[string]*clustermap.Node), Settings: spec.Settings, ExpectedStorageNodes: spec.ExpectedStorageNodes,
		PartitionCount: cmp.Or(spec.PartitionCount, 1<<bits.Len(uint(partitionCount-1))),
	}
	if version := cmp.Or(spec.ClusterVersion, api.LatestClusterVersion); version > api.BaseClusterVersion {
		first.FinalizedVersion, first.TargetVersion = version, version
	}
	var nodes []placement.Node
	for _, initial := range spec.Nodes {
		if first.GetClusterVersion() < clustermap.SitesClusterVersion {
			initial.Site = ""
		}
		nodes = append(nodes, placement.Node{ID: initial.ID, Domain: initial.Domain, Site: initial.Site, Host: initial.Host})
		first.Nodes[initial.ID] = &clustermap.Node{Node: nodes[len(nodes)-1], Role: clustermap.RoleMetadata, Address: initial.Address}
	}
	if len(first.Nodes) != len(nodes) {
		return clustermap.Map{}, errors.New("two metadata nodes have the same ID")
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) }) // Every attempt must plan the same groups.
	voterCount := 3
	if placement.CountDomains(nodes) >= 5 {
		voterCount = 5
	}
	var err error
	first.Groups, err = placement.NewGroups(cmp.Or(spec.restoredGroupCount, 1+cmp.Or(spec.ShardCount, 2*len(nodes))), cmp.Or(spec.VoterCount, voterCount), nodes)
	return first, err
}

func (s *server) createGroups(ctx context.Context, request *metadatapb.CreateGroupsRequest) (*controlpb.Empty, error) {
	if s.controlClient.Map().Version > 0 {
		return nil, ErrAlreadyBootstrapped
	}
	if err := s.requestedVoters.reserveGroups(request); err != nil {
		return nil, err
	}
	placements := make(map[multiraft.GroupID]multiraft.Placement)
	for groupID, encoded := range request.Groups {
		decoded := multiraft.Placement{PreferredLeader: encoded.PreferredLeader}
		for _, peer := range encoded.Nodes {
			decoded.Nodes = append(decoded.Nodes, multiraft.Peer{NodeID: peer.NodeId, Address: peer.Address})
		}
		placements[multiraft.GroupID(groupID)] = decoded
	}
	return &controlpb.Empty{}, multiraft.ToRPCError(s.host.Bootstrap(ctx, multiraft.Lineage(request.Lineage), placements))
}
