package journal

import (
	"bytes"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// No index leads from a namespace to its blocks, so they are found by a scan of the last revisions, then of the earlier
// ones, and then of the pages. A revision only moves from the first range to the second, so a scan in several parts misses none.

const (
	// These bound the records and block references of one part, except for its last page. The second is part of the format.
	maxReportedScanCost = 1 << 15
	maxCountedScanCost  = 1 << 11
)

// blockScanner fills one journalpb.BlockScan.
type blockScanner struct {
	*view
	scan          *journalpb.BlockScan
	remainingCost int
}

// scanBlocks returns the part of the committed blocks that starts at position, which may be nil.
func (v *view) scanBlocks(position *journalpb.BlockScanPosition, maxCost int) *journalpb.BlockScan {
	scanner := blockScanner{view: v, scan: &journalpb.BlockScan{}, remainingCost: maxCost}
	for _, recordType := range [...]byte{prefixNode, prefixOldNode, prefixPageHeader} {
		lower := newKey(recordType, v.namespace)
		upper := kv.PrefixEnd(lower)
		if bytes.Compare(position.GetKey(), upper) >= 0 {
			continue
		}
		if bytes.Compare(position.GetKey(), lower) > 0 {
			lower = position.Key
		}
		for key, value := range v.state.Scan(lower, upper) {
			var firstPageIndex uint32
			if bytes.Equal(key, position.GetKey()) {
				firstPageIndex = position.PageIndex
			}
			if scanner.visitRecord(key, value, firstPageIndex); scanner.scan.NextPosition != nil {
				return scanner.scan
			}
		}
	}
	return scanner.scan
}

// stopIfExhausted reports whether the part ends before the given position.
func (s *blockScanner) stopIfExhausted(key []byte, pageIndex uint32) bool {
	if s.remainingCost--; s.remainingCost < 0 {
		s.scan.NextPosition = &journalpb.BlockScanPosition{Key: bytes.Clone(key), PageIndex: pageIndex}
	}
	return s.remainingCost < 0
}

func (s *blockScanner) addBlocks(destination *[]byte, packed []byte) {
	*destination = append(*destination, packed...)
	s.remainingCost -= len(packed) / block.PackedRefSize
}

func (s *blockScanner) visitRecord(key, value []byte, firstPageIndex uint32) {
	if s.stopIfExhausted(key, firstPageIndex) {
		return
	}
	if key[0] == prefixPageHeader {
		if decodeRecord[journalpb.PageHeader](value).ReferenceCount > 0 {
			s.addBlocks(&s.scan.OtherBlocks, s.getPageBlocks(key[len(key)-block.HashSize:]))
		}
		return
	}
	revision := decodeRecord[node](value)
	if key[0] == prefixNode && revision.Kind == kindFile && !revision.IsDeleted {
		lookupCount := s.state.lookupCount
		parent := s.findAncestor(revision.ParentId)
		if s.remainingCost -= s.state.lookupCount - lookupCount; parent != nil && parent.Incarnation == revision.ParentIncarnation {
			s.visitCurrentFile(key, revision, firstPageIndex)
			return
		}
	}
	if revision.HoldsReferences {
		s.addBlocks(&s.scan.OtherBlocks, revision.Blocks)
	}
}

func (s *blockScanner) visitCurrentFile(key []byte, file *node, firstPageIndex uint32) {
	if firstPageIndex == 0 {
		s.scan.FileCount++
	}
	if s.addBlocks(&s.scan.CurrentBlocks, file.Blocks); !isPaged(file) {
		return
	}
	pageHashes := s.getPagedContent(file.ContentId).GetPageHashes()
	for index := firstPageIndex; int(index) < len(pageHashes)/block.HashSize; index++ {
		if index > firstPageIndex && s.stopIfExhausted(key, index) {
			return
		}
		s.addBlocks(&s.scan.CurrentBlocks, s.getPageBlocks(pageHashes[index*block.HashSize:][:block.HashSize]))
	}
}
