package fusefs

import (
	"io"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// prepareIgnoredMove lists the whole directory at source if scans may omit target or entries beneath it. The engine installs
// nothing there, so a directory that is not listed before the move would lose its entries. Other moves list nothing.
func (v *Volume) prepareIgnoredMove(request *requestContext, source, target location) error {
	moved := v.filesystem.table.findNode(source.parent, source.name)
	if moved == nil || moved.kind != localfs.KindDirectory {
		return nil
	}
	v.pathLock.RLock()
	sourcePath, identity, sourceErr := v.filesystem.table.getPath(moved)
	targetPath, targetErr := v.getChildPathLocked(target)
	v.pathLock.RUnlock()
	if sourceErr != nil || targetErr != nil {
		return nil // The rename reports it.
	}
	if rules := v.readIgnoreRules(); rules.IsIgnored(targetPath, true) || api.ValidatePath(targetPath) != nil || rules.MayChangeBeneath(sourcePath, targetPath) {
		v.FlushScans()
		return v.listSubtree(request, rules, sourcePath, identity)
	}
	return nil
}

// readIgnoreRules returns only the built-in rules if the ignore file is absent or unreadable.
func (v *Volume) readIgnoreRules() ignore.Rules {
	var patterns []byte
	if info, err := v.stubs.Stat(ignore.FileName); err == nil && info.Kind == localfs.KindFile {
		if file, err := v.stubs.Open(ignore.FileName); err == nil {
			patterns, _ = io.ReadAll(io.NewSectionReader(file, 0, ignore.MaxFileBytes))
			_ = file.Close()
		}
	}
	return ignore.ParseRules(patterns, nil)
}

// listSubtree returns once every entry beneath directoryPath that rules do not ignore is on disk.
func (v *Volume) listSubtree(request *requestContext, rules ignore.Rules, directoryPath string, identity uint64) error {
	if rules.IsIgnored(directoryPath, true) {
		return nil
	}
	if !v.store.IsListed(identity) {
		if _, err := v.store.WaitForListing(request, listings.Request{Path: directoryPath, Identity: identity, Goal: listings.Installed}); err != nil {
			return remoteError{err}
		}
	}
	entries, err := v.stubs.ReadDirectory(directoryPath)
	for _, entry := range entries {
		if err == nil && entry.Kind == localfs.KindDirectory {
			err = v.listSubtree(request, rules, localfs.JoinPath(directoryPath, entry.Name), entry.Identity)
		}
	}
	return err
}
