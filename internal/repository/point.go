package repository

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
)

// ErrNoPoint is returned for a repository in which no backup has finished.
var ErrNoPoint = errors.New("the repository has no restore point: no backup has finished")

var pointNamePattern = regexp.MustCompile(`^` + pointDirectory + `/(([1-9]\d{0,17})-[0-9a-f]{8})$`)

// Summary describes a restore point.
type Summary struct {
	// ID is the point's number, which counts the backups, and a random suffix.
	ID        string `json:"id"`
	ClusterID string `json:"cluster_id"`
	HistoryID string `json:"history_id"`
	// StartTime is by the cluster's clock. The point has every commit acknowledged before it.
	StartTime time.Time `json:"start_time"`
	// BlockCount and BlockBytes cover the distinct blocks that the metadata references.
	BlockCount int64 `json:"block_count"`
	BlockBytes int64 `json:"block_bytes"`
	// NewBlockCount and NewBlockBytes cover those that this backup transferred.
	NewBlockCount int64 `json:"new_block_count"`
	NewBlockBytes int64 `json:"new_block_bytes"`
	// PurgedBlockCount counts those that were purged and collected before the backup had read them.
	PurgedBlockCount int64 `json:"purged_block_count"`
	// MetadataBytes is the stored size of the metadata.
	MetadataBytes int64 `json:"metadata_bytes"`
}

// manifest is the JSON of an object in pointDirectory.
type manifest struct {
	Summary
	// Groups holds, by group ID, the frame of a metadata backup file.
	Groups []stream `json:"groups"`
	// Revocations is a JSON array of accounts.Grant, read after the last block.
	Revocations stream `json:"revocations"`
	// PurgedBlocks holds packed references.
	PurgedBlocks stream `json:"purged_blocks"`
}

// Point is a restore point.
type Point struct {
	manifest
	repository *Repository
}

// pointEntry is a listed manifest.
type pointEntry struct {
	object
	id     string
	number uint64
}

