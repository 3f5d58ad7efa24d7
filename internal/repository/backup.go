package repository

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// Source is the part of *client.Client that a Backup uses.
type Source interface {
	backup.Source
	FetchBackupBlocks(ctx context.Context, historyID string, refs block.List, receive func(ref block.Ref, data []byte)) error
	ListBackupRevocations(ctx context.Context, historyID string) (api.BackupRevocations, error)
}

// Progress counts the bytes of blocks. It may be read during the operation. TotalBytes is 0 while it is unknown.
type Progress struct{ DoneBytes, TotalBytes atomic.Int64 }

// Backup adds one restore point to a repository, which it creates in an empty store.
type Backup struct {
	Source   Source
	Store    objectstore.Store
	Password string
	// ParallelCount defaults to DefaultParallelCount.
	ParallelCount int
	// Retention, unless it is 0, is the time for which Object Lock keeps every object that the point needs.
	Retention time.Duration
	// CheckLocation, unless it is nil, follows each look at the store. isEmpty says that a repository would be created there.
	CheckLocation func(isEmpty bool) error
	Progress      Progress
	// HasCreatedRepository is set by Run.
	HasCreatedRepository bool

	repository *Repository
	index      indexWriter
	// expectedPacks has the sizes of the packs that the point may use.
	expectedPacks *externalsort.Sorter
	// versionPurges is the result of the last listVersionPurges.
	versionPurges map[block.Hash]bool
	// earlierPoints are those that existed before the export.
	earlierPoints []pointEntry
	// mutex guards manifest and purgedBlocks while blocks are copied.
	mutex        sync.Mutex
	manifest     manifest
	purgedBlocks *streamWriter
}

// Run may be called once. After a failure, the next backup reuses every pack that was stored.
func (b *Backup) Run(ctx context.Context) (Summary, error) {
	plan, err := b.Source.PlanBackup(ctx)
	if err != nil {
		return Summary{}, err
	}
	// This fails, before anything is written, at a cluster that cannot serve content, or with a token that is not a backup device's.
	revocations, err := b.Source.ListBackupRevocations(ctx, plan.HistoryID)
	if err != nil {
		return Summary{}, err
	}
	if b.versionPurges, err = listVersionPurges(revocations); err != nil {
		return Summary{}, err
	}
	ctx, unlock, err := b.openRepository(ctx, plan.ClusterID)
	if err != nil {
		return Summary{}, err
	}
	defer unlock()
	if err := backup.RunWithPlan(ctx, b.Source, plan, func(plan api.BackupPlan) error { return b.writePoint(ctx, plan) }); err != nil {
		return Summary{}, cmp.Or(context.Cause(ctx), err)
	}
	return b.manifest.Summary, nil
}

// openRepository writes nothing if the password, the cluster or the location is wrong.
func (b *Backup) openRepository(ctx context.Context, clusterID string) (lockContext context.Context, unlock func(), err error) {
	openExisting := func() (err error) {
		if b.repository, err = Open(ctx, b.Store, b.Password); errors.Is(err, ErrNotFound) {
			err = checkIsEmpty(ctx, b.Store)
		} else if err == nil && b.repository.ClusterID != clusterID {
			return fmt.Errorf("the repository belongs to cluster %s, and the gateway to cluster %s", b.repository.ClusterID, clusterID)
		}
		if err == nil && b.CheckLocation != nil { // The store is now bound to its directory, or Lock precedes another look.
			err = b.CheckLocation(b.repository == nil)
		}
		return err
	}
	// A concurrent first backup makes the location look foreign until its key is listed, so that error needs a second look.
	if err := openExisting(); err != nil && (!errors.Is(err, ErrNotFound) || openExisting() != nil) {
		return nil, nil, err
	}
	if lockContext, unlock, err = b.Store.Lock(ctx); err != nil {
		return nil, nil, err
	}
	if b.repository == nil {
		err = openExisting()
	}
	if err == nil && b.repository == nil {
		b.repository, err = createRepository(ctx, b.Store, b.Password, clusterID)
		b.HasCreatedRepository = err == nil
	}
	if err == nil {
		b.repository.ParallelCount, b.index.repository = cmp.Or(b.ParallelCount, DefaultParallelCount), b.repository
		err = b.repository.repairKeys(ctx)
	}
	if err == nil { // A store without Object Lock fails here, and not after the transfer.
		err = b.retainObjects(ctx, keyDirectory)
	}
	if err != nil {
		unlock()
		return nil, nil, err
	}
	return lockContext, unlock, nil
}

