package webdav

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Each write beneath a package needs all of it to be seen, and a listing for each would make an upload quadratic.
// The result of one listing is therefore cached, and carried forward through the journal entries that follow it.

const (
	maxCachedPackages = 4096
	// maxCarriedEntries bounds the journal entries that are read in place of a listing.
	maxCarriedEntries = 1000
)

type packageKey struct {
	historyID, device string
	namespace         api.NamespaceID
	rootID            api.FileID
}

// packageVerdict is a fact about seq, so it is never outdated.
type packageVerdict struct {
	seq    api.Seq
	isSeen bool
}

var packageVerdicts, _ = lru.New[packageKey, packageVerdict](maxCachedPackages) // It fails only for a length below 1.

// isLargePackageSeen reports whether the device has seen every file beneath root, of which the shard has examined a sample.
func (r *Request) isLargePackageSeen(ctx context.Context, root shard.PathDescription) (isSeen bool, err error) {
	scope := r.Caller.Scope
	key := packageKey{scope.HistoryID, scope.Device, scope.Namespace, root.File.FileID}
	verdict, isValid := packageVerdicts.Get(key)
	if isValid && verdict.seq < root.Seq {
		if isValid, err = r.isVerdictUnchanged(ctx, verdict, root); err != nil {
			return false, err
		}
	}
	if !isValid {
		root.IsSeen = false
		unseen, err := r.findUnseenFile(ctx, &resource{root, root.File.Path}, nil)
		if err != nil {
			return false, err
		}
		verdict = packageVerdict{isSeen: unseen == nil}
	}
	verdict.seq = max(verdict.seq, root.Seq)
	packageVerdicts.Add(key, verdict)
	return verdict.isSeen, nil
}

// isVerdictUnchanged reports whether no journal entry between verdict and root can have changed the verdict.
func (r *Request) isVerdictUnchanged(ctx context.Context, verdict packageVerdict, root shard.PathDescription) (bool, error) {
	if root.Seq-verdict.seq > maxCarriedEntries {
		return false, nil
	}
	entryCount := int(root.Seq - verdict.seq)
	page, err := r.Shards.ReadJournal(ctx, r.Caller.Scope, verdict.seq, entryCount, 0)
	if err != nil || len(page.Entries) < entryCount {
		return false, err
	}
	rootPath := root.File.Path
	for _, encoded := range page.Entries {
		entry, err := wire.DecodeEntry(encoded)
		if err != nil || slices.ContainsFunc(entry.Changes, func(change api.Change) bool {
			// After a change of the package or an ancestor, the earlier entries may have another path for it. A purge has no path.
			if isWithin(rootPath, change.Path) || change.Op == api.ChangePurge {
				return true
			}
			isInside, wasInside := isWithin(change.Path, rootPath), isWithin(change.OldPath, rootPath)
			staysSeen := verdict.isSeen && entry.Device == r.Caller.Scope.Device && (change.Op != api.ChangeMove || wasInside)
			return (isInside || wasInside) && !staysSeen
		}) {
			return false, err
		}
	}
	return true, nil
}
