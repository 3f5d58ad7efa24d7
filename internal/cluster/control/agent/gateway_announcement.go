package agent

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A forced recovery refuses while a gateway is absent, so it must learn of every gateway that serves, whichever
// metadata node survives. A new gateway therefore serves only once it is announced: every metadata node has stored
// its address, or an announced gateway has, which the recovery either reaches or finds absent.
// See journal/bugs/J4-force-recover-beside-partitioned-majority.md.
const (
	announcementFileName      = "gateways.json"
	announcementTimeout       = 2 * time.Second
	announcementRetryInterval = 200 * time.Millisecond
	announcementLogInterval   = 10 * time.Second
	// maxAnnouncementPeers is the number of gateways that one round asks.
	maxAnnouncementPeers = 3
)

// announcedGateway is what a node stores about a new gateway. A map of at least MapVersion supersedes it.
type announcedGateway struct {
	Address    string `json:"address"`
	MapVersion uint64 `json:"map_version"`
}

type announcementFile struct {
	FormatVersion int                         `json:"format_version"`
	GatewaysByID  map[string]announcedGateway `json:"gateways"`
}

// announcementStore holds the announcements that a metadata node or gateway has received.
type announcementStore struct {
	directory string
	mutex     sync.Mutex
}

func (s *announcementStore) readFile() (announcementFile, error) {
	file := announcementFile{FormatVersion: 1, GatewaysByID: map[string]announcedGateway{}}
	err := atomicfile.ReadVersionedJSON(filepath.Join(s.directory, announcementFileName), file.FormatVersion, &file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return file, err
}

func (c *Client) acceptAnnouncement(ctx context.Context, gateway *controlpb.GatewayAnnouncement) (*controlpb.Empty, error) {
	if err := node.CheckCallerIdentity(ctx, gateway.NodeId, node.RoleGateway); err != nil {
		return nil, err
	}
	if gateway.ReceiverId != c.runtime.NodeID {
		return nil, rpc.Errorf(rpc.Unavailable, "request for node %s reached node %s", gateway.ReceiverId, c.runtime.NodeID)
	}
	if gateway.MapVersion>>clustermap.HistoryNumberShift < c.Map().GetHistoryNumber() {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "map version %d precedes a forced recovery or restore", gateway.MapVersion)
	}
	return &controlpb.Empty{}, c.announcements.storeAnnouncement(gateway)
}

func (s *announcementStore) storeAnnouncement(gateway *controlpb.GatewayAnnouncement) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := s.readFile()
	if err != nil {
		return err
	}
	file.GatewaysByID[gateway.NodeId] = announcedGateway{Address: gateway.Address, MapVersion: gateway.MapVersion}
	return atomicfile.WriteJSON(filepath.Join(s.directory, announcementFileName), file)
}

// listAnnouncements returns the gateways that a map of mapVersion may lack.
func (s *announcementStore) listAnnouncements(mapVersion uint64) (gateways []*controlpb.GatewayAnnouncement, err error) {
	file, err := s.readFile()
	for nodeID, gateway := range file.GatewaysByID {
		if gateway.MapVersion > mapVersion {
			gateways = append(gateways, &controlpb.GatewayAnnouncement{NodeId: nodeID, Address: gateway.Address, MapVersion: gateway.MapVersion})
		}
	}
	return gateways, err
}

// WaitUntilAnnounced returns nil once this gateway may serve devices. AnnounceGateway must be running.
func (c *Client) WaitUntilAnnounced(ctx context.Context) error {
	_, err := c.announcedHistoryID.WaitUntil(ctx, func(historyID string) bool { return historyID != "" })
	return err
}

// AnnounceGateway announces this gateway whenever the map lists it as new, until ctx ends.
func (c *Client) AnnounceGateway(ctx context.Context) error {
	for {
		current, err := c.current.WaitUntil(ctx, func(current *clustermap.Map) bool {
			return current.Nodes[c.runtime.NodeID] != nil && current.HistoryID != c.announcedHistoryID.Load()
		})
		if err != nil {
			return err
		}
		hasStored, logTime := map[string]bool{}, time.Now().Add(announcementTimeout)
		for ; current.Nodes[c.runtime.NodeID] != nil && current.Nodes[c.runtime.NodeID].IsUnannounced; current = c.Map() {
			missingIDs, err := c.runAnnouncementRound(ctx, current, hasStored)
			if len(missingIDs) == 0 {
				break
			}
			if time.Now().After(logTime) {
				logTime = time.Now().Add(announcementLogInterval)
				c.runtime.Logger.Warn("this new gateway waits for these metadata nodes or for another gateway; "+
					"start them, remove them from the cluster, or use the node ID of a gateway that is lost", "node_ids", missingIDs, "error", err)
			}
			if err := wait.Sleep(ctx, announcementRetryInterval); err != nil {
				return err
			}
		}
		if current.Nodes[c.runtime.NodeID] != nil {
			c.announcedHistoryID.Store(current.HistoryID)
		}
	}
}

// runAnnouncementRound adds to hasStored, and returns the metadata nodes that this gateway still waits for, with one of their errors.
func (c *Client) runAnnouncementRound(ctx context.Context, current *clustermap.Map, hasStored map[string]bool) (missingIDs []string, callError error) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(current.ListNodes(clustermap.RoleGateway), func(gateway *clustermap.Node) bool { return gateway.IsUnannounced || !gateway.IsUp() })
	rand.Shuffle(len(gateways), func(first, second int) { gateways[first], gateways[second] = gateways[second], gateways[first] })
	gateways = gateways[:min(len(gateways), maxAnnouncementPeers)]
	listMissingIDs := func() (nodeIDs []string) {
		if slices.ContainsFunc(gateways, func(gateway *clustermap.Node) bool { return hasStored[gateway.ID] }) {
			return nil
		}
		for _, member := range current.ListNodes(clustermap.RoleMetadata) {
			if !hasStored[member.ID] {
				nodeIDs = append(nodeIDs, member.ID)
			}
		}
		return nodeIDs
	}
	peers := slices.DeleteFunc(slices.Concat(gateways, current.ListNodes(clustermap.RoleMetadata)), func(peer *clustermap.Node) bool { return hasStored[peer.ID] })
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			request := &controlpb.GatewayAnnouncement{NodeId: c.runtime.NodeID, Address: c.runtime.Address, MapVersion: current.Version, ReceiverId: peer.ID}
			err := c.pool.Call(ctx, peer.Address, control.MethodAnnounceGateway, request, &controlpb.Empty{})
			mutex.Lock()
			defer mutex.Unlock()
			if hasStored[peer.ID] = err == nil; err != nil {
				callError = err
			} else if len(listMissingIDs()) == 0 {
				cancel()
			}
		})
	}
	calls.Wait()
	return listMissingIDs(), callError
}
