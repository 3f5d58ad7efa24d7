package mount

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
)

const (
	blockedRetryFactor = 10
	// After a survey, the committer pauses surveyPauseFactor times as long as that took, which bounds its share of the mutex.
	surveyPauseFactor = 4
)

// wakeCommitter starts the namespace's committer if necessary.
func (ns *namespace) wakeCommitter() {
	if ns.commitSignal == nil {
		ns.commitSignal = newSignal()
		ns.filesystem.startTask(ns.runCommitter)
	}
	ns.commitSignal.notify()
}

func (f *Filesystem) wakeCommitters() {
	for _, ns := range f.namespaces {
		if len(ns.queue) > 0 {
			ns.wakeCommitter()
		}
	}
}

// runCommitter sends one commit at a time.
func (ns *namespace) runCommitter() {
	f := ns.filesystem
	for timeout := time.Duration(0); f.waitForSignal(ns.commitSignal, timeout); {
		var err error
		timeout, err = ns.advance()
		f.mutex.Lock()
		ns.commitErr = err
		f.mutex.Unlock()
		if err != nil {
			timeout = 0
			f.waitForSignal(nil, f.config.RetryDelay)
		}
	}
}

// advance takes one step, and returns the time until the next is due.
func (ns *namespace) advance() (time.Duration, error) {
	f := ns.filesystem
	f.mutex.Lock()
	pending := ns.intent
	f.mutex.Unlock()
	if pending != nil {
		return 0, ns.sendCommit(pending)
	}
	if err := ns.loadRules(); err != nil {
		return 0, err
	}
	f.mutex.Lock()
	s := ns.surveyQueue(time.Now())
	if !ns.IsRemoved {
		pending = s.planCommit()
	} else if s.repair = nil; len(ns.changes) == 0 {
		f.assignNames()
	}
	if pending != nil {
		for _, planned := range pending.steps {
			planned.change.isInFlight = true
		}
		ns.intent, f.unsavedNamespaces[ns] = pending, true
	}
	f.mutex.Unlock()
	switch {
	case pending != nil:
		return 0, nil
	case s.repair != nil:
		return 0, s.repair()
	}
	f.waitForSignal(nil, min(time.Since(s.now)*surveyPauseFactor, f.config.RetryDelay))
	return time.Until(s.wakeTime), nil
}

// rulesVersion identifies the content of the ignore file.
type rulesVersion struct {
	node    NodeID
	version uint64
	source  [32]byte
}

// loadRules reads the namespace's ignore file if it has changed.
func (ns *namespace) loadRules() error {
	f := ns.filesystem
	var version rulesVersion
	var snapshot *content.Snapshot
	err := f.runOperation(func(t *transaction) error {
		found, err := t.findChild(ns, api.RootID, ignore.FileName)
		if ns.IsRemoved || len(ns.changes) == 0 {
			version, err = ns.rulesVersion, nil
		} else if found.getKind() == api.KindFile && found.getName() == ignore.FileName {
			file := f.store.NewFile(content.NewSource(ns.Info.ID, found.entry))
			if found.change != nil {
				file, version.node = found.change.node.file, found.change.node.id
			}
			snapshot = file.TakeSnapshot()
			version.version, version.source = snapshot.Version, snapshot.Source.ContentID
		}
		return err
	})
	defer snapshot.Release()
	if err != nil || version == ns.rulesVersion { // Only the committer writes rulesVersion.
		return err
	}
	var patterns []byte
	if snapshot != nil {
		if patterns, err = io.ReadAll(io.NewSectionReader(snapshot, 0, ignore.MaxFileBytes)); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ns.rules, ns.rulesVersion = ignore.ParseRules(patterns, nil), version
	for _, c := range ns.changes {
		ns.queue[c] = true
	}
	return nil
}

// isRefusal reports whether err is a definite answer that a retry would repeat.
func isRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && (problem.Status < http.StatusInternalServerError && problem.Code != api.CodeOverloaded && problem.Code != api.CodeUnauthenticated ||
		problem.Status == http.StatusInsufficientStorage || problem.Code == api.CodeBlockLost)
}

