package localcluster

import (
	"errors"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/node"
)

// ForgetNode stops a node that was removed from the cluster, and deletes it from the layout.
func (c *Cluster) ForgetNode(member *Node) error {
	if c.RemovedCounts == nil {
		c.RemovedCounts = map[node.Role]int{}
	}
	c.RemovedCounts[member.Role]++
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other == member })
	c.deriveManifest()
	return errors.Join(member.Kill(), c.saveLayout(), c.WriteManifest())
}

// ReassignAddress gives a stopped node another RPC address. Other nodes get the new seeds at their next start.
func (c *Cluster) ReassignAddress(member *Node) (err error) {
	if member.Address, err = c.Ports.AllocateAddress(); err != nil {
		return err
	}
	c.deriveManifest()
	return errors.Join(c.saveLayout(), c.WriteManifest())
}

// NewClone returns an unstarted node with the ID of original, other addresses, and the data in dataDirectory.
// It is not part of the layout, so the caller must stop it.
func (c *Cluster) NewClone(original *Node, dataDirectory string) (_ *Node, err error) {
	clone := &Node{
		ID: original.ID, Role: original.Role, Domain: original.Domain, Site: original.Site, DataDirectory: dataDirectory,
		LogFile: strings.TrimSuffix(original.LogFile, ".log") + "-clone.log", Environment: original.Environment, Command: slices.Clone(original.Command),
	}
	for _, address := range []*string{&clone.Address, &clone.MonitoringAddress} {
		if *address, err = c.Ports.AllocateAddress(); err != nil {
			return nil, err
		}
	}
	for flag, value := range map[string]string{"--data-directory": dataDirectory, "--listen": clone.Address, "--monitoring-listen": clone.MonitoringAddress} {
		clone.Command[slices.Index(clone.Command, flag)+1] = value
	}
	return clone, nil
}
