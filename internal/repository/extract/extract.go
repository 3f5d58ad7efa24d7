// Package extract writes the files of one namespace from a restore point to a directory. It needs no cluster.
package extract

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/repository"
)

const (
	// maxParallelBlockCount bounds the reads in progress, and so the open files and the memory.
	maxParallelBlockCount = 32
	maxListedFailureCount = 1000
	temporaryNamePrefix   = ".tessera-extract-"
)

// syncFile is a variable so that a test can record the calls.
var syncFile = (*os.File).Sync

// Result describes an extraction.
type Result struct {
	Point     string          `json:"point"`
	Namespace api.NamespaceID `json:"namespace"`
	// Seq is the end of the namespace's journal in the point.
	Seq       api.Seq `json:"seq"`
	FileCount int64   `json:"file_count"`
	Bytes     int64   `json:"bytes"`
	// FailureCount counts the entries that were not written. Failures lists the first of them.
	FailureCount int64     `json:"failure_count"`
	Failures     []Failure `json:"failures"`
}

// Failure is an entry whose content is damaged, or whose name the directory's volume refuses.
type Failure struct {
	Path  string `json:"path"`
	Error string `json:"error"`
}

// blockSource is the part of *repository.BlockReader that a treeWriter uses.
type blockSource interface {
	ReadBlock(ctx context.Context, ref block.Ref, buffer []byte) ([]byte, error)
}

// Run writes the current entries of the namespace whose ID or name is selector to directory, which must be empty or absent.
// A file gets its name only once it is complete and durable. A failure of one entry is in the result, and does not stop the others.
func Run(ctx context.Context, point *repository.Point, selector, directory string, progress *repository.Progress) (Result, error) {
	if err := checkIsEmpty(directory); err != nil {
		return Result{}, err
	}
	namespace, err := findNamespace(ctx, point, selector)
	if err != nil {
		return Result{}, err
	}
	purges, err := listPurges(ctx, point, namespace.ID)
	if err != nil {
		return Result{}, err
	}
	var sorter externalsort.Sorter
	defer sorter.Close()
	if err := point.ReadGroup(ctx, namespace.group, func(key, value []byte) error {
		if journal.IsTreeKey(key, namespace.ID) {
			return sorter.Add(key, value)
		}
		return nil
	}); err != nil {
		return Result{}, err
	}
	state, err := sorter.Finish(ctx)
	if err != nil {
		return Result{}, err
	}
	blocks, err := point.OpenBlockReader(ctx)
	if err != nil {
		return Result{}, err
	}
	defer blocks.Close()
	result, err := writeTree(ctx, directory, blocks, progress, func(visit func(journal.ExportedEntry) error) error {
		return journal.WalkExportedTree(state, namespace.ID, func(entry journal.ExportedEntry) error {
			if purge, isPurged := purges[entry.FileID]; isPurged && uint64(entry.Revision) <= purge.Version && entry.TimeUnixNano <= purge.StartUnixNano {
				return nil
			}
			return visit(entry)
		})
	})
	result.Point, result.Namespace, result.Seq = point.ID, namespace.ID, namespace.Seq
	return result, err
}

func checkIsEmpty(directory string) error {
	file, err := os.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for {
		names, err := file.Readdirnames(1)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if names[0] != "lost+found" {
			return fmt.Errorf("%s holds %q, expected an empty or absent directory", directory, names[0])
		}
	}
}

// listPurges returns the purges of namespace. Those that happened during the backup are not in its metadata.
func listPurges(ctx context.Context, point *repository.Point, namespace api.NamespaceID) (map[api.FileID]accounts.Grant, error) {
	grants, err := point.ListRevocations(ctx)
	purges := map[api.FileID]accounts.Grant{}
	for _, grant := range grants {
		if grant.Kind == accounts.GrantFile && api.NamespaceID(grant.Namespace) == namespace {
			purges[api.FileID(grant.FileID)] = grant
		}
	}
	return purges, err
}

// treeWriter reaches the directory only through root, so no name or symlink leads out of it.
type treeWriter struct {
	root     *os.Root
	blocks   blockSource
	progress *repository.Progress
	tasks    *errgroup.Group

	// directories lists the created ones. Only the walk changes it.
	directories []string

	mutex  sync.Mutex
	result Result
}

// writeTree calls walk, which passes each directory to visit before its entries.
func writeTree(ctx context.Context, directory string, blocks blockSource, progress *repository.Progress,
	walk func(visit func(journal.ExportedEntry) error) error) (Result, error) {
	if err := atomicfile.CreateDirectory(directory, 0o777); err != nil {
		return Result{}, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return Result{}, err
	}
	defer root.Close()
	writer := &treeWriter{root: root, blocks: blocks, progress: progress, directories: []string{"."}, result: Result{Failures: []Failure{}}}
	writer.tasks, ctx = errgroup.WithContext(ctx)
	writer.tasks.SetLimit(maxParallelBlockCount)
	walkError := walk(func(entry journal.ExportedEntry) error {
		writer.startEntry(ctx, entry)
		return ctx.Err()
	})
	if err := cmp.Or(writer.tasks.Wait(), walkError); err != nil {
		return writer.result, err
	}
	return writer.result, writer.syncDirectories()
}

