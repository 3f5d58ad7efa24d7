package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

const countKey = "count"

// counter numbers its commands. It caches the count, as real state machines
// cache rows, and is not idempotent, so a skipped or repeated entry shows.
type counter struct{ count uint64 }

func newCounter(_ group.ID, stored kv.Reader) (group.StateMachine, error) {
	return &counter{count: readNumber(stored, countKey)}, nil
}

func (c *counter) Apply(batch kv.ReadWriter, _ uint64, command []byte) any {
	c.count++
	encoded := binary.AppendUvarint(nil, c.count)
	batch.Set([]byte(countKey), encoded)
	batch.Set(command, encoded)
	return c.count
}

// readNumber returns zero for an absent key.
func readNumber(reader kv.Reader, key string) uint64 {
	encoded, _ := reader.Get([]byte(key))
	number, _ := binary.Uvarint(encoded)
	return number
}

type entryContent struct {
	term uint64
	data string
}

// checker holds what any replica of one group has ever applied or answered.
type checker struct {
	group          group.ID
	entriesByIndex map[uint64]entryContent
	hashesByIndex  map[uint64]string
	leadersByTerm  map[uint64]string
	// outcomes maps a command to its number, or to zero if it was refused.
	outcomes map[string]uint64
	// observedCount is the highest count that a client has received.
	observedCount uint64
	membership    *replicapb.Membership
	// lastVersionByNode is the last membership version that listed each node.
	lastVersionByNode map[string]uint64
	// lastShortVersion is the last membership version with fewer than voterCount voters.
	lastShortVersion uint64
	voterCount       int
	isForced         bool
	// incarnationsByReplica holds the newest incarnation that has taken part in Raft.
	incarnationsByReplica map[uint64]uint64
}

func newChecker(id group.ID, voterCount int) *checker {
	return &checker{
		group: id, voterCount: voterCount, entriesByIndex: make(map[uint64]entryContent), hashesByIndex: make(map[uint64]string),
		leadersByTerm: make(map[uint64]string), outcomes: make(map[string]uint64), lastVersionByNode: make(map[string]uint64),
		incarnationsByReplica: make(map[uint64]uint64),
	}
}

func (c *checker) reportViolation(format string, arguments ...any) {
	panic(violation{fmt.Errorf("group %d: %s", c.group, fmt.Sprintf(format, arguments...))})
}

func requireAgreement[Value comparable](c *checker, subject string, known map[uint64]Value, key uint64, value Value) {
	if earlier, found := known[key]; found && earlier != value {
		c.reportViolation("%s %d is both %#v and %#v", subject, key, earlier, value)
	}
	known[key] = value
}

func (c *checker) checkTask(task *state.Task, coverage map[string]int) {
	c.recordMembership(task.Replacement.GetMembership())
	for _, entry := range task.Entries {
		// A forced recovery commits its source's whole log. On a rolled-back disk that may end
		// with a command which a later leader overwrote, and which was therefore refused.
		if task.ForcedMembership != nil && len(entry.Data) > 0 && c.outcomes[string(entry.Data[1:])] == 0 {
			delete(c.outcomes, string(entry.Data[1:]))
		}
		requireAgreement(c, "applied entry", c.entriesByIndex, entry.GetIndex(), entryContent{entry.GetTerm(), string(entry.Data)})
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership, err := replicapb.DecodeMembershipChange(entry.Data)
			requireNoError(err)
			if c.recordMembership(membership) {
				coverage["membership changes"]++
			}
		}
	}
}

func (c *checker) recordMembership(membership *replicapb.Membership) (isNew bool) {
	if isNew = membership.IsNewerThan(c.membership); isNew {
		c.membership = membership
		if len(membership.ListVoters()) < c.voterCount {
			c.lastShortVersion = membership.Version
		}
		for _, member := range membership.Members {
			c.lastVersionByNode[member.NodeId] = membership.Version
		}
	}
	return isNew
}

func (c *checker) recordIncarnation(message *replicapb.Message) {
	if message.Type != 0 {
		c.incarnationsByReplica[message.From] = max(c.incarnationsByReplica[message.From], message.SenderIncarnation)
	}
}

func (c *checker) checkHash(index uint64, hash []byte) {
	requireAgreement(c, "the state hash at index", c.hashesByIndex, index, string(hash))
}

