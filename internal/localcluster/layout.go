package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

const (
	layoutFileName      = "layout.json"
	layoutFormatVersion = 1
	minDomainCount      = 3
	maxNodesPerRole     = 4000
)

// layout is what a cluster keeps between runs, apart from its nodes' data.
type layout struct {
	Manifest
	FormatVersion  int           `json:"format_version"`
	DomainCount    int           `json:"domain_count"`
	SiteCount      int           `json:"site_count,omitempty"`
	Ports          PortAllocator `json:"ports"`
	IsBootstrapped bool          `json:"bootstrapped"`
	// RestorePointID is set until a restore has finished.
	RestorePointID string `json:"restore_point,omitempty"`
	// RemovedCounts keeps the IDs of new nodes distinct from those of removed ones.
	RemovedCounts map[node.Role]int `json:"removed_counts,omitempty"`
}

func (c *Cluster) getCredentialsDirectory() string { return filepath.Join(c.Directory, "credentials") }

func (c *Cluster) saveLayout() error {
	return atomicfile.WriteJSON(filepath.Join(c.Directory, layoutFileName), &c.layout)
}

// planLayout loads or creates the layout and checks its ports. It writes nothing.
func (c *Cluster) planLayout() error {
	err := atomicfile.ReadVersionedJSON(filepath.Join(c.Directory, layoutFileName), layoutFormatVersion, &c.layout)
	if errors.Is(err, os.ErrNotExist) {
		c.options.applySiteDefaults()
		c.FormatVersion, c.AdminToken, c.DomainCount = layoutFormatVersion, accounts.NewToken(), cmp.Or(c.options.DomainCount, DefaultDomainCount)
	} else if err != nil {
		return err
	}
	if err := c.planRestore(); err != nil {
		return err
	}
	switch {
	case c.DomainCount < minDomainCount:
		return fmt.Errorf("domain count is %d; three copies need at least %d failure domains", c.DomainCount, minDomainCount)
	case c.options.ShardCount < 0 || c.options.ShardCount > metadata.MaxInitialShardCount:
		return fmt.Errorf("shard count is %d, expected 1 to %d", c.options.ShardCount, metadata.MaxInitialShardCount)
	case c.options.DomainCount != 0 && c.options.DomainCount != c.DomainCount:
		return fmt.Errorf("domain count is %d, but the cluster in %s has %d", c.options.DomainCount, c.Directory, c.DomainCount)
	}
	if err := c.planSites(); err != nil {
		return err
	}
	c.Ports.ReserveRanges() // checkPorts reports any real collision.
	err = errors.Join(
		c.planRole(node.RoleMetadata, c.options.MetadataNodeCount, DefaultMetadataNodeCount, minDomainCount),
		c.planRole(node.RoleStorage, c.options.StorageNodeCount, DefaultStorageNodeCount, minDomainCount),
		c.planRole(node.RoleGateway, c.options.GatewayCount, DefaultGatewayCount, 1),
	)
	if err != nil {
		return err
	}
	if c.options.Port != 0 {
		for index, gateway := range c.ListNodes(node.RoleGateway) {
			gateway.HTTPAddress = formatAddress(c.options.Port + index)
		}
	}
	c.deriveManifest()
	return c.checkPorts()
}

func (c *Cluster) planRole(role node.Role, requestedCount, defaultCount, minCount int) error {
	existingCount := len(c.ListNodes(role))
	count := cmp.Or(requestedCount, existingCount, defaultCount)
	if count < minCount || count > maxNodesPerRole {
		return fmt.Errorf("%s node count is %d, expected %d to %d", role, count, minCount, maxNodesPerRole)
	}
	if count < existingCount {
		return fmt.Errorf("%s node count is %d, but the cluster in %s has %d", role, count, c.Directory, existingCount)
	}
	for range count - existingCount {
		if _, err := c.planNode(role, ""); err != nil {
			return err
		}
	}
	return nil
}

// planNode adds a node to the layout. An empty domain is assigned round-robin.
func (c *Cluster) planNode(role node.Role, domain string) (member *Node, err error) {
	index := len(c.ListNodes(role)) + c.RemovedCounts[role]
	member = &Node{ID: fmt.Sprintf("%s-%d", role, index), Role: role, Domain: cmp.Or(domain, formatDomain(index%c.DomainCount))}
	addresses := []*string{&member.Address, &member.MonitoringAddress}
	if role == node.RoleGateway {
		addresses = append(addresses, &member.HTTPAddress)
	}
	for _, address := range addresses {
		if *address, err = c.Ports.AllocateAddress(); err != nil {
			return nil, err
		}
	}
	c.Nodes = append(c.Nodes, member)
	return member, nil
}

func (c *Cluster) checkPorts() error {
	for _, member := range c.Nodes {
		for _, address := range []string{member.Address, member.MonitoringAddress, member.HTTPAddress} {
			if address == "" {
				continue
			}
			if err := checkAddressIsFree(address); err != nil {
				return fmt.Errorf("port of node %s is unavailable: %w", member.ID, err)
			}
		}
	}
	return nil
}

// deriveManifest computes the fields that depend on the options and on the directory's current location.
func (c *Cluster) deriveManifest() {
	scheme := "https://"
	c.CAFile, c.Gateways = filepath.Join(c.getCredentialsDirectory(), pki.AuthorityFileName), nil
	if c.options.IsPlaintext {
		scheme, c.CAFile = "http://", ""
	}
	var seeds []string
	for _, member := range c.ListNodes(node.RoleMetadata) {
		seeds = append(seeds, member.Address)
	}
	for _, member := range c.Nodes {
		member.DataDirectory = filepath.Join(c.Directory, "nodes", member.ID)
		member.LogFile = filepath.Join(c.Directory, logDirectoryName, member.ID+".log")
		if member.Environment == nil {
			member.Environment = c.options.Environment
		}
		member.Command = []string{
			c.options.Executable, "serve", string(member.Role), "--id", member.ID, "--domain", member.Domain, "--simulate-host",
			"--data-directory", member.DataDirectory, "--credentials-directory", c.getCredentialsDirectory(),
			"--listen", member.Address, "--monitoring-listen", member.MonitoringAddress, "--seeds", strings.Join(seeds, ","),
			"--cpus", strconv.Itoa(c.computeCPUCount(member.Role)), "--plaintext=" + strconv.FormatBool(c.options.IsPlaintext),
		}
		if member.Site = cmp.Or(member.Site, c.findSite(member.Domain)); member.Site != "" {
			member.Command = append(member.Command, "--site", member.Site)
		}
		if member.Role == node.RoleGateway {
			member.Command = append(member.Command, "--http-listen", member.HTTPAddress)
			c.Gateways = append(c.Gateways, scheme+member.HTTPAddress)
		}
	}
}

// computeCPUCount divides the machine among the nodes of a role. With a
// scheduler thread per core in every process, idle threads spin against each other.
func (c *Cluster) computeCPUCount(role node.Role) int {
	const gatewayCPUCount = 4
	share := runtime.NumCPU() / len(c.ListNodes(role))
	switch role {
	case node.RoleGateway: // With fewer threads, a collection or a burst of fan-out delays saves.
		return max(2, share, min(gatewayCPUCount, runtime.NumCPU()/2))
	case node.RoleMetadata:
		return max(2, share/2)
	default:
		return max(1, share/2)
	}
}