func (b *Backup) writePoint(ctx context.Context, plan api.BackupPlan) (err error) {
	if b.earlierPoints, err = b.repository.listPointEntries(ctx); err != nil {
		return err
	}
	b.manifest = manifest{Summary: Summary{ClusterID: plan.ClusterID, HistoryID: backup.GetHistoryID(plan), StartTime: plan.StartTime}, Groups: make([]stream, plan.GroupCount)}
	var missingSorter externalsort.Sorter
	defer missingSorter.Close()
	b.expectedPacks = new(externalsort.Sorter)
	defer b.expectedPacks.Close()
	if err := b.findMissingBlocks(ctx, plan, &missingSorter); err != nil {
		return err
	}
	missing, err := missingSorter.Finish(ctx)
	if err != nil {
		return err
	}
	if err := b.copyBlocks(ctx, missing); err != nil {
		return err
	}
	// They are read after the blocks, so they include each purge that made a block unavailable.
	if err := b.copyRevocations(ctx); err != nil {
		return err
	}
	return b.writeManifest(ctx)
}

// findMissingBlocks copies the metadata, and adds the blocks that it references and that no usable pack has to missing.
func (b *Backup) findMissingBlocks(ctx context.Context, plan api.BackupPlan, missing *externalsort.Sorter) error {
	var referenceSorter, locationSorter externalsort.Sorter
	defer referenceSorter.Close()
	defer locationSorter.Close()
	if err := backup.ForEachGroup(ctx, plan, func(ctx context.Context, group int) error {
		return backup.DownloadGroup(ctx, b.Source, plan, group, func(body io.Reader) error { return b.copyGroup(ctx, group, body, &referenceSorter) })
	}); err != nil {
		return err
	}
	references, err := referenceSorter.Finish(ctx)
	if err != nil {
		return err
	}
	if err := b.listUsableLocations(ctx, &locationSorter); err != nil {
		return err
	}
	locations, err := locationSorter.Finish(ctx)
	if err != nil {
		return err
	}
	return joinBlocks(ctx, references, locations, func(ref block.Ref, packedLocations [][]byte) error {
		b.manifest.BlockCount, b.manifest.BlockBytes = b.manifest.BlockCount+1, b.manifest.BlockBytes+int64(ref.Size)
		if len(packedLocations) > 0 {
			return nil
		}
		b.Progress.TotalBytes.Add(int64(ref.Size))
		return missing.Add(makeBlockKey(ref), nil)
	})
}

// copyGroup may leave the references of a failed attempt, which only adds blocks to the backup.
func (b *Backup) copyGroup(ctx context.Context, group int, body io.Reader, references *externalsort.Sorter) (err error) {
	output := b.repository.newStreamWriter(ctx)
	if err := backup.ReadGroupPairs(io.TeeReader(body, output), group, newReferenceCollector(group, references)); err != nil {
		return cmp.Or(output.err, err)
	}
	b.manifest.Groups[group], err = output.finishStream()
	return err
}

// listUsableLocations omits the packs that are missing, have another size, or were found damaged by a verification.
func (b *Backup) listUsableLocations(ctx context.Context, locations *externalsort.Sorter) error {
	var damage damageSet
	recordedDamage, err := b.repository.readDamageRecords(ctx, &damage)
	if err != nil {
		return err
	}
	return b.repository.scanPacks(ctx, &damage, func(stored pack, state packState) error {
		if _, isDamaged := recordedDamage[stored.getName()]; isDamaged || state == packResized {
			return nil
		}
		if state == packUnindexed {
			if err := b.index.addPack(ctx, stored); err != nil {
				return err
			}
		}
		return errors.Join(addPackSize(b.expectedPacks, stored.id, stored.getSize()), addPackLocations(locations, stored))
	})
}

func (b *Backup) copyBlocks(ctx context.Context, missing *externalsort.Table) (err error) {
	b.purgedBlocks = b.repository.newStreamWriter(ctx)
	tasks, taskContext := b.repository.newTaskGroup(ctx)
	var batch block.List
	var batchBytes int
	startBatch := func() {
		refs := batch
		batch, batchBytes = nil, 0
		tasks.Go(func() error {
			return useBuffer(pack{refs: refs}.getSize(), func(buffer []byte) error { return b.copyPack(taskContext, refs, buffer) })
		})
	}
	for cursor := missing.NewCursor(); taskContext.Err() == nil && cursor.Next(); {
		ref := parseBlockKey(cursor.Key())
		if len(batch) == maxPackBlockCount || len(batch) > 0 && batchBytes+int(ref.Size) > targetPackBytes {
			startBatch()
		}
		batch, batchBytes = append(batch, ref), batchBytes+int(ref.Size)
	}
	if len(batch) > 0 {
		startBatch()
	}
	if err := cmp.Or(tasks.Wait(), missing.Err(), ctx.Err()); err != nil {
		return err
	}
	if b.manifest.PurgedBlocks, err = b.purgedBlocks.finishStream(); err != nil {
		return err
	}
	return b.index.flush(ctx, 1)
}

