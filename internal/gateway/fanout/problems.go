package fanout

import "github.com/tessera-drive/tessera/api"

// ErrDisconnected is the reason for closing a stream whose transport failed.
var ErrDisconnected = api.NewProblem(api.CodeUnavailable, "the watch stream's connection was closed")

var errFeedReset = api.NewProblem(api.CodeUnavailable, "the gateway's feed restarted while the stream was opening; reconnect")

// errNamespaceMoved has the one retryable code after which a device of any release keeps its channel.
// With api.CodeUnavailable, every watcher of a split range would open a connection to another gateway.
var errNamespaceMoved = api.NewProblem(api.CodeOverloaded, "a watched namespace has moved to another shard; reconnect")

// ErrAccessChanged ends a stream whose user has lost one of possibly several memberships. It has the code of errNamespaceMoved.
var ErrAccessChanged = api.NewProblem(api.CodeOverloaded, "the user's memberships have changed; reconnect")

var errStaleFeed = api.NewProblem(api.CodeUnavailable, "this gateway cannot reach a quorum of a watched namespace's shard; reconnect to another gateway")

var errTooManyHeldBytes = api.NewProblem(api.CodeUnavailable, "other streams of this user are still receiving too many large entries; reconnect")

func newStaleShardProblem(shardIndex int) *api.Problem {
	return api.NewProblem(api.CodeUnavailable, "this gateway cannot reach a quorum of shard %d, which has a watched namespace; reconnect to another gateway", shardIndex)
}

func newAccessRemovedProblem(namespace api.NamespaceID) *api.Problem {
	return api.NewProblem(api.CodeNamespaceNotFound, "the user is no longer a member of namespace %s", namespace)
}

func newFutureCursorProblem(namespace api.NamespaceID, seq, headSeq uint64) *api.Problem {
	return api.NewProblem(api.CodeFutureCursor, "cursor %s:%d is beyond the end of the journal, seq %d", namespace, seq, headSeq)
}