func (ns *namespace) sendCommit(pending *intent) error {
	f := ns.filesystem
	if err := f.saveCheckpoint(); err != nil {
		return err
	}
	f.mutex.Lock()
	id, historyID, isCurrent := ns.Info.ID, ns.Info.HistoryID, ns.intent == pending
	f.mutex.Unlock()
	if !isCurrent {
		return nil
	}
	commit := client.Commit{Operations: pending.Operations, Blocks: pending.attachedBlocks, HistoryID: historyID, IdempotencyKey: pending.IdempotencyKey, KeepLogs: true}
	result, err := f.config.Server.Commit(f.ctx, id, commit)
	if err != nil && !isRefusal(err) {
		return err
	}
	code := api.GetCode(err)
	if code == api.CodeHistoryMismatch || code == api.CodeForbidden || code == api.CodeNamespaceNotFound {
		if err := f.refreshNamespaces(f.ctx, true); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	if ns.intent != pending { // The history has changed.
		f.mutex.Unlock()
		return nil
	}
	for _, planned := range pending.steps {
		planned.change.isInFlight = false
	}
	var conflicting *change
	if ns.intent, f.unsavedNamespaces[ns] = nil, true; err == nil {
		ns.applyAcknowledgement(pending, result)
	} else {
		conflicting = ns.applyRefusal(pending, err)
	}
	f.checkpointSignal.notify()
	ns.applyBacklog()
	f.mutex.Unlock()
	if conflicting != nil && conflicting.guardedGroup != nil {
		return ns.verifyGroup(conflicting.guardedGroup)
	} else if conflicting != nil {
		return conflicting.resolveConflict()
	}
	return nil
}

func (ns *namespace) applyAcknowledgement(acknowledged *intent, result api.CommitResult) {
	f, now := ns.filesystem, time.Now()
	fileIDsByKey := map[api.FileID]api.FileID{}
	ns.maxOperationCount = min(2*ns.maxOperationCount, maxOperationCount)
	for index, planned := range acknowledged.steps {
		c, remote, file := planned.change, acknowledged.Effects[index].Remote, result.Files[acknowledged.Effects[index].OperationIndex]
		if c.isDropped {
			continue
		}
		ns.deletions.RemovePending(c.Remote.FileID, true, now)
		ns.rewrites.RemovePending(c.Remote.FileID, true, now)
		c.AcknowledgedSeq = max(result.Seq, file.Revision)
		c.BaseSeq, c.GroupReadSeq, ns.acknowledgedSeq = c.AcknowledgedSeq, 0, max(ns.acknowledgedSeq, c.AcknowledgedSeq)
		c.ConflictOf, c.IsConfirmed, c.awaitsParent, c.blockedErr, c.forcedHashes, c.firstNumber = 0, false, false, nil, nil, acknowledged.number+1
		if remote.Kind == "" {
			c.IsRemoved = true
			c.setRemote(c.Remote)
			continue
		}
		remote.FileID, remote.Revision, remote.ParentID = file.FileID, file.Revision, cmp.Or(fileIDsByKey[remote.ParentID], remote.ParentID)
		if remote.Kind == api.KindFile {
			c.recordOwnRevision(remote)
		} else if c.isNew() {
			fileIDsByKey[c.getKey()], c.CreationSeq = file.FileID, file.Revision
		}
		if other := ns.changes[file.FileID]; other != nil && other != c {
			c.mergeInto(file.FileID)
			continue
		}
		if c.copyOf != 0 {
			ns.lastCopies[c.copyOf], c.copyOf = conflictCopy{file.FileID, file.Revision, c.saver}, 0
		}
		c.setRemote(remote)
		if u := planned.upload; u != nil {
			f.uploadedBytes.Add(u.snapshot.Size)
			if u.node.file.Rebase(u.snapshot.Version, content.NewSource(ns.Info.ID, remote)); u.node.stable != nil && u.node.stable.snapshot == u.snapshot && !u.node.file.GetSummary().IsModified {
				u.node.captureContent()
			}
			if c.firstNumber = u.number + 1; c.upload == u {
				c.cancelUpload()
			}
		}
	}
}

// mergeInto ends a new directory that turned out to be the existing one with fileID.
func (c *change) mergeInto(fileID api.FileID) {
	c.ns.moveChildren(c.getKey(), fileID, true)
	c.drop()
}

// applyRefusal returns the change that needs resolveConflict, if any.
func (ns *namespace) applyRefusal(refused *intent, err error) *change {
	problem, _ := errors.AsType[*api.Problem](err)
	culprits := refused.owners // After a restart there is none, and the next plan shows the reason again.
	if index := problem.OperationIndex; index != nil && *index < len(culprits) {
		culprits = culprits[*index : *index+1]
	}
	switch {
	case problem.Code == api.CodeMissingBlocks:
		for _, planned := range refused.steps {
			if c := planned.change; planned.upload != nil && c.upload == planned.upload {
				if c.cancelUpload(); len(c.forcedHashes) > 0 {
					c.retryTime = time.Now().Add(ns.filesystem.config.RetryDelay)
				}
				c.forcedHashes = slices.Concat(c.forcedHashes[max(0, len(c.forcedHashes)-maxRefCount):], problem.MissingBlocks)
			}
		}
	case len(culprits) == 1 && problem.Code == api.CodeConflict:
		return culprits[0]
	case len(culprits) == 1 && problem.Code == api.CodeLocked && culprits[0].IsDeleted:
		ns.addNotice(culprits[0].getPath(), "not deleted: "+problem.Detail)
		culprits[0].undoDeletion()
	case len(culprits) > 1 && ns.maxOperationCount > 1 && problem.Code != api.CodeForbidden:
		ns.maxOperationCount = max(1, min(ns.maxOperationCount, len(culprits))/2) // Smaller commits isolate the cause.
	default:
		for _, c := range culprits {
			if c.guardedGroup != nil {
				c = c.guardedGroup.members[0].change
			}
			c.recordFailure(err)
		}
	}
	return nil
}

// recordFailure delays the next attempt of c. A refusal blocks it.
func (c *change) recordFailure(err error) {
	delay := c.ns.filesystem.config.RetryDelay
	if c.blockedErr = nil; isRefusal(err) {
		c.blockedErr, delay = err, delay*blockedRetryFactor
	}
	c.retryTime, c.waitReason = time.Now().Add(delay), err.Error()
}

func (ns *namespace) retryBlockedChanges() {
	for c := range ns.queue {
		c.retryTime, c.blockedErr = time.Time{}, nil
		ns.wakeCommitter()
	}
}