// listPointEntries returns the oldest first. Numbers order the points, because clocks may be wrong.
func (r *Repository) listPointEntries(ctx context.Context) (entries []pointEntry, err error) {
	if err := r.store.List(ctx, pointDirectory, func(name string, size int64) error {
		if match := pointNamePattern.FindStringSubmatch(name); match != nil {
			number, _ := strconv.ParseUint(match[2], 10, 64) // The pattern bounds it.
			entries = append(entries, pointEntry{object{name, size}, match[1], number})
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the restore points: %w", err)
	}
	slices.SortFunc(entries, func(left, right pointEntry) int {
		return cmp.Or(cmp.Compare(left.number, right.number), strings.Compare(left.id, right.id))
	})
	return entries, nil
}

func getNewestNumber(entries []pointEntry) uint64 {
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].number
}

// selectPointEntry returns the entry whose ID or number is selector, or the newest for "".
func selectPointEntry(entries []pointEntry, selector string) (pointEntry, error) {
	if len(entries) == 0 {
		return pointEntry{}, ErrNoPoint
	} else if selector == "" {
		return entries[len(entries)-1], nil
	}
	matches := slices.DeleteFunc(slices.Clone(entries), func(entry pointEntry) bool {
		return entry.id != selector && !strings.HasPrefix(entry.id, selector+"-")
	})
	if len(matches) != 1 {
		return pointEntry{}, fmt.Errorf("%d restore points match %q, expected one; \"tessera backup list\" shows their IDs", len(matches), selector)
	}
	return matches[0], nil
}

func (r *Repository) readPoint(ctx context.Context, entry pointEntry) (*Point, error) {
	point := &Point{repository: r}
	if err := r.readJSON(ctx, entry.object, &point.manifest); err != nil {
		return nil, err
	}
	if point.ID != entry.id || len(point.Groups) == 0 {
		return nil, &DamageError{entry.Name, fmt.Errorf("it has the ID %q and %d groups", point.ID, len(point.Groups))}
	}
	return point, nil
}

// OpenPoint returns the point whose ID or number is selector, or the newest for "". It never falls back to an older point.
func (r *Repository) OpenPoint(ctx context.Context, selector string) (*Point, error) {
	entries, err := r.listPointEntries(ctx)
	if err != nil {
		return nil, err
	}
	entry, err := selectPointEntry(entries, selector)
	if err != nil {
		return nil, err
	}
	return r.readPoint(ctx, entry)
}

// ListPoints returns the points whose manifests are intact, oldest first, and the errors of the others.
func (r *Repository) ListPoints(ctx context.Context) (summaries []Summary, damage []error, err error) {
	entries, err := r.listPointEntries(ctx)
	if err != nil {
		return nil, nil, err
	}
	summaries, readErrors := make([]Summary, len(entries)), make([]error, len(entries))
	tasks, ctx := r.newTaskGroup(ctx)
	for index, entry := range entries {
		tasks.Go(func() error {
			point, err := r.readPoint(ctx, entry)
			if readErrors[index] = err; err == nil {
				summaries[index] = point.Summary
			}
			return new(damageSet).absorb(err)
		})
	}
	err = tasks.Wait()
	return slices.DeleteFunc(summaries, func(summary Summary) bool { return summary.ID == "" }),
		slices.DeleteFunc(readErrors, func(err error) bool { return err == nil }), err
}

// CloseStore releases the store of the point's repository, which cannot be read afterwards.
func (p *Point) CloseStore() { p.repository.store.Close() }

// GetGroupCount counts the shards and the control group, which is group 0.
func (p *Point) GetGroupCount() int { return len(p.Groups) }

// ReadGroupChunks passes each chunk of group to receive.
func (p *Point) ReadGroupChunks(ctx context.Context, group int, receive func(*backup.Chunk) error) error {
	input := p.repository.newStreamReader(ctx, p.Groups[group])
	err := backup.ReadGroupChunks(input, group, receive)
	return cmp.Or(input.err, err)
}

// ReadGroup calls visit for each pair of group, in key order. The slices are valid during the call.
func (p *Point) ReadGroup(ctx context.Context, group int, visit func(key, value []byte) error) error {
	input := p.repository.newStreamReader(ctx, p.Groups[group])
	err := backup.ReadGroupPairs(input, group, visit)
	return cmp.Or(input.err, err)
}

// ListRevocations returns the revocations and purges that were in effect when the backup ended.
func (p *Point) ListRevocations(ctx context.Context) (grants []accounts.Grant, err error) {
	err = json.NewDecoder(p.repository.newStreamReader(ctx, p.Revocations)).Decode(&grants)
	return grants, err
}

// ListLaterRevocations returns those of the newest intact point after p that outlast a restore of p.
func (p *Point) ListLaterRevocations(ctx context.Context) ([]accounts.Grant, error) {
	entries, err := p.repository.listPointEntries(ctx)
	if err != nil {
		return nil, err
	}
	for _, entry := range slices.Backward(entries) {
		if entry.id == p.ID {
			break
		}
		var grants []accounts.Grant
		later, err := p.repository.readPoint(ctx, entry)
		if err == nil {
			grants, err = later.ListRevocations(ctx)
		}
		if _, isDamaged := errors.AsType[*DamageError](err); !isDamaged {
			return slices.DeleteFunc(grants, func(grant accounts.Grant) bool { return !grant.Kind.OutlastsRestorePoint() }), err
		}
	}
	return nil, nil
}

// newReferenceCollector returns a visitor of a group's pairs that adds the blocks which they reference to references.
func newReferenceCollector(group int, references *externalsort.Sorter) func(key, value []byte) error {
	var parser journal.ExportedReferenceParser
	return func(key, value []byte) error {
		if group == 0 {
			return nil
		}
		ref, isReference, err := parser.ParseReference(key, value)
		if err == nil && isReference {
			err = references.Add(makeBlockKey(ref), nil)
		}
		return err
	}
}

// joinReferences reads all metadata of the point, and calls visit for each distinct block with its packed locations.
// It omits a block without a location that is recorded as purged.
func (p *Point) joinReferences(ctx context.Context, locations *externalsort.Table, visit func(block.Ref, [][]byte) error) error {
	var referenceSorter, purgedSorter externalsort.Sorter
	defer referenceSorter.Close()
	defer purgedSorter.Close()
	tasks, taskContext := p.repository.newTaskGroup(ctx)
	for group := range p.Groups {
		tasks.Go(func() error { return p.ReadGroup(taskContext, group, newReferenceCollector(group, &referenceSorter)) })
	}
	tasks.Go(func() error { return p.addPurgedBlocks(taskContext, &purgedSorter) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	references, err := referenceSorter.Finish(ctx)
	if err != nil {
		return err
	}
	purged, err := purgedSorter.Finish(ctx)
	if err != nil {
		return err
	}
	matcher := newKeyMatcher(purged)
	err = joinBlocks(ctx, references, locations, func(ref block.Ref, packedLocations [][]byte) error {
		if len(packedLocations) == 0 && len(matcher.findValues(makeBlockKey(ref))) > 0 {
			return nil
		}
		return visit(ref, packedLocations)
	})
	return cmp.Or(purged.Err(), err)
}

func (p *Point) addPurgedBlocks(ctx context.Context, purged *externalsort.Sorter) error {
	input, packed := bufio.NewReader(p.repository.newStreamReader(ctx, p.PurgedBlocks)), make([]byte, block.PackedRefSize)
	for {
		if _, err := io.ReadFull(input, packed); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := purged.Add(makeBlockKey(block.UnpackRef(packed)), nil); err != nil {
			return err
		}
	}
}
