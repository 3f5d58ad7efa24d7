package core

import (
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// syntheticSenderID is the sender of messages that only adjust a RawNode's term
// or commit index. Raft accepts it without a member of that ID.
const syntheticSenderID = raft.LocalAppendThread

// outbox collects the messages of all groups for one node.
type outbox struct {
	group.Peer
	contact
	messages []*replicapb.Message
	// isUrgent is false while messages holds only what may wait for the next tick.
	isUrgent  bool
	queueTick int
	// pendingResponseCount is the number of responses to the node that wait for the local disk.
	pendingResponseCount int
	// hasDeferredHeartbeat makes the next of those responses urgent.
	hasDeferredHeartbeat bool
}

func (n *Node) getOutbox(peer group.Peer) *outbox {
	destination := n.outboxesByNode[peer.NodeID]
	if destination == nil {
		destination = &outbox{Peer: group.Peer{NodeID: strings.Clone(peer.NodeID), Address: strings.Clone(peer.Address)}}
		n.outboxesByNode[destination.NodeID] = destination
		n.outboxes = append(n.outboxes, destination)
	}
	return destination
}

func (n *Node) sendOutboxes() {
	for _, destination := range n.outboxes {
		if len(destination.messages) > 0 && (destination.isUrgent || destination.hasDeferredHeartbeat && destination.pendingResponseCount == 0 || destination.queueTick != n.tick) {
			n.sendBatch(destination.Peer, &replicapb.Batch{Messages: destination.messages})
			destination.messages, destination.isUrgent, destination.hasDeferredHeartbeat = nil, false, false
		}
	}
}

func (n *Node) sendBatch(to group.Peer, batch *replicapb.Batch) {
	batch.FromNodeId, batch.FromAddress, batch.ToNodeId, batch.Lineage = n.Self.NodeID, n.Self.Address, to.NodeID, n.lineage
	n.Effects.Send(to, batch)
}

// queueMessage adds message to the next batch for its destination.
func (r *replica) queueMessage(to *remote, message *replicapb.Message) {
	message.Group, message.From, message.To = uint32(r.group), r.id, to.id
	if r.hasState() {
		message.SenderIncarnation, message.Incarnations = r.incarnation, r.log.incarnations
	}
	if len(to.outbox.messages) == 0 {
		to.outbox.queueTick = r.node.tick
	}
	to.outbox.messages = append(to.outbox.messages, message)
}

// sendMessage transmits message at the next Flush.
func (r *replica) sendMessage(to *remote, message *replicapb.Message) {
	r.queueMessage(to, message)
	to.outbox.isUrgent = true
}

// Receive processes a batch from another node, and may retain its memory.
func (n *Node) Receive(batch *replicapb.Batch) {
	if batch.ToNodeId != n.Self.NodeID && !batch.IsPing {
		return // a reused address: answering would report the addressee's replicas as lost
	}
	if !n.admitLineage(batch) {
		return
	}
	source := n.getOutbox(group.Peer{NodeID: batch.FromNodeId, Address: batch.FromAddress})
	n.exchangeAddresses(batch)
	if !n.admitSender(source, batch.FromAddress) {
		return
	}
	for _, message := range batch.Messages {
		n.getReplica(group.ID(message.Group)).receiveMessage(source, message)
	}
}

func (r *replica) receiveMessage(source *outbox, message *replicapb.Message) {
	if !r.isReplacingState && r.hasState() && message.To == r.id {
		r.learnIncarnations(message.Incarnations)
	}
	if r.isReplacingState {
		return
	}
	sender := r.remotes[message.From]
	if sender == nil {
		sender = &remote{id: message.From, outbox: source}
		if message.From != 0 {
			r.remotes[message.From] = sender
		}
	}
	sender.heardTick, sender.isLost = r.node.tick, false
	switch {
	case message.Probe != nil:
		r.handleProbe(sender, message.To, message.Probe)
	case message.To != r.id || r.id == 0:
		if message.Report == nil {
			r.handleProbe(sender, message.To, new(replicapb.Probe))
		}
	case r.isJoining:
		if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat {
			r.fetchSnapshot(sender)
		}
	case message.Report != nil:
		r.handleReport(sender, message.Report)
	case message.LogRequest != nil:
		r.handleLogRequest(sender, message.LogRequest)
	case message.LogPage != nil:
		r.handleLogPage(sender, message.LogPage)
	case r.recovery != nil && !r.recovery.knowsReplica(sender.id):
		r.sendRecoveryProbe(sender) // every voter that this replica knows may have been replaced
	case r.hasStaleIncarnation(message):
		r.handleProbe(sender, message.To, new(replicapb.Probe)) // the report carries the newer incarnation
	case r.raft != nil:
		r.handleRaftMessage(sender, message)
	}
}

func (r *replica) handleRaftMessage(sender *remote, message *replicapb.Message) {
	var isAccepted bool
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if r.isLeaderSuspended(message.Term) {
			return
		}
		r.recordLeaderContact(message.Term)
		isAccepted = len(message.Entries) == 0 || !r.node.writer.isFull() && !r.tasks.isFull
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp:
		isAccepted, sender.countedTerm = true, max(sender.countedTerm, message.Term)
		if message.AppliedIndex != 0 {
			sender.appliedIndex, sender.appliedTick = message.AppliedIndex, r.node.tick
		}
	case raftpb.MsgReadIndexResp:
		isAccepted = true
	case raftpb.MsgTimeoutNow:
		isAccepted = !r.node.isResigning
	case raftpb.MsgSnap:
		isAccepted = r.handleSnapshotOffer(message.Term, entryID{message.LogTerm, message.Index})
	case raftpb.MsgVote:
		r.recordCompetitor(message)
		fallthrough
	case raftpb.MsgPreVote:
		if isAccepted = r.canAnswerVoteRequest(message); isAccepted {
			r.prepareForVoteRequest(message)
		}
	case raftpb.MsgPreVoteResp:
		isAccepted = message.Reject || r.recordPreVote(sender, message)
	case raftpb.MsgReadIndex:
		r.processReady()
		isAccepted = r.isLeader() && r.canRequestReadIndex()
	case raftpb.MsgTransferLeader:
		r.processReady()
		isAccepted = r.isLeader() && sender.outbox.NodeID == r.placement.PreferredLeader && sender.caughtUpTick == r.node.tick &&
			!r.node.isDemoted(sender.outbox.Address)
	}
	if isAccepted {
		r.step(decodeRaftMessage(message))
	}
}