// syncDirectories makes every name durable.
func (w *treeWriter) syncDirectories() error {
	var syncs errgroup.Group
	syncs.SetLimit(maxParallelBlockCount)
	for _, localPath := range w.directories {
		syncs.Go(func() error { return syncDirectory(w.root, localPath) })
	}
	return syncs.Wait()
}

// syncDirectory opens localPath through root, because its absolute path may be too long. Windows has no such call, and needs none.
func syncDirectory(root *os.Root, localPath string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := root.Open(localPath)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

func (w *treeWriter) recordOutcome(entry journal.ExportedEntry, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		if w.result.FailureCount++; len(w.result.Failures) < maxListedFailureCount {
			w.result.Failures = append(w.result.Failures, Failure{entry.Path, err.Error()})
		}
	} else if entry.Kind != api.KindDirectory {
		w.result.FileCount, w.result.Bytes = w.result.FileCount+1, w.result.Bytes+entry.Size
	}
}

func (w *treeWriter) startEntry(ctx context.Context, entry journal.ExportedEntry) {
	localPath, err := filepath.Localize(entry.Path)
	switch {
	case err != nil:
		w.recordOutcome(entry, fmt.Errorf("this system does not allow the name: %w", err))
	case entry.Kind == api.KindDirectory:
		if err = w.root.Mkdir(localPath, 0o777); err == nil {
			w.directories = append(w.directories, localPath)
		}
		w.recordOutcome(entry, err)
	case entry.Kind == api.KindSymlink:
		w.recordOutcome(entry, w.root.Symlink(entry.Target, localPath))
	default:
		w.startFile(ctx, entry, localPath)
	}
}

// pendingFile is a file whose blocks are being written.
type pendingFile struct {
	entry                    journal.ExportedEntry
	localPath, temporaryPath string
	// open creates the file in the task that needs it first.
	open func() (*os.File, error)
	// writeMutex makes writers sleep. They would otherwise spin on the kernel's lock of the inode.
	writeMutex sync.Mutex
	// holderCount counts the unfinished blocks, and startFile while it may add more.
	holderCount, writtenBytes atomic.Int64
	err                       atomic.Pointer[error]
}

func (w *treeWriter) startFile(ctx context.Context, entry journal.ExportedEntry, localPath string) {
	file := &pendingFile{entry: entry, localPath: localPath, temporaryPath: filepath.FromSlash(path.Join(path.Dir(entry.Path), temporaryNamePrefix+rand.Text()))}
	file.open = sync.OnceValues(func() (*os.File, error) {
		mode := fs.FileMode(0o666)
		if entry.IsExecutable {
			mode = 0o777
		}
		return w.root.OpenFile(file.temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	})
	file.holderCount.Store(1)
	for offset, ref := range entry.Blocks {
		if file.err.Load() != nil {
			break
		}
		file.holderCount.Add(1)
		w.tasks.Go(func() error {
			defer w.releaseFile(file)
			return w.writeBlock(ctx, file, int64(offset), ref)
		})
	}
	w.releaseFile(file)
}

// writeBlock returns only an error that would affect the other files too, such as a full disk.
func (w *treeWriter) writeBlock(ctx context.Context, file *pendingFile, offset int64, ref block.Ref) error {
	output, err := file.open()
	if err != nil {
		file.err.CompareAndSwap(nil, &err)
		return nil
	}
	buffer := bufferpool.Get(repository.GetBufferSize(ref))
	defer bufferpool.Put(buffer)
	data, err := w.blocks.ReadBlock(ctx, ref, buffer)
	if err == nil {
		file.writeMutex.Lock()
		_, err = output.WriteAt(data, offset)
		file.writeMutex.Unlock()
	}
	if err == nil {
		file.writtenBytes.Add(int64(ref.Size))
		w.progress.DoneBytes.Add(int64(ref.Size))
		return nil
	}
	if file.err.CompareAndSwap(nil, &err); errors.Is(err, repository.ErrBlockUnreadable) {
		return nil
	}
	return fmt.Errorf("extract %q: %w", file.entry.Path, err)
}

// releaseFile finishes the file for its last holder.
func (w *treeWriter) releaseFile(file *pendingFile) {
	if file.holderCount.Add(-1) > 0 {
		return
	}
	output, err := file.open()
	if err != nil {
		w.recordOutcome(file.entry, err)
		return
	}
	err = errors.Join(syncFile(output), output.Close())
	if blockError := file.err.Load(); blockError != nil {
		err = *blockError
	} else if size := file.writtenBytes.Load(); size != file.entry.Size {
		err = fmt.Errorf("its blocks have %d bytes, expected %d", size, file.entry.Size)
	}
	if err == nil {
		err = w.publishFile(file)
	}
	if err != nil {
		_ = w.root.Remove(file.temporaryPath) // The first error matters more.
	}
	w.recordOutcome(file.entry, err)
}

func (w *treeWriter) publishFile(file *pendingFile) error {
	modifiedTime := file.entry.ModifiedTime
	if modifiedTime.IsZero() { // It was saved without one.
		modifiedTime = time.Unix(0, file.entry.TimeUnixNano)
	}
	if err := w.root.Chtimes(file.temporaryPath, time.Time{}, modifiedTime); err != nil {
		return err
	}
	// A volume may consider two names equal that the namespace does not.
	if _, err := w.root.Lstat(file.localPath); err == nil {
		return fs.ErrExist
	}
	return w.root.Rename(file.temporaryPath, file.localPath)
}
