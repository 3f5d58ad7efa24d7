package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
)

const (
	// maxDeletionPause is the longest interval between two commits of one recursive deletion.
	maxDeletionPause  = time.Minute
	parallelStatCount = 16
)

// deletion is an entry in its last state, and the seq of the commit that deleted it or an ancestor.
type deletion struct {
	entry api.FileInfo
	seq   api.Seq
}

func isAtOrBeneath(entryPath, directoryPath string) bool {
	return strings.HasPrefix(api.FoldName(entryPath+"/"), api.FoldName(directoryPath+"/"))
}

// findLastDeletion returns the last deletion of an entry at entryPath, or the zero value. It needs two listings: Deleted
// omits the contents of a directory that has been undeleted, and History covers only the last entry at the path.
func (c *Client) findLastDeletion(ctx context.Context, namespace api.NamespaceID, entryPath string) (last deletion, err error) {
	for _, kind := range [...]ListingKind{History, Deleted} {
		var query Query
		if kind == History {
			query.Path = entryPath
		}
		for event, err := range c.List(ctx, namespace, kind, query) {
			if api.GetCode(err) == api.CodeNotFound || err == nil && event.Revision <= last.seq {
				break
			} else if err != nil {
				return last, err
			}
			if event.Op != api.ChangeDelete || !isAtOrBeneath(entryPath, event.Path) {
				continue
			}
			if entry, err := c.findLocation(ctx, Location{namespace, entryPath, event.Revision - 1}); err != nil {
				return last, err
			} else if entry.FileID != 0 {
				last = deletion{entry, event.Revision}
			}
		}
	}
	return last, nil
}

// listEarlierParts returns, newest first, the deletions beneath the directory of last that may belong to
// the same recursive deletion. A sync client commits those while the deletion is in progress.
func (p *RestorePlan) listEarlierParts(ctx context.Context, last deletion) (parts []deletion, deviceID string, err error) {
	var earliest api.JournalEntry
	for endSeq := last.seq; endSeq > 0; {
		entries, err := p.readJournalRange(ctx, endSeq-min(endSeq, api.DefaultListLimit), endSeq)
		if err != nil {
			return nil, "", err
		}
		for _, entry := range slices.Backward(entries) {
			if endSeq = entry.Seq - 1; entry.Seq == last.seq {
				earliest = entry
			}
			if earliest.Time.Sub(entry.Time) > maxDeletionPause {
				return parts, earliest.Device, nil
			}
			for _, change := range slices.Backward(entry.Changes) {
				if entry.Device == earliest.Device && change.Op == api.ChangeDelete && change.FileID != last.entry.FileID && isAtOrBeneath(change.Path, last.entry.Path) {
					parts, earliest = append(parts, deletion{api.FileInfo{FileState: change.FileState}, entry.Seq}), entry
				}
			}
		}
	}
	return parts, earliest.Device, nil
}

// readJournalRange returns the entries after afterSeq, up to endSeq.
func (p *RestorePlan) readJournalRange(ctx context.Context, afterSeq, endSeq api.Seq) (entries []api.JournalEntry, err error) {
	for cursor := (api.Cursor{Namespace: p.namespace, Seq: afterSeq, HistoryID: p.historyID}); cursor.Seq < endSeq; {
		page, err := p.client.ReadJournal(ctx, cursor, int(endSeq-cursor.Seq))
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Entries...)
		cursor.Seq += api.Seq(len(page.Entries))
	}
	return entries, nil
}

// statParts replaces the tombstone in each part with the state that preceded it. It omits entries that have no readable state.
func (p *RestorePlan) statParts(ctx context.Context, parts []deletion) ([]deletion, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelStatCount)
	for index, part := range parts {
		group.Go(func() (err error) {
			parts[index].entry, err = p.client.Stat(ctx, p.namespace, Query{FileID: part.entry.FileID, Seq: part.seq - 1})
			if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(parts, func(part deletion) bool { return part.entry.FileID == 0 }), err
}