func (c *checker) checkStatus(address string, status group.Status) {
	if status.Role == group.RoleLeader {
		requireAgreement(c, "the leader of term", c.leadersByTerm, status.Term, address)
	}
	if status.Alarm != "" {
		c.reportViolation("%s raised the alarm %q", address, status.Alarm)
	}
}

// proposeCommand returns the new command, whose outcome is recorded later.
func (p *process) proposeCommand(id group.ID) string {
	p.eventCount++
	c, command, minimum := p.checkers[id], fmt.Sprint(p.eventCount), p.checkers[id].observedCount
	done := func(result any, err error) {
		if errors.Is(err, group.ErrOutcomeUnknown) {
			return
		}
		number, _ := result.(uint64)
		if err == nil && number <= minimum {
			c.reportViolation("command %s got number %d after %d was observed", command, number, minimum)
		}
		c.outcomes[command], c.observedCount = number, max(c.observedCount, number)
	}
	p.runEvent(func() { p.protocol.Propose(id, core.EncodeCommand([]byte(command)), done) })
	return command
}

// readState checks a linearizable read, and passes the state to inspect if it succeeds.
func (p *process) readState(id group.ID, inspect func(kv.Reader)) {
	c, minimum := p.checkers[id], p.checkers[id].observedCount
	done := func(err error) {
		if err != nil {
			return
		}
		view, _, err := p.store.OpenView(id)
		requireNoError(err)
		count := readNumber(view, countKey)
		if count < minimum {
			c.reportViolation("%s read count %d after %d was observed", p.node.NodeID, count, minimum)
		}
		c.observedCount = max(c.observedCount, count)
		inspect(view)
	}
	p.runEvent(func() { p.protocol.ReadIndex(id, done) })
}

// findLeader returns the running leader with the highest term, or nil.
func (s *simulation) findLeader(id group.ID) (leader *process) {
	for _, member := range s.listNodesAndClones() {
		if candidate := member.process; candidate != nil && candidate.statuses[id].Role == group.RoleLeader &&
			(leader == nil || candidate.statuses[id].Term > leader.statuses[id].Term) {
			leader = candidate
		}
	}
	return leader
}

func (s *simulation) commitCommand(id group.ID) {
	var commands []string
	s.runUntil("a command is committed", func() bool {
		if slices.ContainsFunc(commands, func(command string) bool { return s.checkers[id].outcomes[command] > 0 }) {
			return true
		}
		if leader := s.findLeader(id); leader != nil {
			commands = append(commands, leader.proposeCommand(id))
		}
		return false
	})
}

func (s *simulation) isConverged() bool {
	for id, placement := range s.placements {
		leader := s.findLeader(group.ID(id))
		if leader == nil || placement.PreferredLeader != "" && placement.PreferredLeader != leader.node.NodeID {
			return false
		}
		status := leader.statuses[id]
		isMisplaced := func(member group.Member) bool {
			return member.Peer != s.findNode(member.NodeID).Peer || !slices.ContainsFunc(placement.Nodes, func(peer group.Peer) bool { return peer.NodeID == member.NodeID })
		}
		if !status.IsConverged || slices.ContainsFunc(status.Members, isMisplaced) {
			return false
		}
	}
	return true
}

// requireConvergence ends all faults. Every group must then reach its placement,
// and every voter must hold each acknowledged command and no refused one.
func (s *simulation) requireConvergence() {
	s.trace("end of faults")
	s.anomalyRate, s.isConverging = 0, true
	s.setFilter(nil)
	s.endClones()
	for _, member := range s.nodes {
		member.isClockStopped = false
		s.startNode(member)
	}
	s.runUntil("the groups have converged", s.isConverged)
	for _, c := range s.checkers {
		s.commitCommand(c.group)
		for _, peer := range s.placements[c.group].Nodes {
			var isVerified bool
			s.runUntil(peer.NodeID+" serves reads", func() bool {
				s.findNode(peer.NodeID).process.readState(c.group, func(reader kv.Reader) {
					isVerified = true
					c.checkOutcomes(reader)
				})
				return isVerified
			})
		}
		s.coverage["committed commands"] += int(c.observedCount)
	}
}

func (c *checker) checkOutcomes(reader kv.Reader) {
	count := readNumber(reader, countKey)
	for command, expected := range c.outcomes {
		if stored := readNumber(reader, command); stored != expected && expected <= count {
			c.reportViolation("command %s has number %d, expected %d", command, stored, expected)
		}
	}
}
