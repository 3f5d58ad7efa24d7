package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// maxClassificationFetchSize bounds the downloads for one save.
	maxClassificationFetchSize = 128 << 20
	// maxCachedBlockSize bounds the fetched blocks of one save that stay in memory.
	maxCachedBlockSize = 16 << 20
)

var errVersionGone = errors.New("the server no longer has the version")

// Classification is the comparison of a save with the revision that it replaces.
type Classification struct {
	Revision statedb.Revision
	// The save must contain the change from each of Predecessors.
	Predecessors []statedb.Predecessor
	// Handover is an earlier revision by another device, or nil. The save must have as much of its change as Revision has.
	Handover *statedb.Handover
	// AcceptsAppend means that an append to Revision has passed before.
	AcceptsAppend bool
	// IsRenamed means that the save has another path than Revision, and may be an unrelated file.
	IsRenamed bool
	// IsSearch means that there is no Revision yet, and that the only result is Originals.
	IsSearch bool
	// Device is this device.
	Device string

	// Verdict is the highest of the comparisons. If Err is set, it is at least descent.Overlaps.
	Verdict descent.Verdict
	Err     error
	// IsAppend means that the save starts with the bytes of Revision, and IsRewrite that it does not. After an error neither may be set.
	IsAppend, IsRewrite bool
	// IsPastRevision is set with descent.Reverts if the history has the content of the save.
	IsPastRevision bool
	// IsRelated means that a comparison has found descent.Comparison.IsRelated.
	IsRelated bool
	// NextHandover is the newest revision by another device of whose change the save has a part, or nil.
	NextHandover *statedb.Handover
	// Originals are the deleted files that are most similar to the save.
	Originals []statedb.Match[api.FileID]
}

// HasComparison reports whether the save can lack a change by another device.
func (c *Classification) HasComparison() bool { return len(c.Predecessors) > 0 || c.Handover != nil }

// ClassifyFiles completes the Classification of each hashed file. File.Err is set only if another attempt may succeed.
func (m *Manager) ClassifyFiles(ctx context.Context, files []*File) {
	for _, file := range files {
		list, isFound := m.Database.FindBlockList(file.NodeID, tree.Local, file.Content.ID)
		if !isFound {
			file.Err = ErrNeedsHash
			continue
		}
		file.Err = m.readUnchanged(file, func(source localfs.File, _ localfs.Info) error {
			run := m.newClassificationRun(file.Classification, descent.Version{Blocks: list, Source: source})
			if run.IsSearch {
				return run.findOriginals()
			}
			err := run.compareSave(ctx)
			if isPermanentFailure(err) {
				run.Verdict, run.Err, err = max(run.Verdict, descent.Overlaps), err, nil
			}
			return err
		})
	}
}

func isPermanentFailure(err error) bool {
	return isGone(err) || api.GetCode(err) == api.CodeBlockLost || errors.Is(err, errVersionGone) || errors.Is(err, descent.ErrTooLarge)
}

// classificationRun holds what the comparisons of one save share.
type classificationRun struct {
	*Classification
	transfers *Manager
	save      descent.Version

	histories map[api.FileID][]api.FileInfo
	versions  map[block.Hash]descent.Version
	// savedOffsets locates the blocks that need no download.
	savedOffsets            map[block.Ref]int64
	cache                   map[block.Ref][]byte
	cachedSize, fetchedSize int64
}

func (m *Manager) newClassificationRun(classification *Classification, save descent.Version) *classificationRun {
	return &classificationRun{
		Classification: classification, transfers: m, save: save,
		histories: map[api.FileID][]api.FileInfo{}, versions: map[block.Hash]descent.Version{}, cache: map[block.Ref][]byte{},
	}
}

