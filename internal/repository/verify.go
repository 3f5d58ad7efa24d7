package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
)

// VerifyOptions narrows a verification.
type VerifyOptions struct {
	// Point selects one restore point, as in OpenPoint. "" selects all.
	Point string
	// IsIndexOnly checks the presence and size of packs, and does not read them.
	IsIndexOnly bool
}

// Report is the result of a verification.
type Report struct {
	// IsDamaged is set unless every point is whole, and a backup has followed the discovery of each damaged object.
	IsDamaged      bool            `json:"damaged"`
	Points         []PointReport   `json:"points"`
	DamagedObjects []DamagedObject `json:"damaged_objects"`
	// VerifiedBytes is the size of the blocks that were decrypted and matched their hashes.
	VerifiedBytes int64 `json:"verified_bytes"`
	// RecordError says why the damage could not be recorded for the next backup.
	RecordError string `json:"record_error,omitempty"`
}

// PointReport says whether a point restores completely.
type PointReport struct {
	ID      string `json:"id"`
	IsWhole bool   `json:"whole"`
	// MissingBlockCount counts the referenced blocks without an intact copy.
	MissingBlockCount int64 `json:"missing_block_count"`
	// Error is set if the manifest or the metadata is damaged.
	Error string `json:"error,omitempty"`
}

// DamagedObject is an object that is missing or does not have the bytes that were written.
type DamagedObject struct {
	Name  string `json:"name"`
	Error string `json:"error"`
	// IsReplaced is set if a backup has run since a verification recorded the damage.
	IsReplaced bool `json:"replaced"`
}

// Verify reads every pack and the metadata of the selected points. It records damage in the
// repository, so that the next backup stores those blocks again. It may run during a backup.
func (r *Repository) Verify(ctx context.Context, options VerifyOptions, progress *Progress) (Report, error) {
	report := Report{Points: []PointReport{}, DamagedObjects: []DamagedObject{}}
	// A manifest follows its packs, so the points are listed first.
	entries, err := r.listPointEntries(ctx)
	if err != nil {
		return report, err
	}
	newestNumber := getNewestNumber(entries)
	if entry, err := selectPointEntry(entries, options.Point); err != nil {
		return report, err
	} else if options.Point != "" {
		entries = []pointEntry{entry}
	}
	var damage damageSet
	recordedDamage, err := r.readDamageRecords(ctx, &damage)
	if err != nil {
		return report, err
	}
	var locationSorter externalsort.Sorter
	defer locationSorter.Close()
	tasks, taskContext := r.newTaskGroup(ctx)
	err = r.scanPacks(taskContext, &damage, func(stored pack, state packState) error {
		if _, isRecorded := recordedDamage[stored.getName()]; options.IsIndexOnly && state != packResized && !isRecorded {
			return addPackLocations(&locationSorter, stored)
		}
		tasks.Go(func() error {
			return useBuffer(stored.getSize(), func(buffer []byte) error {
				return r.verifyPack(taskContext, stored, buffer, &damage, func(ref block.Ref, source location) error {
					progress.DoneBytes.Add(int64(ref.Size))
					return addLocation(&locationSorter, ref, source)
				})
			})
		})
		return taskContext.Err()
	})
	if err := cmp.Or(tasks.Wait(), err); err != nil {
		return report, err
	}
	locations, err := locationSorter.Finish(ctx)
	if err != nil {
		return report, err
	}
	for _, entry := range entries {
		result := PointReport{ID: entry.id}
		if result.MissingBlockCount, err = r.countMissingBlocks(ctx, entry, locations); damage.absorb(err) != nil {
			return report, fmt.Errorf("verify restore point %s: %w", entry.id, err)
		} else if err != nil {
			result.Error = err.Error()
		}
		result.IsWhole = err == nil && result.MissingBlockCount == 0
		report.Points, report.IsDamaged = append(report.Points, result), report.IsDamaged || !result.IsWhole
	}
	report.VerifiedBytes = progress.DoneBytes.Load()
	r.reportDamage(ctx, &report, &damage, recordedDamage, newestNumber)
	return report, nil
}

// verifyPack calls addIntact for each block that has its hash. buffer has the size of the pack.
func (r *Repository) verifyPack(ctx context.Context, stored pack, buffer []byte, damage *damageSet, addIntact func(block.Ref, location) error) error {
	readError := r.readRange(ctx, stored.getName(), 0, buffer)
	if err := damage.absorb(readError); err != nil {
		return err
	}
	packSealer := r.getSealer(stored.getName())
	for ref, source := range stored.iterateBlocks() {
		var data []byte
		var err error
		if readError == nil {
			data, err = packSealer.openBlock(buffer[source.offset:], ref, source)
		} else { // A truncated pack keeps its first blocks.
			data, err = r.readBlockAt(ctx, ref, source, buffer)
		}
		if err == nil && block.Sum(data) != ref.Hash {
			err = &DamageError{stored.getName(), fmt.Errorf("block %s at offset %d has another hash", ref.Hash, source.offset)}
		} else if err == nil {
			err = addIntact(ref, source)
		}
		if err := damage.absorb(err); err != nil {
			return err
		}
	}
	if readError != nil {
		return nil
	}
	_, err := r.decodeTrailer(stored.id, buffer, stored.getSize())
	return damage.absorb(err)
}

func (r *Repository) countMissingBlocks(ctx context.Context, entry pointEntry, locations *externalsort.Table) (missingCount int64, err error) {
	point, err := r.readPoint(ctx, entry)
	if err != nil {
		return 0, err
	}
	if _, err := point.ListRevocations(ctx); err != nil {
		return 0, err
	}
	err = point.joinReferences(ctx, locations, func(_ block.Ref, packedLocations [][]byte) error {
		if len(packedLocations) == 0 {
			missingCount++
		}
		return nil
	})
	return missingCount, err
}

// reportDamage adds damage to report, and records the part that is not in recordedDamage.
func (r *Repository) reportDamage(ctx context.Context, report *Report, damage *damageSet, recordedDamage map[string]uint64, newestNumber uint64) {
	var newNames []string
	for _, name := range slices.Sorted(maps.Keys(damage.byName)) {
		pointNumber, isRecorded := recordedDamage[name]
		if !isRecorded {
			newNames = append(newNames, name)
		}
		isReplaced := isRecorded && pointNumber < newestNumber
		report.DamagedObjects = append(report.DamagedObjects, DamagedObject{name, damage.byName[name].Cause.Error(), isReplaced})
		report.IsDamaged = report.IsDamaged || !isReplaced
	}
	for _, key := range r.damagedKeys { // A backup rewrites these.
		report.DamagedObjects, report.IsDamaged = append(report.DamagedObjects, DamagedObject{Name: key.Name, Error: key.Cause.Error()}), true
	}
	if err := r.writeDamageRecords(ctx, newNames, newestNumber); err != nil && !errors.Is(err, context.Canceled) {
		report.RecordError = err.Error()
	}
}
