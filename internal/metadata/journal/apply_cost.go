package journal

import "github.com/tessera-drive/tessera/api"

// The cost of a command depends on the state, so EstimateCost cannot bound it. Apply measures it in lookups.
// The count depends only on the state and the command, so all replicas agree. It decides
// refusals, so a release that changes it needs a new FormatVersion.
const (
	// maxCommitLookups bounds one commit.
	maxCommitLookups = 1 << 19
	// A batch executes no further command of a namespace, or of any namespace, once it has reached these costs.
	maxNamespaceApplyCost = 1 << 17
	maxBatchApplyCost     = 1 << 20
	// minTrackedApplyCost keeps ordinary commands out of batchBudget.costByNamespace.
	minTrackedApplyCost = 256

	// bytesPerLookup applies to each stored value that is read, in commands from format version 5 on.
	bytesPerLookup = 2 << 10

	lookupsPerScan       = 4
	lookupsPerLockCheck  = 8
	changeBytesPerLookup = 16
	countBytesPerLookup  = 32
	// directoryScanCost stands for the tombstones that a scan of a directory may step over.
	directoryScanCost = 1 << 14
)

// CodeDeferred is the result of a command that was not executed, because earlier commands had used the
// budget of its batch. The leader proposes it again, so the code never reaches a gateway.
const CodeDeferred api.Code = "deferred"

// batchBudget bounds the time and the output of one batch. It always allows the first command.
type batchBudget struct {
	totalCost       int
	costByNamespace map[uint64]int
}

func (b *batchBudget) isExhausted(namespace uint64) bool {
	return b.totalCost >= maxBatchApplyCost || b.costByNamespace[namespace] >= maxNamespaceApplyCost
}

func (b *batchBudget) addCost(namespace uint64, cost int) {
	if b.totalCost += cost; cost < minTrackedApplyCost {
		return
	}
	if b.costByNamespace == nil {
		b.costByNamespace = map[uint64]int{}
	}
	b.costByNamespace[namespace] += cost
}

// countLookups excludes lockIndexCost, which a smaller commit would not reduce.
func (t *transaction) countLookups() int {
	lookupCount, sizeCost := t.buffer.lookupCount, t.buffer.sizeCost
	if t.committedState != nil {
		lookupCount, sizeCost = lookupCount+t.committedState.lookupCount, sizeCost+t.committedState.sizeCost
	}
	if t.shard.FormatVersion < 5 {
		return lookupCount
	}
	return lookupCount + sizeCost
}

func (t *transaction) getApplyCost() int {
	return t.countLookups() + t.lockIndexCost + t.examinedLockCount*lookupsPerLockCheck + len(t.changedDirectories) + t.changeBytes/changeBytesPerLookup +
		len(t.isDirectoryScanned)*directoryScanCost
}
