// Package transfer hashes, uploads and downloads batches of files. Its functions
// run on job goroutines and do not touch the trees.
package transfer

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// maxSmallFileSize is the largest file that shares requests with other files.
const maxSmallFileSize = 1 << 20

// batchSize is the amount of block data at which a request is full.
const batchSize = 4 << 20

// Server is the block interface of *client.Client.
type Server interface {
	client.BlockPublisher
	FindMissingBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List) ([]block.Hash, error)
	UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error)
	RepeatUpload(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(int64), forcedHashes []block.Hash) (client.Content, error)
	GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error)
	ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error)
	FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error
}

// Manager moves file content between one directory and its namespace. It is safe for concurrent use.
type Manager struct {
	Server     Server
	Namespace  api.NamespaceID
	Chunking   block.Chunking
	Filesystem localfs.Filesystem
	// Database may be nil for DownloadFiles, which then reuses no blocks of other local files.
	Database *statedb.Database
	// LookupPath returns the current path of a node's local file, or "".
	LookupPath func(tree.NodeID) string
	// ReadCache is nil except in a drive.
	ReadCache ReadCache
	// FindHydratedList, if set, returns the block list of content that a drive has downloaded without this Manager, or nil.
	FindHydratedList func(contentID block.Hash) block.List
	// PrepareHash, if set, precedes the hash of the file that has info. It writes what a drive's kernel still holds, or returns why the file is incomplete.
	PrepareHash func(info localfs.Info) error

	// ReservesSpace counts the whole size of each running download as used, so that concurrent ones cannot fill the volume.
	// It may postpone a download that would fit. A drive sets it, because its evictions need free space.
	ReservesSpace bool
	// IsSequential makes streams and prefetches use one goroutine at a time, so that a simulation can replay them.
	IsSequential bool

	// Monitor examines the rewrites that HashFiles finds.
	Monitor masschange.Monitor

	UploadedBytes, DownloadedBytes atomic.Int64

	prefetches prefetchSet
	// claimedBytes is the space that running downloads have reserved.
	claimedBytes atomic.Int64
}

// File is one file of a batch. A failure of one file does not affect the others.
type File struct {
	NodeID tree.NodeID
	// Path is the local file, or the temporary file of a download.
	Path string
	// Fingerprint is expected of a local file; otherwise Err is localfs.ErrChanged.
	Fingerprint localfs.Fingerprint
	// Content is the content to transfer. HashFiles sets its ID.
	Content tree.Content
	// IsStub means that Path is, or is to be, a stub of Content. Only the functions of stubs.go take such a file.
	IsStub bool
	// FileID and Revision select the remote version of a download.
	FileID   api.FileID
	Revision api.Seq
	// ListedBlocks is api.FileState.Blocks of that version, if the caller has it. It spares a request.
	ListedBlocks block.List
	// InheritedPath, if set, is where a download is to be created. DownloadFiles gives it the attributes that it inherits
	// there, which spares the goroutine that installs all files. It clears InheritedPath if that fails.
	InheritedPath string
	// Base and Remote, where they are not zero, may have the bytes of a local file under other block boundaries.
	Base, Remote Version
	// Source, unless it is zero, has the content of a stub whose own revision a restore may have lost.
	Source Version
	// Original, unless it is zero, is the version of the file OriginalName that a local file may be an encryption of.
	Original     Version
	OriginalName string
	// MayBeRestored makes HashFiles also consider the past revisions that have the file's mtime.
	MayBeRestored bool
	// ForcedHashes are uploaded even if the namespace references them, because the server has lost their bytes.
	ForcedHashes []block.Hash
	// IsSettled and MayBeOpen waive the two checks of HashFiles.
	IsSettled, MayBeOpen bool
	// WasOpen is set by HashFiles if a process had the file open for writing.
	WasOpen bool
	// IsAppended is set by HashFiles if a large file has grown since its last hash, and has kept the blocks that it had.
	IsAppended bool
	// SnapshotPath, if set, is where UploadFiles may keep a copy of a large file, so that writes to the file do not end its upload.
	SnapshotPath string
	// Stream, if set, has sent a part of a local file. An upload continues it.
	Stream *Stream
	// MayAttachBlocks lets UploadFiles leave the blocks of a single small file to its commit.
	MayAttachBlocks bool

	// Classification is the input and the result of ClassifyFiles.
	Classification *Classification

	// Uploaded is the result of UploadFiles. Its commit must carry AttachedBlocks.
	Uploaded       client.Content
	AttachedBlocks []block.Block
	// IsRemoteUnchanged is a result of CompareFiles: Remote has the bytes of Base.
	IsRemoteUnchanged bool
	Err               error

	blocks block.List
}

// openExpected opens the local file, or returns localfs.ErrChanged unless it has the expected fingerprint.
func (m *Manager) openExpected(file *File) (localfs.File, localfs.Info, error) {
	source, err := m.Filesystem.Open(file.Path)
	if localfs.IsAbsent(err) || errors.Is(err, localfs.ErrNotPresent) {
		return nil, localfs.Info{}, localfs.ErrChanged
	} else if err != nil {
		return nil, localfs.Info{}, err
	}
	info, err := source.Stat()
	if err == nil && info.Fingerprint() != file.Fingerprint {
		err = localfs.ErrChanged
	}
	if err != nil {
		source.Close()
		return nil, info, err
	}
	return source, info, nil
}

// readUnchanged calls read with the local file, and fails unless the file has the expected fingerprint before and after.
func (m *Manager) readUnchanged(file *File, read func(source localfs.File, info localfs.Info) error) error {
	source, info, err := m.openExpected(file)
	if err != nil {
		return err
	}
	defer source.Close()
	readErr := read(source, info)
	if info, err = source.Stat(); err == nil && info.Fingerprint() != file.Fingerprint {
		return localfs.ErrChanged
	}
	return errors.Join(readErr, err)
}

// recordBlocks indexes the blocks of the files that succeeded, and frees their lists.
func (m *Manager) recordBlocks(files []*File) {
	lists := make(map[tree.NodeID]block.List, len(files))
	for _, file := range files {
		if file.Err == nil {
			lists[file.NodeID] = file.blocks
		}
		file.blocks = nil
	}
	if m.Database != nil {
		failFiles(files, m.Database.RecordLocalBlocks(lists))
	}
}

// failFiles sets err, which may be nil, on the files that have no error yet.
func failFiles(files []*File, err error) {
	for _, file := range files {
		if file.Err == nil {
			file.Err = err
		}
	}
}
