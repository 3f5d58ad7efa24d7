package client

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// LimitToDevice removes the changes that would undo a commit of any device other than deviceID.
// An entry that both have changed stays as it is, and so does the last copy of what deviceID has not written. It fails if deviceID has committed nothing since the restored state.
func (p *RestorePlan) LimitToDevice(ctx context.Context, deviceID string) error {
	others, hasCommitted := changedPaths{entries: map[string]bool{}, ancestors: map[string]bool{}}, false
	written := newDeviceWrites(deviceID)
	for cursor := (api.Cursor{Namespace: p.namespace, Seq: p.pastSeq, HistoryID: p.historyID}); cursor.Seq < p.currentSeq; {
		page, err := p.client.ReadJournal(ctx, cursor, api.DefaultListLimit)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			written.addChanges(entry.Changes, entry.Device == deviceID)
			if cursor.Seq = entry.Seq; entry.Device == deviceID {
				hasCommitted = true
				others.followMoves(entry.Changes)
			} else {
				others.addChanges(entry.Changes)
			}
		}
		if !page.HasMore {
			break
		}
	}
	if !hasCommitted {
		return fmt.Errorf("device %q has no commit after seq %d", deviceID, p.pastSeq)
	}
	p.Changes = slices.DeleteFunc(p.Changes, others.conflictsWith)
	if err := p.keepLastCopies(ctx, written); err != nil {
		return err
	}
	return p.updateLocks(ctx)
}

// changedPaths holds folded paths.
type changedPaths struct {
	// entries is true for a path whose whole subtree has changed.
	entries   map[string]bool
	ancestors map[string]bool
}

func (c changedPaths) addChanges(changes []api.Change) {
	for _, change := range changes {
		if change.Op == api.ChangeLock || change.Op == api.ChangeUnlock || change.Op == api.ChangeBreakLock || change.Op == api.ChangeResolve {
			continue
		}
		for _, changedPath := range [...]string{api.FoldName(change.Path), api.FoldName(change.OldPath)} {
			c.addPath(changedPath, change.Op != api.ChangeMkdir)
		}
	}
}

func (c changedPaths) addPath(changedPath string, coversSubtree bool) {
	c.entries[changedPath] = c.entries[changedPath] || coversSubtree
	for ancestor := path.Dir(changedPath); ancestor != "." && !c.ancestors[ancestor]; ancestor = path.Dir(ancestor) {
		c.ancestors[ancestor] = true
	}
}

// followMoves adds the paths to which changes move the recorded ones.
func (c changedPaths) followMoves(changes []api.Change) {
	for _, change := range changes {
		if change.OldPath == "" {
			continue
		}
		oldPath, newPath := api.FoldName(change.OldPath), api.FoldName(change.Path)
		if coversSubtree, isChanged := c.entries[oldPath]; isChanged {
			c.addPath(newPath, coversSubtree)
		}
		if !c.ancestors[oldPath] {
			continue
		}
		for changedPath, coversSubtree := range maps.Clone(c.entries) {
			if suffix, isBeneath := strings.CutPrefix(changedPath, oldPath+"/"); isBeneath {
				c.addPath(newPath+"/"+suffix, coversSubtree)
			}
		}
	}
}

func (c changedPaths) conflictsWith(change RestoreChange) bool {
	changedPath := api.FoldName(change.Path)
	if _, isChanged := c.entries[changedPath]; isChanged || change.Action == RestoreDelete && c.ancestors[changedPath] {
		return true
	}
	for ancestor := path.Dir(changedPath); ancestor != "."; ancestor = path.Dir(ancestor) {
		if c.entries[ancestor] {
			return true
		}
	}
	return false
}
