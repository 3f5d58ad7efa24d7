package placement

import "fmt"

// NodeState is the control group's view of a node's liveness. The values are persisted.
type NodeState uint8

// Node states.
const (
	// Up nodes send heartbeats and serve requests.
	Up NodeState = iota
	// Down nodes have missed heartbeats or cannot be used. They keep their assignments.
	Down
	// Out nodes stayed down and are replaced. An out node that can be used is Up again.
	Out
	// Removed nodes were declared destroyed by the operator. The ID cannot register unless it is imported.
	Removed
)

// String returns the lower-case name of the state.
func (s NodeState) String() string {
	names := [...]string{Up: "up", Down: "down", Out: "out", Removed: "removed"}
	if int(s) >= len(names) {
		return "unknown"
	}
	return names[s]
}

// Node holds the attributes of a node that placement depends on.
type Node struct {
	ID     string
	Domain string
	// Site names the data centre that contains Domain. It is empty in a cluster without sites.
	Site string
	// Host names the machine. An empty Host is a machine that runs no other node.
	Host string
	// Weight is the node's capacity relative to the other nodes. Zero means 1.
	Weight float64
	State  NodeState
	// IsDraining is set by the operator to move every assignment to other nodes.
	IsDraining bool
	// IsFull is set while the node refuses writes for lack of disk space.
	IsFull bool
	// IsOverdue is set for a node that stays Down because of a mass failure. It is replaced only in
	// partitions with fewer than two members up.
	IsOverdue bool
}

// IsUp reports whether the node sends heartbeats.
func (n *Node) IsUp() bool { return n.State == Up }

// SharesFailureDomain reports whether n and other have the same domain or the same host, in which
// case their copies count as one.
func (n *Node) SharesFailureDomain(other *Node) bool {
	return n.Domain == other.Domain || (n.Host != "" && n.Host == other.Host)
}

// isLeaving reports whether the node's assignments must move to other nodes.
func (n *Node) isLeaving() bool { return n.IsDraining || n.State == Out || n.State == Removed }

// isInService reports whether the node is meant to hold assignments, whether or not it is up.
func (n *Node) isInService() bool { return n.State != Removed && !n.IsDraining }

// isWritable reports whether the node accepts writes.
func (n *Node) isWritable() bool { return n.IsUp() && !n.IsFull }

// isEligible reports whether the node may receive new assignments.
func (n *Node) isEligible() bool { return n.isWritable() && !n.IsDraining }

// CheckTopology returns an error if one host appears in two domains, one domain in two sites, or more than
// MaxDomainsPerSite domains in one site. The planners require a topology that passes: nodes in distinct
// domains are then on distinct machines too, and any MemberCount of them are in at least two sites.
func CheckTopology(nodes []Node) error {
	firstOnHost := make(map[string]*Node)
	for index := range nodes {
		node := &nodes[index]
		if node.Host == "" || node.State == Removed {
			continue
		}
		first, ok := firstOnHost[node.Host]
		if !ok {
			firstOnHost[node.Host] = node
		} else if first.Domain != node.Domain {
			return fmt.Errorf("host %q cannot be in two failure domains: node %q has domain %q and node %q has domain %q",
				node.Host, first.ID, first.Domain, node.ID, node.Domain)
		}
	}
	return checkSiteLabels(nodes)
}

// CountDomains returns the number of domains with a node that is neither removed nor draining.
func CountDomains(nodes []Node) int {
	domains := make(map[string]bool)
	for _, node := range nodes {
		if node.isInService() {
			domains[node.Domain] = true
		}
	}
	return len(domains)
}
