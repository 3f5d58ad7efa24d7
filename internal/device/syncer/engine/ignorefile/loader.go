// Package ignorefile keeps the scanner's rules in step with the ignore file.
// No new entry is uploaded until every version of that file that may apply is known to allow it.
package ignorefile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Loader reads the ignore file, and checks new entries against its other versions.
type Loader struct {
	Trees        *tree.Tree
	Scanner      *scanner.Scanner
	Transfers    *transfer.Manager
	Queue        interface{ AddDeadline(deadline time.Time) }
	Filesystem   localfs.Filesystem
	Now          func() time.Time
	RemovalDelay time.Duration
	Selection    interface {
		IsExcluded(node *tree.Node) bool
		SetPatterns(rules ignore.Rules)
	}
	Copies interface {
		ListOwnCopies(original *tree.Node) (ownCopies []*tree.Node)
	}
	Holds interface {
		GetRemovalTime(node *tree.Node) time.Time
	}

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

func (l *Loader) statIgnoreFile() (localfs.Fingerprint, error) {
	info, err := l.Filesystem.Stat(ignore.FileName)
	if localfs.IsAbsent(err) || err == nil && info.Kind != localfs.KindFile {
		return localfs.Fingerprint{}, nil
	}
	return info.Fingerprint(), err
}

// HasUnloadedRules reports whether LoadRules would change the rules.
func (l *Loader) HasUnloadedRules() bool {
	fingerprint, err := l.statIgnoreFile()
	return err == nil && l.needsLoading(fingerprint)
}

func (l *Loader) needsLoading(fingerprint localfs.Fingerprint) bool {
	return fingerprint != l.fingerprint || l.former != nil && l.checkLoadedRules() == nil
}

// LoadRules reads the ignore file if it has changed, or with isForced.
func (l *Loader) LoadRules(isForced bool) (hasChanged bool, err error) {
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
		l.removalTime = l.Now()
	}
	isFirst := l.otherVersions == nil
	l.fingerprint, l.otherVersions = fingerprint, map[block.Hash]ignore.Rules{}
	l.former = cmp.Or(l.former, new(l.Scanner.Rules))
	l.Selection.SetPatterns(parsePatterns(patterns))
	if isFirst || l.checkLoadedRules() == nil {
		l.former = nil
	}
	l.Scanner.Rules = l.Scanner.Rules.WithFormerPatterns(l.former)
	return true, nil
}

func (l *Loader) readPatterns(filePath string) ([]byte, error) {
	file, err := l.Filesystem.Open(filePath)
	if errors.Is(err, localfs.ErrNotPresent) { // An application has given a stub this name.
		return l.Transfers.ReadStub(context.Background(), filePath, ignore.MaxFileBytes+1)
	} else if err != nil {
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

// CheckUploadable returns an error if one of nodes is new, and may be ignored.
func (l *Loader) CheckUploadable(ctx context.Context, nodes []*tree.Node) error {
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

// CheckDownloadable returns an error if node is not on disk, and the server's version of the ignore file, which is not yet loaded, may ignore it.
func (l *Loader) CheckDownloadable(ctx context.Context, node *tree.Node) error {
	file := l.findIgnoreFile(tree.Remote)
	if file == nil || node == file || node.Local != nil || node.Remote == nil || l.Selection.IsExcluded(file) ||
		!file.Remote.DiffersFrom(file.Synced) && (file.Local != file.Synced || file.Fingerprint == l.fingerprint) {
		return nil
	}
	rules, err := l.readRemoteVersion(ctx, file)
	switch {
	case errors.Is(err, errOversizedRules), api.GetCode(err) == api.CodeBlockLost: // These must not stop every download.
		return nil
	case err != nil || rules.IsIgnored(node.GetPath(tree.Remote), node.IsDirectory()):
		return cmp.Or(err, workqueue.ErrPostponed)
	}
	return nil
}

func (l *Loader) findIgnoreFile(side tree.Side) *tree.Node {
	if node := l.Trees.FindChild(side, tree.Location{Parent: l.Trees.Root(), Name: ignore.FileName}); node != nil && node.Kind == localfs.KindFile {
		return node
	}
	return nil
}

// checkLoadedRules returns workqueue.ErrPostponed while an application may be between the steps of saving the ignore file.
func (l *Loader) checkLoadedRules() error {
	if errors.Is(l.Scanner.Rules.Problem, errOversizedRules) {
		return errOversizedRules
	}
	if local := l.findIgnoreFile(tree.Local); local != nil {
		if local.NeedsHash() || local.Fingerprint != l.fingerprint {
			return workqueue.ErrPostponed
		}
		return nil
	}
	for _, removalTime := range [...]time.Time{l.removalTime, l.Holds.GetRemovalTime(l.findIgnoreFile(tree.Remote))} {
		if endTime := removalTime.Add(l.RemovalDelay); l.Now().Before(endTime) {
			l.Queue.AddDeadline(endTime)
			return workqueue.ErrPostponed
		}
	}
	return nil
}

// checkOtherVersions applies a revision that is not yet on disk, and this device's versions that have lost a conflict.
func (l *Loader) checkOtherVersions(ctx context.Context, entryPath string, isDirectory bool) error {
	node := l.findIgnoreFile(tree.Remote)
	if node == nil || l.Selection.IsExcluded(node) {
		return nil
	}
	if node.Remote.DiffersFrom(node.Synced) {
		rules, err := l.readRemoteVersion(ctx, node)
		if err != nil || rules.IsIgnored(entryPath, isDirectory) {
			return cmp.Or(err, workqueue.ErrPostponed)
		}
	}
	for _, conflictCopy := range l.Copies.ListOwnCopies(node) {
		if conflictCopy.NeedsHash() {
			return workqueue.ErrPostponed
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

func (l *Loader) readRemoteVersion(ctx context.Context, node *tree.Node) (ignore.Rules, error) {
	return l.readOtherVersion(node.Remote, func() ([]byte, error) {
		patterns, _, err := l.Transfers.ReadVersion(ctx, transfer.Version{Content: node.Remote.Content, FileID: node.FileID, Revision: node.Revision, NodeID: node.ID})
		return patterns, err
	})
}

func (l *Loader) readOtherVersion(version *tree.Entry, read func() ([]byte, error)) (ignore.Rules, error) {
	rules, isCached := l.otherVersions[version.ID]
	switch {
	case isCached:
		return rules, nil
	case version.Size > ignore.MaxFileBytes:
		return rules, errOversizedRules
	case l.Now().Before(l.retryTime):
		return rules, l.readError
	}
	patterns, err := read()
	if err != nil {
		l.readError, l.retryTime = fmt.Errorf("read %q: %w", version.Name, err), l.Now().Add(remote.OfflineRetryInterval)
		return rules, l.readError
	}
	l.otherVersions[version.ID] = parsePatterns(patterns)
	return l.otherVersions[version.ID], nil
}