func (r *classificationRun) compareSave(ctx context.Context) error {
	revision, err := r.openVersion(ctx, r.Revision.FileID, r.Revision.ContentID)
	if err != nil {
		return err
	}
	if r.IsAppend, err = descent.HasPrefix(r.save, revision); err != nil || r.IsAppend && r.AcceptsAppend {
		r.NextHandover = r.Handover
		return err
	}
	r.IsRewrite = !r.IsAppend
	required, err := r.resolvePredecessors(ctx, revision)
	if err != nil {
		return err
	}
	var traced []statedb.Predecessor
	for _, predecessor := range required {
		result, compareErr := r.compareWith(ctx, predecessor, revision)
		r.Verdict, err = max(r.Verdict, result.Verdict), errors.Join(err, compareErr)
		r.IsRelated = r.IsRelated || result.IsRelated
		if result.HasTrace && predecessor.FileID != 0 {
			traced = append(traced, predecessor)
		}
		if r.Verdict == descent.Reverts || r.IsRenamed && !r.IsRelated {
			break
		}
	}
	if err == nil && r.Verdict == descent.Contains && r.Handover != nil {
		err = r.compareWithHandover(ctx, revision)
	}
	if err == nil && len(traced) > 0 {
		r.NextHandover = r.createHandover(ctx, revision, traced)
	}
	if r.Verdict == descent.Reverts {
		contentID := r.save.Blocks.ContentID()
		r.IsPastRevision = slices.ContainsFunc(r.histories[r.Revision.FileID], func(past api.FileInfo) bool { return past.ContentID == contentID })
	}
	return err
}

func (r *classificationRun) compareWith(ctx context.Context, predecessor statedb.Predecessor, revision descent.Version) (_ descent.Comparison, err error) {
	var previous descent.Version
	if predecessor.FileID != 0 {
		if previous, err = r.openVersion(ctx, predecessor.FileID, predecessor.ContentID); err != nil {
			return descent.Comparison{Verdict: descent.Overlaps}, err
		}
	}
	return descent.CompareVersions(previous, revision, r.save)
}

// resolvePredecessors replaces each predecessor without a content ID by the version
// that precedes the revision, and by this device's last one. If this device saved the revision, other than by an append,
// there are none, and the history supplies the Handover.
func (r *classificationRun) resolvePredecessors(ctx context.Context, revision descent.Version) (resolved []statedb.Predecessor, _ error) {
	for _, predecessor := range r.Predecessors {
		if predecessor.FileID == 0 || !predecessor.ContentID.IsZero() {
			resolved = append(resolved, predecessor)
			continue
		}
		history, err := r.listRevisions(ctx, r.Revision.FileID)
		if err != nil {
			return nil, err
		}
		// Of consecutive revisions with one content, the oldest has introduced it.
		history = slices.DeleteFunc(slices.Clone(history), func(past api.FileInfo) bool { return past.Revision > r.Revision.Seq })
		slices.Reverse(history)
		history = slices.CompactFunc(history, func(left, right api.FileInfo) bool { return left.ContentID == right.ContentID })
		isOwn := func(past api.FileInfo) bool { return past.Device == r.Device }
		lastIndex := len(history) - 1
		for lastIndex >= 0 && isOwn(history[lastIndex]) {
			lastIndex--
		}
		if lastIndex <= 0 {
			continue
		}
		foreign, err := r.openVersion(ctx, r.Revision.FileID, history[lastIndex].ContentID)
		if err != nil {
			return nil, err
		}
		if isPending, err := descent.HasPrefix(revision, foreign); err != nil {
			return nil, err
		} else if !isPending {
			past, previous := history[lastIndex], history[lastIndex-1]
			r.Handover = cmp.Or(r.Handover, &statedb.Handover{
				Revision: statedb.Revision{FileID: past.FileID, Seq: past.Revision, ContentID: past.ContentID},
				Versions: []statedb.Predecessor{{FileID: previous.FileID, ContentID: previous.ContentID}},
			})
			continue
		}
		for index, past := range slices.Backward(history[:lastIndex]) {
			if index == lastIndex-1 || isOwn(past) {
				resolved = append(resolved, statedb.Predecessor{FileID: past.FileID, ContentID: past.ContentID})
			}
			if isOwn(past) {
				break
			}
		}
	}
	return resolved, nil
}

