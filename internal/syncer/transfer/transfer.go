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
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// maxSmallFileSize is the largest file that shares requests with other files.
const maxSmallFileSize = 1 << 20

// batchSize is the amount of block data at which a request is full.
const batchSize = 4 << 20

// Server is the block interface of *client.Client.
type Server interface {
	FindMissingBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List) ([]block.Hash, error)
	UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error)
	RepeatUpload(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(int64), forcedHashes []block.Hash) (client.Content, error)
	GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error)
	FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error
}

// Manager moves file content between one directory and its namespace. It is safe for concurrent use.
type Manager struct {
	Server     Server
	Namespace  api.NamespaceID
	Chunking   block.Chunking
	Filesystem localfs.Filesystem
	Database   *statedb.Database
	// LookupPath returns the current path of a node's local file, or "".
	LookupPath func(tree.NodeID) string

	UploadedBytes, DownloadedBytes atomic.Int64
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
	// FileID and Revision select the remote version of a download.
	FileID   api.FileID
	Revision api.Seq
	// ForcedHashes are uploaded even if the namespace references them, because the server has lost their bytes.
	ForcedHashes []block.Hash
	// IsSettled and MayBeOpen waive the two checks of HashFiles.
	IsSettled, MayBeOpen bool
	// MayAttachBlocks lets UploadFiles leave the blocks of a single small file to its commit.
	MayAttachBlocks bool

	// Uploaded is the result of UploadFiles. Its commit must carry AttachedBlocks.
	Uploaded       client.Content
	AttachedBlocks []block.Block
	Err            error

	blocks block.List
}

// readUnchanged calls read with the local file, and fails unless the file has the expected fingerprint before and after.
func (m *Manager) readUnchanged(file *File, read func(source localfs.File, info localfs.Info) error) error {
	source, err := m.Filesystem.Open(file.Path)
	if localfs.IsAbsent(err) {
		return localfs.ErrChanged
	} else if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	} else if info.Fingerprint() != file.Fingerprint {
		return localfs.ErrChanged
	}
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
	failFiles(files, m.Database.RecordLocalBlocks(lists))
}

// failFiles sets err, which may be nil, on the files that have no error yet.
func failFiles(files []*File, err error) {
	for _, file := range files {
		if file.Err == nil {
			file.Err = err
		}
	}
}
