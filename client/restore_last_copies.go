package client

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// A move is undone by a deletion and an undeletion. A plan that is limited to one device may lack
// the undeletion, because the old path is outside the restored tree or another device has changed it.

// deviceWrites tells what one device has written since the restored state from what it has only moved or copied.
type deviceWrites struct {
	// isCreated has each changed entry, and is true if its first change is a creation by the device.
	isCreated map[api.FileID]bool
	// sourceIDs has the first file that had each content, or 0 if the device wrote it first.
	sourceIDs map[block.Hash]api.FileID
	// contentIDs has the last content of each written file.
	contentIDs map[api.FileID]block.Hash
	// isWrittenByOthers holds the files whose restoration would not return their content.
	isWrittenByOthers map[api.FileID]bool
	// isWrittenSize holds the sizes that the device has written, and hasDeletedSource the contents that findDeletedSources has found.
	isWrittenSize    map[int64]bool
	hasDeletedSource map[block.Hash]bool
	deviceID         string
}

func newDeviceWrites(deviceID string) deviceWrites {
	return deviceWrites{
		isCreated: map[api.FileID]bool{}, sourceIDs: map[block.Hash]api.FileID{}, contentIDs: map[api.FileID]block.Hash{},
		isWrittenByOthers: map[api.FileID]bool{}, isWrittenSize: map[int64]bool{}, hasDeletedSource: map[block.Hash]bool{}, deviceID: deviceID,
	}
}

func (w deviceWrites) addChanges(changes []api.Change, isByDevice bool) {
	for _, change := range changes {
		isWrite := change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate
		if _, isKnown := w.isCreated[change.FileID]; !isKnown {
			w.isCreated[change.FileID] = isByDevice && change.Op == api.ChangeCreate
		}
		if _, isKnown := w.sourceIDs[change.ContentID]; !isKnown && change.Size > 0 {
			if w.sourceIDs[change.ContentID] = change.FileID; isByDevice && isWrite {
				w.sourceIDs[change.ContentID], w.isWrittenSize[change.Size] = 0, true
			}
		}
		if isWrite {
			w.contentIDs[change.FileID] = change.ContentID
			w.isWrittenByOthers[change.FileID] = w.isWrittenByOthers[change.FileID] || !isByDevice
		}
	}
}

// keepLastCopies drops each change that would remove a file or content which the device has not written, and which the plan does not return elsewhere.
func (p *RestorePlan) keepLastCopies(ctx context.Context, written deviceWrites) error {
	removedFiles, isRemoved := make([][]api.FileState, len(p.Changes)), map[api.FileID]bool{}
	for index, change := range p.Changes {
		var err error
		if removedFiles[index], err = p.listRemovedFiles(ctx, change, written); err != nil {
			return err
		}
		for _, file := range removedFiles[index] {
			isRemoved[file.FileID] = true
		}
	}
	if len(isRemoved) > 0 {
		if err := p.findDeletedSources(ctx, written); err != nil {
			return err
		}
	}
	// requiredIDs are the files that the plan must restore for each change to be safe. It never restores 0.
	requiredIDs := make([][]api.FileID, len(p.Changes))
	for index, files := range removedFiles {
		for _, file := range files {
			if !written.isCreated[file.FileID] {
				requiredIDs[index] = append(requiredIDs[index], file.FileID)
			}
			sourceID := written.sourceIDs[file.ContentID]
			if sourceID == 0 {
				if written.hasDeletedSource[file.ContentID] {
					requiredIDs[index] = append(requiredIDs[index], 0)
				}
				continue
			}
			if !isRemoved[sourceID] {
				source, err := p.client.Stat(ctx, p.namespace, Query{FileID: sourceID, Seq: p.currentSeq})
				if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
					return err
				} else if source.ContentID == file.ContentID {
					continue
				}
			}
			if written.isWrittenByOthers[sourceID] {
				sourceID = 0
			}
			requiredIDs[index] = append(requiredIDs[index], sourceID)
		}
	}
	p.dropUnsafeChanges(requiredIDs)
	return nil
}

// listRemovedFiles returns the files and symlinks that change deletes or overwrites.
func (p *RestorePlan) listRemovedFiles(ctx context.Context, change RestoreChange, written deviceWrites) (files []api.FileState, _ error) {
	operation := change.operations[0]
	if change.Action == RestoreUndelete || operation.Op == api.OpMove {
		return nil, nil
	}
	if change.Kind != api.KindDirectory {
		return []api.FileState{{FileID: operation.FileID, ContentID: written.contentIDs[operation.FileID]}}, nil
	}
	for entry, err := range p.client.List(ctx, p.namespace, Tree, Query{FileID: operation.FileID, Seq: p.currentSeq, Limit: api.MaxListLimit}) {
		if err != nil {
			return nil, err
		}
		if entry.Kind != api.KindDirectory {
			files = append(files, api.FileState{FileID: entry.FileID, ContentID: written.contentIDs[entry.FileID]})
		}
	}
	return files, nil
}

// dropUnsafeChanges repeats until nothing changes, because a dropped reversion no longer restores its file.
func (p *RestorePlan) dropUnsafeChanges(requiredIDs [][]api.FileID) {
	for previousCount := -1; previousCount != len(p.Changes); {
		previousCount = len(p.Changes)
		isRestored := p.findRestoredIDs()
		keptCount := 0
		for index, change := range p.Changes {
			if slices.ContainsFunc(requiredIDs[index], func(fileID api.FileID) bool { return fileID == 0 || !isRestored[fileID] }) {
				p.OmittedPaths = append(p.OmittedPaths, change.Path)
			} else {
				p.Changes[keptCount], requiredIDs[keptCount] = change, requiredIDs[index]
				keptCount++
			}
		}
		p.Changes = p.Changes[:keptCount]
	}
}

func (p *RestorePlan) findRestoredIDs() map[api.FileID]bool {
	isRestored := map[api.FileID]bool{}
	for _, change := range p.Changes {
		operation := change.operations[0]
		if isRestored[change.sourceID], isRestored[operation.SourceFileID] = true, true; operation.Op == api.OpRestore {
			isRestored[operation.FileID] = true
		}
	}
	return isRestored
}
