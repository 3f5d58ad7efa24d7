package httpapi

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const maxArchiveRangeCount = 4096

// fileIDRange includes both first and last.
type fileIDRange struct{ first, last api.FileID }

// fileIDRanges are disjoint and ascending.
type fileIDRanges []fileIDRange

// parseFileIDRanges parses the children parameter of an archive, such as "4-9,12".
func parseFileIDRanges(text string) (fileIDRanges, error) {
	var ranges fileIDRanges
	var previousLast uint64
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 63)
		last, lastErr := strconv.ParseUint(lastText, 10, 63)
		if firstErr != nil || lastErr != nil || first <= previousLast || last < first || len(ranges) == maxArchiveRangeCount {
			return nil, api.NewProblem(api.CodeInvalidRequest,
				"parameter children has %.50q, expected at most %d ascending file IDs or ranges, such as 4-9,12", part, maxArchiveRangeCount)
		}
		ranges, previousLast = append(ranges, fileIDRange{api.FileID(first), api.FileID(last)}), last
	}
	return ranges, nil
}

func (r fileIDRanges) contains(fileID api.FileID) bool {
	_, isFound := slices.BinarySearchFunc(r, fileID, func(candidate fileIDRange, target api.FileID) int {
		switch {
		case candidate.last < target:
			return -1
		case candidate.first > target:
			return 1
		}
		return 0
	})
	return isFound
}

// listSelectedChildren adds the children of root that are in r.children, each with its descendants. It reads no other subtree.
func (r *archiveRequest) listSelectedChildren(ctx context.Context) error {
	pagination := shard.Pagination{Limit: archivePageLength}
	for hasMore := r.seq != 0; hasMore; hasMore = pagination.Token != "" {
		page, err := r.handler.shards.ListChildren(ctx, r.scope, shard.Selector{FileID: r.root.FileID, Seq: r.seq}, pagination)
		if err != nil {
			return err
		}
		for index, child := range page.Files {
			if !r.children.contains(child.FileID) {
				continue
			}
			if err = r.addEntries(ctx, page.Files[index:index+1]); err == nil && child.Kind == api.KindDirectory {
				err = r.listDescendants(ctx, child.FileID)
			}
			if err != nil {
				return err
			}
		}
		r.watchdog.RecordProgress()
		pagination.Token = page.NextPageToken
	}
	if len(r.entries) == 0 {
		return api.NewProblem(api.CodeNotFound, "parameter children selects no entry of %q at seq %d", r.name, r.seq)
	}
	return nil
}
