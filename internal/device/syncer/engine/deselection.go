package engine

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// searchIdleFactor bounds the share of time that repeated status requests spend on deselected entries.
const searchIdleFactor = 20

// deselectionSearch is the last search for unsent changes in deselected entries. Those may be far more than the synced ones.
type deselectionSearch struct {
	edits []scanner.DeselectedEdit
	// selectionVersion and verificationCount are those at the search. The first version is above 0.
	selectionVersion, verificationCount int
	// A request repeats the search from nextTime on.
	isRequested bool
	nextTime    time.Time
}

// SetSelection replaces ExcludedPaths and OnlyPaths, and durably applies them to the state. The caller then stores GetSelection.
// It scans under both selections, so no change on disk is judged by a selection that did not apply when it was made.
func (e *Engine) SetSelection(excludedPaths, onlyPaths []string) error {
	previousPaths, _ := e.selection.GetPaths()
	if e.config.IsWatched == nil || !e.config.IsWatched() {
		e.RequestScan(".", true)
	}
	if err := e.local.UpdateLocalTree(); err != nil {
		return err
	}
	currentPaths, _ := e.selection.GetPaths()
	carriedPaths := currentPaths[len(previousPaths):] // A scan only appends exclusions.
	e.selection.SetSelection(slices.Concat(excludedPaths, carriedPaths), onlyPaths)
	if err := e.local.UpdateLocalTree(); err != nil {
		return err
	}
	e.cancelExcludedDeletions()
	return e.store.SaveStateDurably()
}

// GetSelection returns the current ExcludedPaths and OnlyPaths. The caller does not modify them.
func (e *Engine) GetSelection() (excludedPaths, onlyPaths []string) { return e.selection.GetPaths() }

// cancelExcludedDeletions does not wait for the planner, which runs only online. It also keeps the pending commit from giving an omitted entry a base.
func (e *Engine) cancelExcludedDeletions() {
	for node := range e.trees.All() {
		if node.IsDeletedLocally() && e.selection.IsExcluded(node) {
			e.trees.SetSynced(node, nil)
		}
	}
	e.commits.DropOmittedBases(e.isOmittedLocation)
}

// isOmittedLocation takes a location whose ancestors may have left the local tree before the server has them.
func (e *Engine) isOmittedLocation(location tree.Location, isDirectory bool) bool {
	if location.Parent.IsInLocalTree() {
		return e.scanner.IsIgnored(location.GetPath(tree.Local), isDirectory)
	}
	return location.Parent.Synced == nil
}

// RequestDeselectionSearch makes the next report cover the saves that were made in deselected entries since the last search.
func (e *Engine) RequestDeselectionSearch() { e.deselection.isRequested = true }

func (e *Engine) reportDeselectedEdits(report *status.Report) {
	isBlocking := func(edit scanner.DeselectedEdit) bool { return !edit.IsExcluded }
	last, startTime := e.deselection, e.config.Now()
	isOutdated := last.selectionVersion != e.selection.GetVersion() || last.verificationCount != e.local.CountVerifications() || last.isRequested && !startTime.Before(last.nextTime)
	if state, _ := e.summarizeReport(*report); isOutdated || (state == status.Synced || state == status.Blocked) && slices.ContainsFunc(last.edits, isBlocking) {
		e.deselection = deselectionSearch{edits: e.scanner.ListDeselectedEdits(), verificationCount: e.local.CountVerifications()}
		if !e.HasChanges() { // Otherwise the scan under this selection is yet to come.
			e.deselection.selectionVersion = e.selection.GetVersion()
			e.scanner.DropObsoleteBases()
		}
		e.deselection.nextTime = startTime.Add(searchIdleFactor * e.config.Now().Sub(startTime))
	}
	for _, edit := range e.deselection.edits {
		if isBlocking(edit) {
			report.AddBlocked(edit.Path, "changed here, and is not uploaded because --only does not select it; select it again to upload it, or --exclude it")
		} else {
			report.AddLocalOnly(edit.Path, "changed here, and is not uploaded because it is excluded")
		}
	}
}