func (b *Backup) copyPack(ctx context.Context, refs block.List, buffer []byte) error {
	builder := b.repository.newPackBuilder(buffer)
	var purged block.List
	if err := b.Source.FetchBackupBlocks(ctx, b.manifest.HistoryID, refs, func(ref block.Ref, data []byte) {
		if data == nil {
			purged = append(purged, ref)
		} else {
			builder.addBlock(ref, data)
		}
	}); api.GetCode(err) == api.CodeBlockLost {
		return fmt.Errorf("%w; \"tessera fsck\" names the files, which must be saved again or purged before a backup can finish", err)
	} else if err != nil {
		return fmt.Errorf("read blocks from the cluster: %w", err)
	}
	if len(builder.refs) > 0 {
		if err := b.repository.putBytes(ctx, builder.getName(), builder.finishPack()); err != nil {
			return err
		}
		if err := errors.Join(addPackSize(b.expectedPacks, builder.id, builder.getSize()), b.index.addPack(ctx, builder.pack)); err != nil {
			return err
		}
	}
	b.Progress.DoneBytes.Add(refs.Size())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.manifest.NewBlockCount += int64(len(builder.refs))
	b.manifest.NewBlockBytes += builder.refs.Size()
	b.manifest.PurgedBlockCount += int64(len(purged))
	_, err := b.purgedBlocks.Write(purged.Pack())
	return err
}

// listAllRevocations refuses an incomplete list. The list at the start of a run may be one, which can only cause another export.
func (b *Backup) listAllRevocations(ctx context.Context) (api.BackupRevocations, error) {
	const attemptCount = 3 // The gateway waits for the storage nodes in each.
	for range attemptCount {
		if list, err := b.Source.ListBackupRevocations(ctx, b.manifest.HistoryID); err != nil || !list.IsIncomplete {
			return list, err
		}
	}
	return api.BackupRevocations{}, errors.New("too few storage nodes have answered; start those that are down, or remove them")
}

func (b *Backup) copyRevocations(ctx context.Context) error {
	list, err := b.listAllRevocations(ctx)
	if err != nil {
		return fmt.Errorf("read the revocations: %w", err)
	}
	if err := b.checkVersionPurges(list); err != nil {
		return err
	}
	output := b.repository.newStreamWriter(ctx)
	if err := json.NewEncoder(output).Encode(list.Revocations); err != nil {
		return err
	}
	b.manifest.Revocations, err = output.finishStream()
	return err
}

func (b *Backup) writeManifest(ctx context.Context) error {
	parts := slices.Concat(b.manifest.Revocations, b.manifest.PurgedBlocks, slices.Concat(b.manifest.Groups...))
	var partNames []string
	for _, part := range parts {
		partNames, b.manifest.MetadataBytes = append(partNames, part.Name), b.manifest.MetadataBytes+part.Size
	}
	// The point reuses objects whose retention may end before its own.
	if err := b.retainObjects(ctx, keyDirectory, packDirectory, indexDirectory); err != nil {
		return err
	}
	if err := b.retainNames(ctx, partNames...); err != nil {
		return err
	}
	if err := cmp.Or(b.repository.confirmPacks(ctx, b.expectedPacks), b.repository.confirmParts(ctx, parts), b.repository.confirmKeys(ctx)); err != nil {
		return err
	}
	if _, err := b.listPointsWithoutRival(ctx); err != nil {
		return err
	}
	suffix := newObjectID()
	b.manifest.ID = fmt.Sprintf("%d-%x", getNewestNumber(b.earlierPoints)+1, suffix[:4])
	name := pointDirectory + "/" + b.manifest.ID
	if err := b.repository.putJSON(ctx, name, b.manifest); err != nil {
		return err
	}
	if err := b.retainNames(ctx, name); err != nil {
		return err
	}
	entries, err := b.listPointsWithoutRival(ctx)
	if err != nil {
		return err
	}
	return b.repository.confirmManifest(ctx, entries, b.manifest.ID)
}

// listPointsWithoutRival fails if another backup has added a point since the export, as after a pause that ended this one's lease.
// Either point may lack commits of the other. The problem has api.CodeHistoryMismatch, for which backup.RunWithPlan exports the metadata again.
func (b *Backup) listPointsWithoutRival(ctx context.Context) ([]pointEntry, error) {
	entries, err := b.repository.listPointEntries(ctx)
	for _, entry := range entries {
		if entry.number > getNewestNumber(b.earlierPoints) && entry.id != b.manifest.ID {
			return nil, api.NewProblem(api.CodeHistoryMismatch, "another backup has added restore point %s meanwhile; repeat this one", entry.id)
		}
	}
	return entries, err
}
