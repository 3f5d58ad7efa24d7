package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const ownerName = "owner"

// acceptedCommand created a namespace or added a journal entry.
type acceptedCommand struct {
	idempotencyID string
	fileID        uint64
	blocks        []block.Hash
	isPurged      bool
	// entry is in the shard that the split with splitID created, or in an initial one for 0.
	entry   *logEntry
	splitID uint64
}

// namespaceRecord is what the checker expects of a namespace, whichever shard holds it.
type namespaceRecord struct {
	id uint64
	// commands is indexed by seq. The first one created the namespace.
	commands []*acceptedCommand
	// historyNumber is that of the latest history in which a shard has served the namespace.
	historyNumber uint64
	watcher       watcher
}

// checker holds the expectations of a run. It knows nothing of key prefixes or of the steps of a split.
type checker struct {
	namespaces []*namespaceRecord
	// pinEpochs has the stored blocks.
	pinEpochs       map[block.Hash]uint64
	blocksByPage    map[block.Hash]block.List
	isLostBySplitID map[uint64]bool
	lastBackup      *backup
	lastCutStep     int
	// counts shows which cases the runs have reached.
	counts    map[string]int
	violation string
}

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.violation == "" {
		c.violation = fmt.Sprintf(format, arguments...)
	}
}

func (c *checker) findNamespace(id uint64) *namespaceRecord {
	if index := slices.IndexFunc(c.namespaces, func(record *namespaceRecord) bool { return record.id == id }); index >= 0 {
		return c.namespaces[index]
	}
	return nil
}

func (c *checker) mayBeLost(command *acceptedCommand) bool {
	return command.entry.isLost || c.isLostBySplitID[command.splitID]
}

// countDurableCommands returns the length of the prefix of record.commands that no recovery so far may lose.
func (c *checker) countDurableCommands(record *namespaceRecord) int {
	for seq, command := range slices.Backward(record.commands) {
		if !c.mayBeLost(command) {
			return seq + 1
		}
	}
	return 0
}

func (c *checker) checkBlocks(record *namespaceRecord, commandCount int) {
	for seq, command := range record.commands[:commandCount] {
		for _, hash := range command.blocks {
			if _, isStored := c.pinEpochs[hash]; !isStored && !command.isPurged {
				c.reportViolation("a referenced block was swept: namespace %x, seq %d", record.id, seq)
			}
		}
	}
}

func isInternalRefusal(refusal *journalpb.Refusal) bool {
	return slices.Contains([]api.Code{journal.CodeWrongOwner, journal.CodeFrozen, journal.CodeOtherHistory}, api.Code(refusal.GetCode()))
}

// countStoredCommands returns the head's seq plus 1, or 0 for an absent namespace. isServed is false if the shard refuses to tell.
func countStoredCommands(state kv.Reader, namespace uint64) (commandCount int, isServed bool) {
	answer := journal.AnswerQuery(state, &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE, Namespace: namespace, User: ownerName})
	if answer.Refusal != nil {
		return 0, !isInternalRefusal(answer.Refusal)
	}
	return int(answer.Seq) + 1, true
}

// checkServingShard runs before target receives a request. If target serves the namespace, it must have exactly the accepted
// commands, so no two shards can serve it. The result is nil if the request is for no namespace, or need not be checked.
func (c *cluster) checkServingShard(target *group, namespace uint64, historyID string) *namespaceRecord {
	record := c.findNamespace(namespace)
	if record == nil || target.isLeftOut || target.checkHistory(historyID) != nil {
		return nil
	}
	storedCount, isServed := countStoredCommands(target.state, namespace)
	historyNumber, _ := strconv.ParseUint(historyID[1:], 10, 64)
	splitID := target.machine.GetSplitSummary().OriginSplitID
	if !isServed || historyNumber < record.historyNumber && c.isLostBySplitID[splitID] {
		return nil
	}
	if historyNumber > record.historyNumber && c.countDurableCommands(record) <= storedCount && storedCount <= len(record.commands) {
		record.historyNumber, record.commands = historyNumber, record.commands[:storedCount]
		for _, command := range record.commands {
			if c.mayBeLost(command) {
				command.entry, command.splitID = target.getLastEntry(), splitID
			}
		}
		c.checkBlocks(record, storedCount)
	}
	if storedCount != len(record.commands) {
		c.reportViolation("a shard serves a wrong state: shard %d has %d commands of namespace %x in %s, expected %d (%d durable)",
			target.shard, storedCount, namespace, historyID, len(record.commands), c.countDurableCommands(record))
		return nil
	}
	return record
}

func (c *cluster) answerAndCheck(target *group, query *journalpb.Query) *journalpb.Answer {
	c.checkServingShard(target, query.Namespace, query.HistoryId)
	return target.answerQuery(query)
}

