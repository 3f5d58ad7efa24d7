package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// ruleLoader reads the ignore file. An upload cannot be taken back, so it also holds
// each new entry until every version of that file that may apply is known to allow it.
type ruleLoader struct {
	*syncedDirectory
	holds  *changeGuard
	copies *copyRegistry

	// fingerprint is that of the loaded file, or zero if there was none. removalTime is when it was last found removed.
	fingerprint localfs.Fingerprint
	removalTime time.Time
	// former still applies until the save that replaces it is complete.
	former *ignore.Rules
	// otherVersions caches the rules of the server's version and of conflict copies, by content ID.
	otherVersions map[block.Hash]ignore.Rules
	// readError is the result of readOtherVersion until retryTime, so that one failure serves all waiting entries.
	readError error
	retryTime time.Time
}

func (l *ruleLoader) statIgnoreFile() (localfs.Fingerprint, error) {
	info, err := l.config.Filesystem.Stat(ignore.FileName)
	if localfs.IsAbsent(err) || err == nil && info.Kind != localfs.KindFile {
		return localfs.Fingerprint{}, nil
	}
	return info.Fingerprint(), err
}

func (l *ruleLoader) hasUnloadedRules() bool {
	fingerprint, err := l.statIgnoreFile()
	return err == nil && l.needsLoading(fingerprint)
}

func (l *ruleLoader) needsLoading(fingerprint localfs.Fingerprint) bool {
	return fingerprint != l.fingerprint || l.former != nil && l.checkLoadedRules() == nil
}

// loadRules reads the ignore file if it has changed, or with isForced.
func (l *ruleLoader) loadRules(isForced bool) (hasChanged bool, err error) {
	fingerprint, err := l.statIgnoreFile()
	if err != nil || !isForced && !l.needsLoading(fingerprint) {
		return false, err
	}
	var patterns []byte
	if fingerprint != (localfs.Fingerprint{}) {
		if patterns, err = l.readPatterns(ignore.FileName); err != nil {
			return false, err
		}
	} else if fingerprint != l.fingerprint {
		l.removalTime = l.config.Now()
	}
	isFirst := l.otherVersions == nil
	l.fingerprint, l.otherVersions = fingerprint, map[block.Hash]ignore.Rules{}
	l.former = cmp.Or(l.former, new(l.scanner.Rules))
	l.scanner.Rules = parsePatterns(patterns).WithExclusions(l.config.ExcludedPaths).WithOnlyPaths(l.config.OnlyPaths)
	if isFirst || l.checkLoadedRules() == nil {
		l.former = nil
	}
	l.scanner.Rules = l.scanner.Rules.WithFormerPatterns(l.former)
	return true, nil
}

func (l *ruleLoader) readPatterns(filePath string) ([]byte, error) {
	file, err := l.config.Filesystem.Open(filePath)
	if err != nil {
		return nil, err
	}
	patterns, err := io.ReadAll(io.NewSectionReader(file, 0, ignore.MaxFileBytes+1))
	return patterns, errors.Join(err, file.Close())
}

var errOversizedRules = fmt.Errorf("%s exceeds %d bytes, so nothing new is uploaded", ignore.FileName, ignore.MaxFileBytes)

// parsePatterns applies the whole lines within the size limit.
func parsePatterns(patterns []byte) ignore.Rules {
	if len(patterns) <= ignore.MaxFileBytes {
		return ignore.ParseRules(patterns, nil)
	}
	rules := ignore.ParseRules(patterns[:bytes.LastIndexByte(patterns, '\n')+1], nil)
	rules.Problem = errOversizedRules
	return rules
}

// checkUploadable returns an error if one of nodes is new, and may be ignored.
func (l *ruleLoader) checkUploadable(ctx context.Context, nodes []*tree.Node) error {
	for _, node := range nodes {
		if node.Local == nil || node.Remote != nil || names.RemoveConflictLabels(node.GetPath(tree.Local)) == ignore.FileName {
			continue
		}
		if err := l.checkLoadedRules(); err != nil {
			return err
		}
		if err := l.checkOtherVersions(ctx, node.GetPath(tree.Local), node.IsDirectory()); err != nil {
			return err
		}
	}
	return nil
}

func (l *ruleLoader) findIgnoreFile(side tree.Side) *tree.Node {
	if node := l.trees.FindChild(side, tree.Location{Parent: l.trees.Root(), Name: ignore.FileName}); node != nil && node.Kind == localfs.KindFile {
		return node
	}
	return nil
}

// checkLoadedRules returns errPostponed while an application may be between the steps of saving the ignore file.
func (l *ruleLoader) checkLoadedRules() error {
	if errors.Is(l.scanner.Rules.Problem, errOversizedRules) {
		return errOversizedRules
	}
	if local := l.findIgnoreFile(tree.Local); local != nil {
		if local.NeedsHash() || local.Fingerprint != l.fingerprint {
			return errPostponed
		}
		return nil
	}
	for _, removalTime := range [...]time.Time{l.removalTime, l.holds.removals.startTimes[l.findIgnoreFile(tree.Remote)]} {
		if endTime := removalTime.Add(l.config.RemovalDelay); l.config.Now().Before(endTime) {
			l.queue.holdEndTime = getEarlier(l.queue.holdEndTime, endTime)
			return errPostponed
		}
	}
	return nil
}

// checkOtherVersions applies a revision that is not yet on disk, and this device's versions that have lost a conflict.
func (l *ruleLoader) checkOtherVersions(ctx context.Context, entryPath string, isDirectory bool) error {
	node := l.findIgnoreFile(tree.Remote)
	if node == nil || l.isExcluded(node) {
		return nil
	}
	if node.Remote.DiffersFrom(node.Synced) {
		rules, err := l.readOtherVersion(node.Remote, func() ([]byte, error) {
			patterns, _, err := l.transfers.ReadVersion(ctx, transfer.Version{Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision, NodeID: node.ID})
			return patterns, err
		})
		if err != nil || rules.IsIgnored(entryPath, isDirectory) {
			return cmp.Or(err, errPostponed)
		}
	}
	for _, conflictCopy := range l.copies.listOwnCopies(node) {
		if conflictCopy.NeedsHash() {
			return errPostponed
		} else if conflictCopy.Kind != localfs.KindFile {
			continue
		}
		rules, err := l.readOtherVersion(conflictCopy.Local, func() ([]byte, error) { return l.readPatterns(conflictCopy.Local.Name) })
		if err != nil || rules.IsIgnored(entryPath, isDirectory) {
			return cmp.Or(err, fmt.Errorf("%q ignores it; resolve that conflict", conflictCopy.Local.Name))
		}
	}
	return nil
}

func (l *ruleLoader) readOtherVersion(version *tree.Entry, read func() ([]byte, error)) (ignore.Rules, error) {
	rules, isCached := l.otherVersions[version.ID]
	switch {
	case isCached:
		return rules, nil
	case version.Size > ignore.MaxFileBytes:
		return rules, errOversizedRules
	case l.config.Now().Before(l.retryTime):
		return rules, l.readError
	}
	patterns, err := read()
	if err != nil {
		l.readError, l.retryTime = fmt.Errorf("read %q: %w", version.Name, err), l.config.Now().Add(offlineRetryInterval)
		return rules, l.readError
	}
	l.otherVersions[version.ID] = parsePatterns(patterns)
	return l.otherVersions[version.ID], nil
}