// sendRaftMessage defers what only announces or acknowledges a commit index:
// it then shares the next batch to that node instead of causing its own.
func (r *replica) sendRaftMessage(message *raftpb.Message) {
	if message.GetTo() == syntheticSenderID {
		return
	}
	to := r.remotes[message.GetTo()]
	encoded := &replicapb.Message{
		Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Reject: message.GetReject(), RejectHint: message.GetRejectHint(),
		Context: message.GetContext(), Entries: encodeEntries(message.GetEntries()),
	}
	var canWait bool
	switch message.GetType() {
	case raftpb.MsgApp:
		sent := entryID{encoded.Term, encoded.Index + uint64(len(encoded.Entries))}
		canWait = len(encoded.Entries) == 0 && sent == to.lastSent && !r.log.hasChangeBetween(r.applied.index, encoded.Commit)
		to.lastSent = sent
		if to.replaceAnnouncement(encoded) {
			to.outbox.isUrgent = to.outbox.isUrgent || !canWait
			return
		}
		if canWait {
			to.announcementIndex = len(to.outbox.messages)
			to.announcement = encoded
		}
	case raftpb.MsgAppResp:
		if !encoded.Reject {
			acknowledged := entryID{encoded.Term, encoded.Index}
			canWait, to.lastAcknowledged = acknowledged == to.lastAcknowledged, acknowledged
		}
	case raftpb.MsgHeartbeatResp:
		canWait, to.outbox.hasDeferredHeartbeat, encoded.AppliedIndex = true, true, r.applied.index
	case raftpb.MsgPreVoteResp:
		encoded.VoterIncarnation = r.election.incarnation
	case raftpb.MsgVote:
		if to.preVoteTerm == encoded.Term {
			encoded.VoterIncarnation = to.preVoteIncarnation
		}
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		encoded.Index, encoded.LogTerm = metadata.GetIndex(), metadata.GetTerm()
		// Raft repeats the offer at each heartbeat until the follower has the data.
		r.raft.ReportSnapshot(to.id, raft.SnapshotFailure)
	}
	if canWait {
		r.queueMessage(to, encoded)
	} else {
		r.sendMessage(to, encoded)
	}
}

// replaceAnnouncement stores an append in place of the unsent empty one that it makes redundant, if any.
func (r *remote) replaceAnnouncement(message *replicapb.Message) bool {
	queued, messages := r.announcement, r.outbox.messages
	r.announcement = nil
	isUnsent := queued != nil && r.announcementIndex < len(messages) && messages[r.announcementIndex] == queued
	if !isUnsent || queued.Term != message.Term || queued.Index != message.Index {
		return false
	}
	queued.Commit, queued.Entries = message.Commit, message.Entries
	return true
}

// decodeRaftMessage points into message instead of allocating each optional field.
func decodeRaftMessage(message *replicapb.Message) *raftpb.Message {
	decoded := &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &message.From, To: &message.To, Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit, Reject: &message.Reject,
		RejectHint: &message.RejectHint, Context: message.Context, Entries: decodeEntries(message.Entries),
	}
	if decoded.GetType() == raftpb.MsgSnap {
		decoded.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: &message.Index, Term: &message.LogTerm, ConfState: &raftpb.ConfState{Learners: []uint64{message.To}},
		}}
	}
	return decoded
}

func encodeEntries(entries []*raftpb.Entry) []*replicapb.Entry {
	values, pointers := make([]replicapb.Entry, len(entries)), make([]*replicapb.Entry, len(entries))
	for index, entry := range entries {
		encoded := &values[index]
		encoded.Index, encoded.Term, encoded.Data = entry.GetIndex(), entry.GetTerm(), entry.Data
		encoded.IsMembershipChange = entry.GetType() == raftpb.EntryConfChange
		pointers[index] = encoded
	}
	return pointers
}

func decodeEntries(entries []*replicapb.Entry) []*raftpb.Entry {
	values, pointers := make([]raftpb.Entry, len(entries)), make([]*raftpb.Entry, len(entries))
	for index, entry := range entries {
		decoded := &values[index]
		decoded.Index, decoded.Term, decoded.Data = &entry.Index, &entry.Term, entry.Data
		if entry.IsMembershipChange {
			decoded.Type = raftpb.EntryConfChange.Enum()
		}
		pointers[index] = decoded
	}
	return pointers
}