// applyAndCheck takes the parent whose driver has sent command, or nil.
func (c *cluster) applyAndCheck(target *group, command *journalpb.Command, parent *group) *journalpb.Result {
	record := c.checkServingShard(target, command.Namespace, command.HistoryId)
	previous := target.getLastEntry().state
	result := target.applyCommands(encodeCommand(command))
	c.checkSplitStep(target, command, previous, parent)
	if result.Refusal != nil {
		c.counts["refusals with "+result.Refusal.Code]++
	}
	if record == nil || isInternalRefusal(result.Refusal) {
		if _, isServed := countStoredCommands(previous, command.Namespace); !isServed && c.findNamespace(command.Namespace) != nil && !isInternalRefusal(result.Refusal) {
			c.reportViolation("a shard executed a command that it does not serve: shard %d, namespace %x", target.shard, command.Namespace)
		}
		return result
	}
	storedCount, _ := countStoredCommands(target.state, record.id)
	if seq := slices.IndexFunc(record.commands, func(earlier *acceptedCommand) bool { return earlier.idempotencyID == string(command.IdempotencyId) }); seq >= 0 {
		if result.Refusal != nil || result.Seq != uint64(seq) || storedCount != len(record.commands) {
			c.reportViolation("a retry has another result: seq %d of namespace %x gives %v", seq, record.id, result)
		}
		if record.commands[seq].splitID != target.machine.GetSplitSummary().OriginSplitID {
			c.counts["retries in another shard"]++
		}
	} else if storedCount > len(record.commands) {
		c.recordCommand(record, target, command, result)
	}
	return result
}

func (c *cluster) recordCommand(record *namespaceRecord, target *group, command *journalpb.Command, result *journalpb.Result) {
	accepted := &acceptedCommand{idempotencyID: string(command.IdempotencyId), entry: target.getLastEntry(), splitID: target.machine.GetSplitSummary().OriginSplitID}
	if len(result.FileIds) > 0 {
		accepted.fileID = result.FileIds[0]
	}
	for _, operation := range command.GetCommit().GetOperations() {
		refs, _ := block.UnpackList(operation.Blocks)
		for _, pageHash := range journalpb.UnpackHashes(operation.PageHashes) {
			refs = append(refs, c.blocksByPage[pageHash]...)
		}
		for _, ref := range refs {
			accepted.blocks = append(accepted.blocks, ref.Hash)
		}
	}
	for _, earlier := range record.commands {
		earlier.isPurged = earlier.isPurged || command.GetPurge() != nil && earlier.fileID == accepted.fileID
	}
	record.commands = append(record.commands, accepted)
	if c.counts["accepted commands"]++; !c.mayBeLost(accepted) {
		c.checkBlocks(record, len(record.commands))
	}
}

// selectPairs returns the pairs whose keys contain the ID of a namespace that the split with splitID among children moves. IDs are random, so no other key does.
func (c *cluster) selectPairs(state kv.Reader, children []*journalpb.ChildRecord, splitID uint64) map[string]string {
	var encodedIDs [][]byte
	for _, record := range c.namespaces {
		if journalpb.FindChild(children, record.id).GetSplitId() == splitID {
			encodedIDs = append(encodedIDs, binary.BigEndian.AppendUint64(nil, record.id))
		}
	}
	pairs := map[string]string{}
	for key, value := range state.Scan(nil, nil) {
		if slices.ContainsFunc(encodedIDs, func(encodedID []byte) bool { return bytes.Contains(key, encodedID) }) {
			pairs[string(key)] = string(value)
		}
	}
	return pairs
}

// checkSplitStep compares the state of target with previous, the one before command.
func (c *cluster) checkSplitStep(target *group, command *journalpb.Command, previous kv.Reader, parent *group) {
	if command.GetSplit() == nil && command.GetSetHistory() == nil {
		return
	}
	before, after := journal.ReadSplitStatus(previous), target.getSplitStatus()
	if len(after.GetChildren()) > len(before.GetChildren()) {
		c.lastCutStep = c.stepCount
		c.counts[map[bool]string{true: "cuts", false: "adopted cuts"}[command.GetSplit() != nil]]++
	}
	if child := after.GetOrigin().GetRecord(); before.IsImporting() && !after.IsImporting() {
		c.checkActivation(parent, target, child.SplitId)
	}
	if command.GetSplit().GetImportChunk().GetIsContinuation() {
		c.counts["chunks that continue a value"]++
	}
	for _, unfinished := range after.GetSplits() {
		if _, isKnown := c.isLostBySplitID[unfinished.Child.SplitId]; !isKnown {
			c.isLostBySplitID[unfinished.Child.SplitId] = false
		}
	}
	if command.GetSplit().GetPrune() > 0 && len(after.GetSplits()) < len(before.GetSplits()) {
		if c.counts["pruned splits"]++; len(c.selectPairs(target.state, after.Children, before.Splits[0].Child.SplitId)) > 0 {
			c.reportViolation("a parent keeps pruned keys: shard %d", target.shard)
		}
	}
}