// listRevisions returns the newest api.DefaultListLimit revisions of a file, newest first.
func (r *classificationRun) listRevisions(ctx context.Context, fileID api.FileID) ([]api.FileInfo, error) {
	if _, isListed := r.histories[fileID]; !isListed {
		listing, err := r.transfers.Server.ListPage(ctx, r.transfers.Namespace, client.History, client.Query{FileID: fileID})
		if err != nil {
			return nil, err
		}
		r.histories[fileID] = slices.DeleteFunc(listing.Files, func(past api.FileInfo) bool { return past.Op == api.ChangeDelete })
	}
	return r.histories[fileID], nil
}

func (r *classificationRun) openVersion(ctx context.Context, fileID api.FileID, contentID block.Hash) (descent.Version, error) {
	if version, isOpen := r.versions[contentID]; isOpen {
		return version, nil
	}
	history, err := r.listRevisions(ctx, fileID)
	if err != nil {
		return descent.Version{}, err
	}
	index := slices.IndexFunc(history, func(past api.FileInfo) bool { return past.ContentID == contentID })
	if index < 0 {
		return descent.Version{}, fmt.Errorf("content %s of file %d: %w", contentID, fileID, errVersionGone)
	}
	list, err := r.transfers.Server.GetBlockList(ctx, r.transfers.Namespace, history[index])
	if err != nil {
		return descent.Version{}, err
	}
	reader := &versionReader{blocks: list, offsets: listOffsets(list), readBlock: func(ref block.Ref) ([]byte, error) { return r.readBlock(ctx, ref) }}
	r.versions[contentID] = descent.Version{Blocks: list, Source: reader}
	return r.versions[contentID], nil
}

// readBlock takes a block from the save if that has it.
func (r *classificationRun) readBlock(ctx context.Context, ref block.Ref) (data []byte, err error) {
	if cached, isCached := r.cache[ref]; isCached {
		return cached, nil
	}
	if r.savedOffsets == nil {
		r.savedOffsets = map[block.Ref]int64{}
		for index, offset := range listOffsets(r.save.Blocks) {
			r.savedOffsets[r.save.Blocks[index]] = offset
		}
	}
	if offset, isSaved := r.savedOffsets[ref]; isSaved {
		data = make([]byte, ref.Size)
		_, err = io.ReadFull(io.NewSectionReader(r.save.Source, offset, int64(ref.Size)), data)
	} else if r.fetchedSize += int64(ref.Size); r.fetchedSize > maxClassificationFetchSize {
		err = descent.ErrTooLarge
	} else {
		data, err = io.ReadAll(&remoteReader{ctx: ctx, transfers: r.transfers, refs: block.List{ref}})
	}
	if err != nil {
		return nil, err
	}
	if r.cachedSize += int64(ref.Size); r.cachedSize > maxCachedBlockSize {
		clear(r.cache)
		r.cachedSize = int64(ref.Size)
	}
	r.cache[ref] = data
	return data, nil
}

func listOffsets(list block.List) []int64 {
	offsets := make([]int64, len(list))
	for index := 1; index < len(list); index++ {
		offsets[index] = offsets[index-1] + int64(list[index-1].Size)
	}
	return offsets
}

// versionReader is the io.ReaderAt of a block list.
type versionReader struct {
	blocks    block.List
	offsets   []int64
	readBlock func(block.Ref) ([]byte, error)
}

func (v *versionReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	index := sort.Search(len(v.blocks), func(index int) bool { return v.offsets[index]+int64(v.blocks[index].Size) > offset })
	for ; count < len(buffer); index++ {
		if index == len(v.blocks) {
			return count, io.EOF
		}
		data, err := v.readBlock(v.blocks[index])
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], data[offset+int64(count)-v.offsets[index]:])
	}
	return count, nil
}
