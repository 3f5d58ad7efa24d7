package placement

// NodeState is the control group's view of a node's liveness. The values are persisted.
type NodeState uint8

// Node states.
const (
	// Up nodes send heartbeats.
	Up NodeState = iota
	// Down nodes have missed heartbeats and keep their assignments.
	Down
	// Out nodes stayed down and are replaced. An out node that sends a heartbeat is Up again.
	Out
	// Removed nodes were declared destroyed by the operator. The ID cannot register again.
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
	// Host names the machine. An empty Host is a machine that runs no other node.
	Host string
	// Weight is the node's capacity relative to the other nodes. Zero means 1.
	Weight float64
	State  NodeState
	// IsDraining is set by the operator to move every assignment to other nodes.
	IsDraining bool
	// IsFull is set while the node refuses writes for lack of disk space.
	IsFull bool
}

// IsUp reports whether the node sends heartbeats.
func (n *Node) IsUp() bool { return n.State == Up }

// SharesFailureDomain reports whether n and other have the same domain or the same host, in which
// case their copies count as one.
func (n *Node) SharesFailureDomain(other *Node) bool {
	return n.Domain == other.Domain || (n.Host != "" && n.Host == other.Host)
}