func (c *cluster) checkActivation(parent, child *group, splitID uint64) {
	cutIndex := slices.IndexFunc(parent.log, func(entry *logEntry) bool { return journal.ReadSplitStatus(entry.state).IsCut(splitID) })
	if cutIndex < 0 {
		c.reportViolation("a child is active before the cut: shard %d", child.shard)
		return
	}
	atCut := journal.ReadSplitStatus(parent.log[cutIndex].state)
	if !maps.Equal(c.selectPairs(parent.log[cutIndex].state, atCut.Children, splitID), c.selectPairs(child.state, atCut.Children, splitID)) {
		c.reportViolation("a child differs from its parent at the cut: shard %d", child.shard)
	}
	if c.counts["activations"]++; atCut.Origin != nil {
		c.counts["splits of children"]++
	}
	if cutIndex == 0 || newMachine(parent.log[cutIndex-1].state).History().GetId() != child.machine.History().Id {
		c.counts["copies that restarted after the cut"]++
		return
	}
	for _, record := range c.namespaces {
		query := &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE, Namespace: record.id, User: ownerName, IncludesForks: true}
		if journalpb.FindChild(atCut.Children, record.id).GetSplitId() == splitID &&
			!slices.EqualFunc(journal.AnswerQuery(parent.log[cutIndex-1].state, query).Forks, child.answerQuery(query).Forks, func(a, b *journalpb.Fork) bool { return proto.Equal(a, b) }) {
			c.reportViolation("a child reports other forks than its parent: namespace %x", record.id)
		}
	}
}

// watcher models a device that follows one namespace through a gateway.
type watcher struct {
	source   *group
	position int
	cursor   int
	// historyID is that of the subscription.
	historyID string
}

// findOwner follows the child records of the shards. It returns nil while no shard serves the namespace in the current history.
func (c *cluster) findOwner(namespace uint64) *group {
	owner := c.groups[namespace%uint64(c.getMap().GetRoutes().BaseCount)]
	for owner.checkHistory(c.getMap().HistoryID) == nil && !owner.machine.GetSplitSummary().IsImporting {
		child := journalpb.FindChild(owner.machine.GetSplitSummary().Children, namespace)
		if child == nil {
			return owner
		}
		owner = c.groups[child.Shard]
	}
	return nil
}

// advanceWatcher delivers the events of the subscribed shard. Once that reports a child for the namespace, the device resumes by its cursor.
func (c *cluster) advanceWatcher(record *namespaceRecord) {
	w, historyID := &record.watcher, c.getMap().HistoryID
	if w.source != nil && w.historyID == historyID {
		for ; w.position < len(w.source.log); w.position++ {
			frames, _, _ := wire.ParseFrames(nil, w.source.log[w.position].events.Frames)
			for _, frame := range frames {
				if uint64(frame.Namespace) != record.id {
					continue
				}
				if w.cursor++; int(frame.Seq) != w.cursor {
					c.reportViolation("a feed skips or repeats an entry: namespace %x has seq %d, expected %d", record.id, frame.Seq, w.cursor)
				}
			}
		}
		if journalpb.FindChild(w.source.machine.GetSplitSummary().Children, record.id) == nil {
			return
		}
	}
	if owner := c.findOwner(record.id); owner != nil && c.checkServingShard(owner, record.id, historyID) != nil {
		*w = watcher{source: owner, position: len(owner.log), cursor: max(len(record.commands)-1, 0), historyID: historyID}
	}
}

// checkFinalState runs once all splits have ended.
func (c *cluster) checkFinalState() {
	for _, record := range c.namespaces {
		c.advanceWatcher(record)
		owner := c.findOwner(record.id)
		if owner == nil || owner.shard != c.getMap().GetRoutes().FindShard(record.id) || c.checkServingShard(owner, record.id, c.getMap().HistoryID) == nil {
			c.reportViolation("the map routes a namespace to no serving shard: %x", record.id)
		} else if record.watcher.cursor != max(len(record.commands)-1, 0) {
			c.reportViolation("a feed has stalled: namespace %x at seq %d", record.id, record.watcher.cursor)
		}
		c.checkBlocks(record, len(record.commands))
	}
	for _, leader := range c.groups {
		state := leader.log[0].state.Clone()
		follower := newMachine(state)
		for _, entry := range leader.log[1:] {
			follower.Apply(state, entry.batch)
		}
		if !maps.Equal(copyPairs(state), copyPairs(leader.state)) {
			c.reportViolation("replicas diverge: one of shard %d that never restarted has another state", leader.shard)
		}
	}
}

func copyPairs(state kv.Reader) map[string]string {
	pairs := map[string]string{}
	for key, value := range state.Scan(nil, nil) {
		pairs[string(key)] = string(value)
	}
	return pairs
}
