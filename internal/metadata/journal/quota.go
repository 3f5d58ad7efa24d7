package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A commit adds block references without reading them, so it does not know which blocks are new. Only a namespace that
// has had a quota pays for those reads. It has a journalpb.Accounting, with these invariants:
//
//  1. stored_bytes is the sum of the sizes of the block references with is_counted, and of the reservations.
//  2. A commit counts or reserves every block that it references. CountUsage counts those of earlier commits, and then clears count_position.
//  3. The blocks of an uncommitted page are not counted, so an abandoned upload does not fill the quota.
//
// journal/usage-and-quotas.md has the alternatives.

func (t *transaction) countUsage() *refusal {
	if !t.command.IsAdministrator {
		return newAdministratorRequired(t.command.User)
	}
	if t.head.Accounting == nil {
		t.head.Accounting = &journalpb.Accounting{CountPosition: &journalpb.BlockScanPosition{}}
	}
	if accounting := t.head.Accounting; accounting.CountPosition != nil {
		scan := t.scanBlocks(accounting.CountPosition, maxCountedScanCost)
		t.countBlocks(scan.CurrentBlocks)
		t.countBlocks(scan.OtherBlocks)
		accounting.CountPosition, t.result.HasMore = scan.NextPosition, scan.NextPosition != nil
		t.storeHead()
	} else if t.shard.FormatVersion >= 5 {
		t.result.HasMore = t.countReservedPage()
	}
	return nil
}

func (t *transaction) setQuota(quotaBytes int64) *refusal {
	switch accounting := t.head.Accounting; {
	case !t.command.IsAdministrator:
		return newAdministratorRequired(t.command.User)
	case accounting != nil && accounting.CountPosition == nil:
		accounting.QuotaBytes = quotaBytes
	case quotaBytes != 0:
		return newRefusal(api.CodeInvalidState, "the usage of namespace %s is not counted yet", api.NamespaceID(t.namespace))
	}
	return nil
}

// checkQuota refuses addedBytes of new blocks if they would take the usage beyond the quota.
func (t *transaction) checkQuota(addedBytes int64) *refusal {
	accounting := t.head.GetAccounting()
	if accounting.GetQuotaBytes() == 0 || addedBytes <= max(0, accounting.QuotaBytes-accounting.StoredBytes) {
		return nil
	}
	return newRefusal(api.CodeQuotaExceeded,
		"the change does not fit in the quota of namespace %s, which is %d bytes; an administrator can raise it, or purge earlier versions",
		api.NamespaceID(t.namespace), accounting.QuotaBytes)
}

// needsCounting is false once the commit is certain to be refused, which bounds the cost of a refusal.
func (t *transaction) needsCounting() bool {
	return t.head.GetAccounting() != nil && t.quotaRefusal == nil && (t.command.GetCommit() == nil || t.countLookups() <= maxCommitLookups)
}

// countBlocks adds referenced blocks to the usage, or sets t.quotaRefusal. The caller stores the head.
func (t *transaction) countBlocks(packed []byte) {
	for ref := range unpackRefs(packed) {
		if !t.needsCounting() {
			return
		}
		key := newBlockReferenceKey(ref.Hash, t.namespace)
		if reference := getRecord[journalpb.BlockReference](t.state, key); reference != nil && !reference.IsCounted {
			if reference.IsCounted = true; t.command.GetCountUsage() == nil {
				t.quotaRefusal = t.checkQuota(int64(reference.Size))
			}
			t.head.Accounting.StoredBytes += int64(reference.Size)
			t.buffer.setRecord(key, reference)
		}
	}
}

// subtractStoredBytes follows the deletion of a counted reference or a reservation. ExpirePages visits several namespaces, and has no t.head.
func (t *transaction) subtractStoredBytes(size int64) {
	head := t.head
	if head == nil {
		head = getRecord[journalpb.Head](t.state, newKey(prefixHead, t.namespace))
	}
	if head.GetAccounting() != nil { // It is nil only after a storage error.
		head.Accounting.StoredBytes -= size
		t.buffer.setRecord(newKey(prefixHead, t.namespace), head)
	}
}

// findUncommittedBlocks is findMissingBlocks that also returns the blocks which a quota does not count.
func (v *view) findUncommittedBlocks(packed []byte) (uncommitted []byte) {
	for ref := range unpackRefs(packed) {
		reference := getRecord[journalpb.BlockReference](v.state, newBlockReferenceKey(ref.Hash, v.namespace))
		if reference == nil || v.head.Accounting.GetQuotaBytes() > 0 && !reference.IsCounted {
			uncommitted = append(uncommitted, ref.Hash[:]...)
		}
	}
	return uncommitted
}
