package control

import (
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// NewNotDrainedError refuses the removal of a node that is up and has count assignments.
func NewNotDrainedError(nodeID string, count int) error {
	return rpc.Errorf(rpc.FailedPrecondition, "node %q is up and has %d partitions or groups; drain it first", nodeID, count)
}

// ErrAlreadyInitialized refuses a second bootstrap. Across RPC only its code is preserved.
var ErrAlreadyInitialized = rpc.Errorf(rpc.AlreadyExists, "the cluster is already bootstrapped")

// maxNamedNodes bounds the length of an alarm.
const maxNamedNodes = 10

// JoinNodeIDs returns a list for a message, which abbreviates many nodes.
func JoinNodeIDs(nodeIDs []string) string {
	if len(nodeIDs) > maxNamedNodes {
		return fmt.Sprintf("%s and %d more", strings.Join(nodeIDs[:maxNamedNodes], ", "), len(nodeIDs)-maxNamedNodes)
	}
	return strings.Join(nodeIDs, ", ")
}
