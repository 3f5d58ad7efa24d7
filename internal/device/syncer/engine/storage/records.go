package storage

import (
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// dropInterval bounds the fsyncs that the records cause.
	dropInterval = 2 * time.Second
	// minExaminedAliasCount is the number of aliases below which the obsolete ones are not worth a pass over the tree.
	minExaminedAliasCount = 1024
)

// BeginScan precedes the moment at which a scan takes its requests. The caller calls finish once that scan has updated the local tree.
func (p *Policy) BeginScan() (finish func(isComplete bool) error) {
	if p.Stubs == nil {
		return func(bool) error { return nil }
	}
	counts := p.Stubs.CountRecords()
	return func(isComplete bool) error {
		if p.returnLostEntries(); isComplete {
			p.findOmittedStubs(counts.EndSeq)
		}
		examinesAliases := counts.AliasCount >= max(minExaminedAliasCount, 2*p.keptAliasCount)
		if !isComplete || p.Store.IsReadOnly || counts.ChangeCount == 0 && !examinesAliases || p.Now().Sub(p.dropTime).Abs() < dropInterval {
			return nil
		}
		p.dropTime = p.Now()
		if err := p.Store.SaveStateDurably(); err != nil || p.Trees.CountUnsaved() > 0 {
			return err
		}
		var isKnown func(uint64) bool
		if examinesAliases {
			isKnown = p.indexIdentities()
		}
		if err := p.Stubs.DropRecords(counts.EndSeq, isKnown); err != nil {
			p.Store.Logger.Warn("cannot compact the records of the drive", "error", err)
		} else if examinesAliases {
			p.keptAliasCount = p.Stubs.CountRecords().AliasCount
		}
		return nil
	}
}

func (p *Policy) indexIdentities() (isKnown func(uint64) bool) {
	identities := make(map[uint64]bool, p.Trees.Len())
	for node := range p.Trees.All() {
		identities[node.Fingerprint.Identity] = true
	}
	return func(identity uint64) bool { return identities[identity] }
}

// returnLostEntries has the entries that have vanished without a record downloaded again.
func (p *Policy) returnLostEntries() {
	for _, node := range tree.ListSortedNodes(p.unrecorded) {
		if node.Local == nil {
			p.Accesses.ForgetLocalDeletions([]*tree.Node{node})
			node.SetFlag(tree.Unrecorded, false)
			p.Trees.MarkChanged(node)
		}
	}
}

// TakeReplacedStubs returns the local files that have become tree.Unrecorded and were not yet returned with their fingerprint.
func (p *Policy) TakeReplacedStubs() (nodes []*tree.Node) {
	for _, node := range tree.ListSortedNodes(p.unrecorded) {
		if node.Local != nil && p.unrecorded[node] != node.Fingerprint {
			p.unrecorded[node], nodes = node.Fingerprint, append(nodes, node)
		}
	}
	return nodes
}

// DescribeSyncedContent returns the placeholder of the synced entry of node.
func (p *Policy) DescribeSyncedContent(node *tree.Node) localfs.Placeholder {
	return localfs.Placeholder{
		Namespace: p.Namespace, HistoryKey: retention.GetHistoryKey(p.State.HistoryID), FileID: node.FileID, Revision: node.Revision,
		ContentID: node.Synced.ID, Size: node.Synced.Size,
	}
}
