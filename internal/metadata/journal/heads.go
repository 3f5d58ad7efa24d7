package journal

import "github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"

// readHeads answers a GET_HEADS query. It reports no reason for a refusal, because the caller then sends a GET_NAMESPACE.
func readHeads(state *writeBuffer, shard *journalpb.ShardState, query *journalpb.Query, answer *journalpb.Answer) {
	answer.FeedPosition, answer.Heads = shard.FeedPosition, make([]*journalpb.HeadAnswer, len(query.Heads))
	heads := make([]journalpb.HeadAnswer, len(query.Heads))
	for index, request := range query.Heads {
		if answer.Heads[index] = &heads[index]; checkOwner(shard.SplitStatus, request.Namespace) == nil {
			current := view{state: state, namespace: request.Namespace, caller: request.Caller, nowUnixNano: query.ArrivalUnixNano}
			current.describeHead(request.User, &heads[index])
		}
	}
}

func (v *view) describeHead(user string, head *journalpb.HeadAnswer) {
	defer recoverDamage(func(damageError) {}) // A damaged namespace does not fail the others.
	if role := v.getCallerRole(user); role != "" && v.loadHead() == nil {
		head.Role, head.Seq, head.LastPurgeSeq, head.IsArchived = string(role), v.head.Seq, v.head.LastPurgeSeq, v.head.IsArchived
	}
}
