package journal

import (
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// maxRemovedPagesPerCommand bounds the time for which releasing blocks delays other commands.
const maxRemovedPagesPerCommand = 8

// From format version 4 on, those are full pages, and a shorter one counts as its blocks but at least as minPageCost.
// An upload stages many short pages, and each command scans the unexpired ones again.
const minPageCost = 16

func (v *view) getPageHeader(pageHash []byte) *journalpb.PageHeader {
	return getRecord[journalpb.PageHeader](v.state, newHashKey(prefixPageHeader, v.namespace, pageHash))
}

// getPageBlocks returns the packed block list of a page, or nil if it is absent.
func (v *view) getPageBlocks(pageHash []byte) []byte {
	packed, _ := v.state.Get(newHashKey(prefixPageBlocks, v.namespace, pageHash))
	return packed
}

func (t *transaction) stagePage(page *journalpb.StagePage) *refusal {
	if reason := t.checkPins(page.Pins, t.findMissingBlocks(page.Pins.GetClaimedBlocks())); reason != nil {
		return reason
	}
	pageHash := computeHash(page.Blocks)
	if header := t.storePage(pageHash, page.Blocks); header.ReferenceCount == 0 {
		t.markPageStaged(pageHash, t.leaderTime)
		isAnnounced, isMeasured := page.IsAnnounced && t.shard.FormatVersion >= 4, t.head.GetAccounting() != nil && t.shard.FormatVersion >= 5
		if isMeasured {
			header.UncountedSize = new(t.measureUncountedSize(page.Blocks))
		}
		if isAnnounced || isMeasured {
			header.IsAnnounced = header.IsAnnounced || isAnnounced
			t.buffer.setRecord(newHashKey(prefixPageHeader, t.namespace, pageHash), header)
		}
	}
	return nil
}

func (t *transaction) markPageStaged(pageHash []byte, timeUnixNano int64) {
	t.buffer.setValue(newHashKey(prefixStagedPage, t.namespace, pageHash), appendInteger(nil, uint64(timeUnixNano)))
}

// storePage creates the page if it is absent, and returns its header.
func (t *transaction) storePage(pageHash, packed []byte) *journalpb.PageHeader {
	header := t.getPageHeader(pageHash)
	if header == nil {
		header = &journalpb.PageHeader{BlockCount: uint32(len(packed) / block.PackedRefSize), Size: sumBlockSizes(packed)}
		t.buffer.setRecord(newHashKey(prefixPageHeader, t.namespace, pageHash), header)
		t.buffer.setValue(newHashKey(prefixPageBlocks, t.namespace, pageHash), packed)
		t.adjustBlockReferences(packed, 1)
	}
	return header
}

// adjustPageReferences adds delta, which is 1 or -1, to the count of each page.
func (t *transaction) adjustPageReferences(pageHashes []byte, delta int) {
	for pageHash := range slices.Chunk(pageHashes, block.HashSize) {
		header := t.getPageHeader(pageHash)
		if header == nil {
			return // A storage error, after which the batch is discarded.
		}
		if header.ReferenceCount == 0 {
			if t.buffer.deleteKey(newHashKey(prefixStagedPage, t.namespace, pageHash)); t.needsCounting() {
				t.countPage(pageHash, header)
			}
		}
		header.ReferenceCount += uint64(delta)
		t.buffer.setRecord(newHashKey(prefixPageHeader, t.namespace, pageHash), header)
		if header.ReferenceCount == 0 {
			// A later operation of this commit may still name the page. The next expiry removes it.
			t.markPageStaged(pageHash, 0)
			if header.UncountedSize != nil {
				t.releaseReservation(pageHash)
			}
		}
	}
}

// removePage removes a page without references and releases its blocks. wasCommitted is set if a revision has used it.
func (t *transaction) removePage(pageHash []byte, wasCommitted bool) {
	t.releaseBlocks(t.getPageBlocks(pageHash), wasCommitted)
	for _, prefix := range [...]byte{prefixPageHeader, prefixPageBlocks, prefixStagedPage} {
		t.buffer.deleteKey(newHashKey(prefix, t.namespace, pageHash))
	}
}

// expirePages removes staged pages of all namespaces, and reports whether more are due.
func (t *transaction) expirePages(cutoffUnixNano int64) (hasMore bool) {
	prefix := newKey(prefixStagedPage)
	removedCost := 0
	for key, value := range scanPrefix(t.state, prefix) {
		_, stagingTime := cutLastInteger(value)
		if int64(stagingTime) > cutoffUnixNano {
			continue
		}
		t.namespace = binary.BigEndian.Uint64(key[len(prefix):])
		pageHash, cost := key[len(prefix)+integerSize:], block.PageLength
		if t.shard.FormatVersion >= 4 {
			cost = max(minPageCost, int(t.getPageHeader(pageHash).GetBlockCount()))
		}
		if removedCost += cost; removedCost > maxRemovedPagesPerCommand*block.PageLength {
			return true
		}
		t.removePage(pageHash, stagingTime == 0)
	}
	return false
}
