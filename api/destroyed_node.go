package api

// RemoveDestroyedNodeRequest is the body of POST /v1/cluster/nodes/{node}/destroyed.
type RemoveDestroyedNodeRequest struct {
	// Force also removes a storage node that may hold the last copy of a block.
	Force bool `json:"force,omitempty"`
}
