package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// References form one of two chains:
//
//	Node -> block                            for at most maxInlineBlocks blocks
//	Node -> PagedContent -> page -> block    for longer files
//
// Each record counts its referrers and holds one reference to each of its
// children, so a revision costs only the pages in which it differs from others.
const (
	maxInlineBlocks = 32
	// maxSourceRefs bounds the blocks and pages that describe the sources of one commit.
	maxSourceRefs = 1 << 20
)

func isPaged(file *node) bool {
	return len(file.ContentId) > 0 && file.Size > 0 && len(file.Blocks) == 0
}

func (v *view) getPagedContent(contentID []byte) *journalpb.PagedContent {
	return getRecord[journalpb.PagedContent](v.state, newHashKey(prefixPagedContent, v.namespace, contentID))
}

// getContent returns the whole block list of file if it fits in one page, and otherwise its pages.
func (v *view) getContent(file *node) *journalpb.Content {
	content := &journalpb.Content{ContentId: file.ContentId, Blocks: file.Blocks}
	if !isPaged(file) {
		return content
	}
	if paged := v.getPagedContent(file.ContentId); paged.GetBlockCount() > block.PageLength {
		content.Paged = paged
	} else {
		content.Blocks = v.getPageBlocks(paged.GetPageHashes())
	}
	return content
}

func sumBlockSizes(packed []byte) (size int64) {
	for ref := range unpackRefs(packed) {
		size += int64(ref.Size)
	}
	return size
}

func computeHash(data []byte) []byte {
	hash := block.Sum(data)
	return hash[:]
}

// storeBlockList sets the content of file to at most one page of blocks. The
// caller passes file to replaceContent, which references the stored records.
func (t *transaction) storeBlockList(file *node, packed []byte) {
	var pageHashes []byte
	if len(packed) > 0 {
		pageHashes = computeHash(packed)
	}
	file.Size, file.ContentId = sumBlockSizes(packed), computeHash(pageHashes)
	blockCount := len(packed) / block.PackedRefSize
	if blockCount <= maxInlineBlocks {
		file.Blocks = packed
		return
	}
	t.storePage(pageHashes, packed)
	t.storePagedContent(file.ContentId, &journalpb.PagedContent{BlockCount: uint64(blockCount), PageHashes: pageHashes, PageSizes: []int64{file.Size}})
}

// storePageList is storeBlockList for staged pages. If any is absent, it leaves
// file empty and extends t.missingPages, which refuses the commit later.
func (t *transaction) storePageList(file *node, pageHashes []byte) *refusal {
	content := &journalpb.PagedContent{PageHashes: pageHashes}
	var size int64
	for pageHash := range slices.Chunk(pageHashes, block.HashSize) {
		if content.BlockCount%block.PageLength != 0 {
			return newRefusal(api.CodeInvalidRequest, "every page except the last must have %d blocks", block.PageLength)
		}
		header := t.getPageHeader(pageHash)
		if header == nil {
			t.missingPages = append(t.missingPages, pageHash...)
			continue
		}
		content.BlockCount += uint64(header.BlockCount)
		content.PageSizes = append(content.PageSizes, header.Size)
		size += header.Size
	}
	switch {
	case len(t.missingPages) > 0:
	case content.BlockCount <= maxInlineBlocks:
		t.storeBlockList(file, t.getPageBlocks(pageHashes))
	default:
		file.Size, file.ContentId = size, computeHash(pageHashes)
		t.storePagedContent(file.ContentId, content)
	}
	return nil
}

func (t *transaction) storePagedContent(contentID []byte, content *journalpb.PagedContent) {
	if t.getPagedContent(contentID) == nil {
		t.buffer.setRecord(newHashKey(prefixPagedContent, t.namespace, contentID), content)
		t.adjustPageReferences(content.PageHashes, 1)
	}
}

// adjustContentReferences adds delta, which is 1 or -1, to the counts that file contributes to.
func (t *transaction) adjustContentReferences(file *node, delta int) {
	if !isPaged(file) {
		if t.adjustBlockReferences(file.Blocks, delta); delta > 0 {
			t.countBlocks(file.Blocks)
		}
		return
	}
	var content *journalpb.PagedContent
	if damage := catchDamage(func() { content = t.getPagedContent(file.ContentId) }); damage != nil && delta > 0 {
		panic(damage)
	}
	if content == nil {
		return // A storage error, after which the batch is discarded, or damage that must not stop a purge.
	}
	key := newHashKey(prefixPagedContent, t.namespace, file.ContentId)
	if content.ReferenceCount += uint64(delta); content.ReferenceCount > 0 {
		t.buffer.setRecord(key, content)
		return
	}
	t.buffer.deleteKey(key)
	t.adjustPageReferences(content.PageHashes, -1)
}

// replaceContent gives target the content and attributes of source, and releases the references that target held.
func (t *transaction) replaceContent(target, source *node) {
	t.adjustContentReferences(source, 1)
	if target.HoldsReferences {
		t.adjustContentReferences(target, -1)
	}
	target.Size, target.ContentId, target.Blocks, target.Attributes = source.Size, source.ContentId, source.Blocks, source.Attributes
	target.HoldsReferences = len(source.ContentId) > 0
}

// addSource records that the commit needs pins for the blocks of source.
func (t *transaction) addSource(source *node) *refusal {
	if reason := checkContentNotPurged(source); reason != nil || source.Size == 0 {
		return reason
	}
	content := t.getContent(source)
	t.sources = append(t.sources, content)
	t.sourceRefCount += len(content.Blocks)/block.PackedRefSize + len(content.Paged.GetPageSizes())
	if t.sourceRefCount > maxSourceRefs {
		return newRefusal(api.CodeTooLarge, "the commit copies or restores more than %d blocks and pages; split the commit", maxSourceRefs)
	}
	return nil
}
