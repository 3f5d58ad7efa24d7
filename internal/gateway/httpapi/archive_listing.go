package httpapi

import (
	"context"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/archive"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	archivePageLength = 2000
	// archiveEntryBytes is the memory of one entry apart from its path and target, including its record in the central directory.
	archiveEntryBytes = 512
)

var maxArchiveIndexSize = settings.Bytes("gateway.archive_index_size", 160<<20,
	"Memory for the entry list of one ZIP download: 512 bytes and the path of each entry. A larger directory is refused.")

// getBudgetTenant differs from the tenant of block buffers, so that entry lists cannot block the transfers that release them.
func (r *archiveRequest) getBudgetTenant() string { return r.identity.User + "/archive" }

func (r *archiveRequest) releaseEntries() {
	if r.entryBytes > 0 {
		r.handler.files.ReleaseBuffer(r.getBudgetTenant(), r.entryBytes)
	}
}

// listEntries sets entries to the selected descendants of root that the caller may see, depth first.
func (r *archiveRequest) listEntries(ctx context.Context) (err error) {
	if r.children != nil {
		err = r.listSelectedChildren(ctx)
	} else {
		err = r.listDescendants(ctx, r.root.FileID)
	}
	if err == nil && r.shared != nil {
		err = r.removeUnsharedEntries(ctx)
	}
	if err == nil {
		archive.SanitizeNames(r.entries)
	}
	return err
}

func (r *archiveRequest) listDescendants(ctx context.Context, directoryID api.FileID) error {
	pagination := shard.Pagination{Limit: archivePageLength}
	for hasMore := r.seq != 0; hasMore; hasMore = pagination.Token != "" {
		page, err := r.handler.shards.ListSubtree(ctx, r.scope, shard.Selector{FileID: directoryID, Seq: r.seq}, pagination)
		if err != nil {
			return err
		}
		if err := r.addEntries(ctx, page.Files); err != nil {
			return err
		}
		r.watchdog.RecordProgress()
		pagination.Token = page.NextPageToken
	}
	return nil
}

func (r *archiveRequest) addEntries(ctx context.Context, page []api.FileInfo) error {
	var pageBytes int64
	for _, file := range page {
		pageBytes += int64(archiveEntryBytes + len(file.Path) + len(file.Target))
		file.ModifiedTime = file.GetModifiedTime()
		entry := archive.Entry{
			Name: strings.TrimPrefix(file.Path, r.root.Path+"/"), Kind: file.Kind, Attributes: file.Attributes,
			FileID: file.FileID, ParentID: file.ParentID, ConflictOf: file.ConflictOf, Revision: file.Revision,
		}
		if file.Kind == api.KindFile {
			entry.Size, entry.Blocks = file.Size, file.Blocks
		}
		r.entries = append(r.entries, entry)
	}
	if limit := maxArchiveIndexSize.Get(r.handler.runtime.Settings); r.entryBytes+pageBytes > limit {
		return api.NewProblem(api.CodeTooLarge, "%q has too many entries for one archive (gateway.archive_index_size is %d bytes); download its subdirectories", r.name, limit)
	}
	if pageBytes == 0 {
		return nil
	}
	err := r.handler.files.ReserveBuffer(ctx, r.getBudgetTenant(), pageBytes)
	if err == nil {
		r.entryBytes += pageBytes
	}
	return err
}

// removeUnsharedEntries removes what the listing of a link does not show: unresolved conflict copies, and the targets of symlinks.
func (r *archiveRequest) removeUnsharedEntries(ctx context.Context) error {
	siblingsOfCopies := map[api.FileID][]api.FileInfo{} // By parent.
	for _, entry := range r.entries {
		if entry.ConflictOf != 0 {
			siblingsOfCopies[entry.ParentID] = nil
		}
	}
	isOmitted := map[api.FileID]bool{}
	for _, entry := range r.entries {
		if siblings, hasCopy := siblingsOfCopies[entry.ParentID]; hasCopy {
			state := api.FileState{FileID: entry.FileID, ParentID: entry.ParentID, Path: entry.Name, Kind: entry.Kind, ConflictOf: entry.ConflictOf}
			siblingsOfCopies[entry.ParentID], isOmitted[entry.FileID] = append(siblings, api.FileInfo{FileState: state}), true
		}
	}
	for _, siblings := range siblingsOfCopies {
		page := sharedPage{call: r.shared, shards: r.handler.shards, isComplete: true}
		listed, err := page.selectListedChildren(ctx, siblings)
		if err != nil {
			return err
		}
		for _, file := range listed {
			delete(isOmitted, file.FileID)
		}
		r.watchdog.RecordProgress()
	}
	for _, entry := range r.entries {
		if entry.Kind == api.KindSymlink || isOmitted[entry.ParentID] {
			isOmitted[entry.FileID] = true
		}
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry archive.Entry) bool { return isOmitted[entry.FileID] })
	return nil
}
