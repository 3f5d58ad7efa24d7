package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

// compareWithHandover sets descent.Overlaps if the save drops a part of the handover from current. That gives a mark and never a conflict copy.
// It ignores a handover that has left the history, because api.DefaultListLimit saves by one user would otherwise give a mark.
func (r *classificationRun) compareWithHandover(ctx context.Context, current descent.Version) error {
	var versions []descent.Version
	for _, version := range append([]statedb.Predecessor{{FileID: r.Handover.Revision.FileID, ContentID: r.Handover.Revision.ContentID}}, r.Handover.Versions...) {
		opened, err := r.openVersion(ctx, version.FileID, version.ContentID)
		if isGone(err) || errors.Is(err, errVersionGone) {
			return nil
		} else if err != nil {
			return err
		}
		versions = append(versions, opened)
	}
	hasTrace := false
	for _, previous := range versions[1:] {
		result, isStale, err := descent.CompareLaterSave(previous, versions[0], current, r.save)
		if err != nil {
			return err
		}
		if hasTrace, r.IsRelated = hasTrace || result.HasTrace, r.IsRelated || result.IsRelated; isStale {
			r.Verdict = descent.Overlaps
		}
	}
	if hasTrace {
		r.NextHandover = r.Handover
	}
	return nil
}

// createHandover takes the predecessors of whose change the save has a part, newest first. Each later save repeats the comparisons.
// So it keeps the newest and the oldest, and any other version, also of the last handover, only if a save of that version would pass.
func (r *classificationRun) createHandover(ctx context.Context, revision descent.Version, predecessors []statedb.Predecessor) *statedb.Handover {
	handover := &statedb.Handover{Revision: r.Revision, Versions: slices.Compact([]statedb.Predecessor{predecessors[0], predecessors[len(predecessors)-1]})}
	if r.NextHandover != nil {
		predecessors = slices.Concat(predecessors, r.NextHandover.Versions)
	}
	for _, candidate := range predecessors {
		isDetectedBy := func(kept statedb.Predecessor) bool {
			previous, previousErr := r.openVersion(ctx, kept.FileID, kept.ContentID)
			buffer, bufferErr := r.openVersion(ctx, candidate.FileID, candidate.ContentID)
			if previousErr != nil || bufferErr != nil {
				return false
			}
			result, err := descent.CompareVersions(previous, revision, buffer)
			return err == nil && result.Verdict != descent.Contains
		}
		if !slices.Contains(handover.Versions, candidate) && !slices.ContainsFunc(handover.Versions, isDetectedBy) {
			handover.Versions = append(handover.Versions, candidate)
		}
	}
	return handover
}
