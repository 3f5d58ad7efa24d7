// Package exporter copies a snapshot of a remote tree into a local directory, one way. It never replaces or deletes
// a local entry, and follows no symlink. Its only state is the partial files of an interrupted run: a repeated
// export compares the bytes of each existing file with the server's hashes.
//
//	destination.go  opens, locks and cleans the local directory
//	batch.go        compares, downloads and installs a batch of entries
//	companions.go   keeps a database and its logs from mixing versions
//	packages.go     does the same for the members of a package
package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

const (
	maxBatchLength     = 64
	maxBatchBytes      = 32 << 20
	parallelBatchCount = 8
	// A batch that reaches maxBatchBytes has several requests in flight, and counts as largeBatchWeight batches.
	largeBatchWeight = 3
)

// Config describes one export.
type Config struct {
	Client   *client.Client
	Snapshot client.Snapshot
	// Directory receives the entries of Snapshot. It is created if it is absent.
	Directory string
	// HasWindowsNames enforces the name rules of Windows on any platform.
	HasWindowsNames bool
	// OnProgress, if set, is called concurrently with each count of downloaded bytes.
	OnProgress func(byteCount int64)
}

// Result counts files and symlinks, and the directories that failed.
type Result struct {
	Seq            api.Seq `json:"seq"`
	CreatedCount   int     `json:"created_count"`
	UnchangedCount int     `json:"unchanged_count"`
	FailedCount    int     `json:"failed_count"`
	// WrittenBytes is the size of the created files. DownloadedBytes is the block data that this run fetched.
	WrittenBytes    int64 `json:"written_bytes"`
	DownloadedBytes int64 `json:"downloaded_bytes"`
	// Failed has at most status.MaxItemCount items, and omits the descendants of a failed directory.
	Failed []status.Item `json:"failed,omitempty"`
}

// run is the state of one export.
type run struct {
	Config
	filesystem localfs.Filesystem
	transfers  *transfer.Manager
	// equalMembers maps the path of each file that checkPackage has compared to its localfs.Fingerprint, so that it is read once.
	equalMembers sync.Map

	mutex  sync.Mutex // Guards result.
	result Result
}

// Run exports config.Snapshot. An entry that cannot be exported is in the result, and the others are exported.
// An error means that the export ended early; repeating it resumes it.
func Run(ctx context.Context, config Config) (Result, error) {
	target, err := openDestination(config.Directory, config.HasWindowsNames)
	if err != nil {
		return Result{}, err
	}
	defer target.close()
	r := &run{Config: config, filesystem: target.root, result: Result{Seq: config.Snapshot.Seq}}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.transfers = &transfer.Manager{Server: monitoredServer{config.Client, config.OnProgress, cancel}, Namespace: config.Snapshot.Namespace, Filesystem: target.root}
	if config.Snapshot.Root.Kind == api.KindDirectory && (names.IsPackage(filepath.Base(config.Directory)) || names.IsPackage(path.Base(config.Snapshot.Root.Path))) {
		if err := r.checkPackage(ctx, entry{FileInfo: config.Snapshot.Root, localPath: "."}); err != nil {
			return r.result, err
		}
	}
	workers, workerContext := errgroup.WithContext(ctx)
	listingError := r.submitBatches(workerContext, workers)
	workerError := workers.Wait()
	if err = cmp.Or(context.Cause(ctx), workerError, listingError); err == nil {
		err = target.removePartialFiles()
	}
	r.result.DownloadedBytes = r.transfers.DownloadedBytes.Load()
	slices.SortFunc(r.result.Failed, func(left, right status.Item) int { return cmp.Compare(left.Path, right.Path) })
	return r.result, err
}

