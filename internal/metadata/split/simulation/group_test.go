package simulation

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// logEntry is a committed entry, with the state after it. The first one of a log has only the state.
type logEntry struct {
	batch  []byte
	state  *kv.Memory
	events journal.Events
	// isLost is set once a forced recovery or a restore has discarded the entry.
	isLost bool
}

// group models the Raft group of a shard.
type group struct {
	shard         int
	recoveryEpoch uint64
	log           []*logEntry
	state         *kv.Memory
	machine       *journal.Machine
	// voterIndexes holds the last entry of each voter, to which a forced recovery may return.
	voterIndexes [3]int
	// isFirstVoterDown stops that voter, so that it falls behind by whole splits.
	isFirstVoterDown bool
	// isLeftOut marks the replicas that a forced recovery did not reach. Their driver goes on, in the earlier history.
	isLeftOut bool

	driver             *driverProcess
	isRecordingHistory bool
}

func newGroup(shard int, recoveryEpoch uint64, log []*logEntry) *group {
	last := len(log) - 1
	created := &group{shard: shard, recoveryEpoch: recoveryEpoch, log: slices.Clone(log), state: log[last].state.Clone(), voterIndexes: [3]int{last, last, last}}
	created.restartMachine()
	return created
}

func newEmptyGroup(shard int) *group { return newGroup(shard, 0, []*logEntry{{state: kv.NewMemory()}}) }

func newMachine(state kv.Reader) *journal.Machine {
	machine, err := journal.NewMachine(state)
	if err != nil {
		panic(err)
	}
	return machine
}

func (g *group) restartMachine() { g.machine = newMachine(g.state) }

func (g *group) getLastEntry() *logEntry { return g.log[len(g.log)-1] }

func (g *group) getSplitStatus() *journalpb.SplitStatus { return journal.ReadSplitStatus(g.state) }

func (g *group) applyCommands(encodedCommands ...[]byte) *journalpb.Result {
	batch := journal.EncodeBatch(journal.FormatVersion, time.Now().UnixNano(), g.recoveryEpoch, encodedCommands)
	results, events := g.machine.Apply(g.state, batch)
	g.log = append(g.log, &logEntry{batch: batch, state: g.state.Clone(), events: events})
	// The result is copied, as the network does.
	encoded, _ := results[0].MarshalVT()
	result := &journalpb.Result{}
	if err := result.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return result
}

func (g *group) checkHistory(historyID string) *journalpb.Refusal {
	return journal.CheckHistory(g.machine.History(), g.recoveryEpoch, historyID)
}

func (g *group) answerQuery(query *journalpb.Query) *journalpb.Answer {
	if refusal := g.checkHistory(query.HistoryId); refusal != nil {
		return &journalpb.Answer{Refusal: refusal}
	}
	return journal.AnswerQuery(g.state, query)
}

// replicateToVoter reports whether the voter is up, and then has all entries.
func (g *group) replicateToVoter(voter int) bool {
	if voter == 0 && g.isFirstVoterDown {
		return false
	}
	g.voterIndexes[voter] = len(g.log) - 1
	return true
}

func encodeCommand(command *journalpb.Command) []byte {
	encoded, err := command.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
