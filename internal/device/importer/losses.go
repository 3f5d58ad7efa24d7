package importer

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

// lossUploadBytes of blocks share one request.
const lossUploadBytes = 1 << 20

// findLosses reports whether a cluster that cannot verify blocks has recorded a lost one in a current file in the destination.
// It records losses one by one, so any other block there may be lost too.
func (r *run) findLosses(ctx context.Context) (hasLosses bool, err error) {
	if r.canVerifyBlocks() {
		return false, nil
	}
	prefix := strings.TrimPrefix(api.FoldName(r.RemotePath)+"/", "/")
	for next := new(api.FilePosition); next != nil && !hasLosses; {
		page, err := r.Client.ListLostRanges(ctx, r.Namespace, *next)
		if err != nil {
			return false, err
		}
		next, hasLosses = page.Next, slices.ContainsFunc(page.Ranges, func(lost api.LostRange) bool { return strings.HasPrefix(api.FoldName(lost.Path), prefix) })
	}
	return hasLosses, nil
}

func (r *run) canVerifyBlocks() bool {
	return r.identity.ClusterVersion >= api.VerificationClusterVersion
}

// findLostBlocks returns those of refs that the namespace references, and whose stored copies the import must not rely on.
func (r *run) findLostBlocks(ctx context.Context, refs block.List) (isLost map[block.Hash]bool, err error) {
	var lost []block.Hash
	switch {
	case r.IsDryRun:
	case r.canVerifyBlocks():
		lost, err = r.Client.FindLostBlocks(ctx, r.Namespace, refs)
	case r.hasLosses:
		for _, ref := range refs {
			lost = append(lost, ref.Hash)
		}
	}
	isLost = make(map[block.Hash]bool, len(lost))
	for _, hash := range lost {
		isLost[hash] = true
	}
	return isLost, err
}

// listKeptMembers returns the members of a planned document that the server has already.
func (d *document) listKeptMembers() []*member {
	return slices.DeleteFunc(slices.Clone(d.members), func(next *member) bool { return d.action != keep && !next.isUnchanged })
}

// findLostKeptBlocks is findLostBlocks for the kept members of documents, so that small files share a request.
func (r *run) findLostKeptBlocks(ctx context.Context, documents []*document) (isLost map[block.Hash]bool, err error) {
	var refs block.List
	for _, next := range documents {
		for _, current := range next.listKeptMembers() {
			refs = append(refs, current.storedList...)
		}
	}
	return r.findLostBlocks(ctx, refs)
}

// restoreKeptMembers uploads the lost blocks of the kept members of current.
func (r *run) restoreKeptMembers(ctx context.Context, current *document, isLost map[block.Hash]bool) error {
	for _, next := range current.listKeptMembers() {
		if !slices.ContainsFunc(next.storedList, func(ref block.Ref) bool { return isLost[ref.Hash] }) {
			continue
		}
		if err := r.readMember(ctx, next, func(source io.ReaderAt) error { return r.uploadLostBlocks(ctx, next.storedList, source, isLost) }); err != nil {
			return err
		}
	}
	return nil
}

// uploadLostBlocks sends the lost blocks of source, whose block list is list, although the namespace references them.
func (r *run) uploadLostBlocks(ctx context.Context, list block.List, source io.ReaderAt, isLost map[block.Hash]bool) error {
	var batch []block.Block
	var batchSize, offset int64
	for index, ref := range list {
		if isLost[ref.Hash] {
			data := make([]byte, ref.Size)
			if err := readat.ReadFull(source, data, offset); err != nil {
				return entryError{err}
			}
			if block.Sum(data) != ref.Hash {
				return errSourceChanged
			}
			batch, batchSize = append(batch, block.Block{Ref: ref, Data: data}), batchSize+int64(ref.Size)
		}
		offset += int64(ref.Size)
		if batchSize >= lossUploadBytes || len(batch) == api.MaxBlocksPerRequest || index == len(list)-1 && len(batch) > 0 {
			if _, err := r.Client.UploadBlocks(ctx, r.Namespace, batch); err != nil {
				return err
			}
			batch, batchSize = nil, 0
		}
	}
	return nil
}