// submitBatches creates each directory before it passes any descendant to workers.
func (r *run) submitBatches(ctx context.Context, workers *errgroup.Group) error {
	slots := semaphore.NewWeighted(parallelBatchCount)
	var batch []entry
	var batchBytes int64
	submitBatch := func() error {
		entries, weight := batch, int64(1)
		if batchBytes >= maxBatchBytes {
			weight = largeBatchWeight
		}
		batch, batchBytes = nil, 0
		if err := slots.Acquire(ctx, weight); err != nil {
			return err
		}
		workers.Go(func() error {
			defer slots.Release(weight)
			return r.exportBatch(ctx, entries)
		})
		return nil
	}
	failedPrefix := "/" // No relative path has this prefix.
	for file, err := range r.Client.ListSnapshot(ctx, r.Snapshot) {
		if err != nil {
			return err
		}
		current := entry{FileInfo: file, localPath: r.Snapshot.GetRelativePath(file)}
		if strings.HasPrefix(current.localPath, failedPrefix) {
			r.updateResult(func(result *Result) { result.FailedCount++ })
			continue
		}
		if err = r.validatePath(current.localPath); err == nil && file.Kind == api.KindDirectory {
			err = r.makeDirectory(current.localPath)
			if err == nil && names.IsPackage(path.Base(current.localPath)) {
				if err = r.checkPackage(ctx, current); err != nil && !isEntryError(err) {
					return err
				}
			}
		}
		if err != nil {
			r.addFailure(current.localPath, err)
			failedPrefix = current.localPath + "/"
			continue
		}
		if batch, batchBytes = append(batch, current), batchBytes+file.Size; len(batch) == maxBatchLength || batchBytes >= maxBatchBytes {
			if err := submitBatch(); err != nil {
				return err
			}
		}
	}
	return submitBatch()
}

func (r *run) validatePath(localPath string) error {
	name := path.Base(localPath)
	if api.FoldName(name) == names.StateDirectory {
		return fmt.Errorf("name %q is reserved for the state of a synced directory", name)
	}
	if r.filesystem.Traits().HasWindowsNames {
		if err := names.ValidateWindowsName(name); err != nil {
			return err
		}
	}
	return api.ValidatePath(localPath)
}

func (r *run) makeDirectory(localPath string) error {
	err := r.filesystem.MakeDirectory(localPath)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := r.filesystem.Stat(localPath)
	if err == nil && info.Kind != localfs.KindDirectory {
		return errOccupied
	}
	return err
}

func (r *run) updateResult(update func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.result)
}

func (r *run) addFailure(localPath string, err error) {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EILSEQ) || errors.Is(err, syscall.ENAMETOOLONG) {
		err = fmt.Errorf("the local volume cannot store this name: %w", err)
	}
	r.updateResult(func(result *Result) {
		if result.FailedCount++; len(result.Failed) < status.MaxItemCount {
			result.Failed = append(result.Failed, status.Item{Path: localPath, Reason: err.Error()})
		}
	})
}

// isEntryError reports whether the export can continue with other entries after err.
func isEntryError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	code := api.GetCode(err)
	return isPathError || isLinkError || errors.Is(err, errOccupied) || errors.Is(err, errCompanionMismatch) || errors.Is(err, errPackageMismatch) ||
		errors.Is(err, localfs.ErrChanged) || errors.Is(err, syscall.ENOSPC) || code == api.CodeBlockLost || code == api.CodePurged || code == api.CodeNotFound
}

// monitoredServer reports the size of each fetched block to onProgress, unless that is nil. It calls cancel at the first
// error that ends the export, because transfer.Manager would otherwise wait for a retry timeout for each remaining file.
type monitoredServer struct {
	*client.Client
	onProgress func(byteCount int64)
	cancel     context.CancelCauseFunc
}

func (s monitoredServer) cancelIfFatal(err error) error {
	if err != nil && !isEntryError(err) {
		s.cancel(err)
	}
	return err
}

func (s monitoredServer) GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error) {
	list, err := s.Client.GetBlockList(ctx, namespace, file)
	return list, s.cancelIfFatal(err)
}

func (s monitoredServer) FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	return s.cancelIfFatal(s.Client.FetchBlocks(ctx, namespace, refs, func(index int, data []byte) error {
		if s.onProgress != nil {
			s.onProgress(int64(len(data)))
		}
		return receive(index, data)
	}))
}
