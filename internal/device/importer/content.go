package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

var errSourceChanged = entryError{errors.New("changed during the import; repeat it")}

// member is one entry of a document.
type member struct {
	localPath string
	info      localfs.Info
	// In an update, base is the server's entry, if there is one. isUnchanged means that it is equal.
	base        api.FileResult
	isUnchanged bool
	// storedList is the block list of the entry that compareMember last found equal.
	storedList block.List

	// checksum is set for a manifest, once the whole file has been read without an error.
	checksum []byte
	// These are set during a commit. The blocks of a small file travel with it.
	list    block.List
	blocks  []block.Block
	content client.Content
	// announcedPath is the final path in the namespace.
	announcedPath string
}

func (m *member) getKind() api.Kind {
	return [...]api.Kind{localfs.KindFile: api.KindFile, localfs.KindDirectory: api.KindDirectory, localfs.KindSymlink: api.KindSymlink}[m.info.Kind]
}

func (m *member) getSize() int64 {
	if m.info.Kind != localfs.KindFile {
		return 0
	}
	return m.info.Size
}

func (m *member) releaseContent() { m.list, m.blocks, m.content = nil, nil, client.Content{} }

func (m *member) isSmall() bool { return m.getSize() <= client.SingleRequestSize }

func (m *member) mayEqual(entry api.FileInfo) bool {
	return entry.Kind == m.getKind() && (entry.Kind != api.KindFile || entry.Size == m.info.Size)
}

// sourceReader marks the errors of a file as errors of one entry.
type sourceReader struct{ file localfs.File }

func (s sourceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.file.ReadAt(buffer, offset)
	if err != nil && err != io.EOF { //nolint:errorlint // io.ReaderAt returns io.EOF itself.
		err = entryError{err}
	}
	return count, err
}

func (r *run) readPrefix(filePath string, size int64) ([]byte, error) {
	file, err := r.Source.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, size))
}

// checkUnchanged fails unless the entry of current is as it was listed.
func (r *run) checkUnchanged(current *member) error {
	_, err := localfs.StatExpected(r.Source, current.localPath, current.info.Fingerprint())
	return convertSourceError(err)
}

// convertSourceError marks err, which may be nil, as an error of one entry.
func convertSourceError(err error) error {
	if errors.Is(err, localfs.ErrChanged) {
		return errSourceChanged
	} else if err != nil {
		return entryError{err}
	}
	return nil
}

// readMember calls read with the file of current, and fails if that has changed since it was listed.
func (r *run) readMember(ctx context.Context, current *member, read func(source io.ReaderAt) error) error {
	if current.getSize() > maxBatchBytes {
		select {
		case r.largeFileSlots <- struct{}{}:
			defer func() { <-r.largeFileSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	file, err := r.Source.Open(current.localPath)
	if err != nil {
		return cmp.Or(r.checkUnchanged(current), error(entryError{err}))
	}
	defer file.Close()
	guard, err := localfs.NewReadGuard(file, current.info.Size)
	if err != nil {
		return entryError{err}
	}
	var checksumReader errgroup.Group
	checksum := current.checksum
	if r.Manifest != nil && checksum == nil {
		checksumReader.Go(func() (err error) {
			checksum, err = computeChecksum(ctx, sourceReader{file}, current.info.Size)
			return err
		})
	}
	if err = cmp.Or(read(sourceReader{file}), checksumReader.Wait()); err == nil {
		err = convertSourceError(guard.CheckContent())
	}
	if err = cmp.Or(r.checkUnchanged(current), err); err == nil {
		current.checksum = checksum
	}
	return err
}

func computeChecksum(ctx context.Context, source io.ReaderAt, size int64) ([]byte, error) {
	const stepSize = 16 << 20
	hash := sha256.New()
	for offset := int64(0); offset < size && ctx.Err() == nil; offset += stepSize {
		if _, err := io.CopyN(hash, io.NewSectionReader(source, offset, stepSize), min(stepSize, size-offset)); err != nil {
			return nil, entryError{err}
		}
	}
	return hash.Sum(nil), ctx.Err()
}

// compareMember reports whether entry, which may be zero, has the bytes of current. Times and modes do not count.
func (r *run) compareMember(ctx context.Context, current *member, entry api.FileInfo) (isEqual bool, err error) {
	switch {
	case !current.mayEqual(entry):
		return false, nil
	case entry.Kind == api.KindDirectory:
		return true, nil
	case entry.Kind == api.KindSymlink:
		target, err := r.Source.ReadLink(current.localPath)
		return err == nil && target == entry.Target, nil // completeOperation reports the error.
	}
	err = r.readMember(ctx, current, func(source io.ReaderAt) (err error) {
		// The server's list may have other boundaries than a new one. A different file usually ends the comparison at its first block.
		list, err := r.Client.GetBlockList(ctx, r.Namespace, entry)
		if err == nil {
			isEqual, err = list.Matches(ctx, io.NewSectionReader(source, 0, current.info.Size))
		}
		if isEqual {
			current.storedList = list
		}
		return err
	})
	return isEqual, err
}

// uploadMember sets the blocks or the content of a file.
func (r *run) uploadMember(ctx context.Context, current *member) error {
	return r.readMember(ctx, current, func(source io.ReaderAt) (err error) {
		if !current.isSmall() {
			current.list, current.content, err = r.Client.UploadFile(client.WithAnnouncements(ctx, current.announcedPath), r.Namespace, source, current.info.Size, r.OnProgress)
			if err != nil || current.base.FileID == 0 {
				return err
			}
			// A commit verifies only the first blocks that it carries over from its base.
			isLost, err := r.findLostBlocks(ctx, current.list)
			if err != nil {
				return err
			}
			return r.uploadLostBlocks(ctx, current.list, source, isLost)
		}
		data := bytes.NewBuffer(make([]byte, 0, current.info.Size+bytes.MinRead))
		if _, err := io.CopyN(data, io.NewSectionReader(source, 0, current.info.Size), current.info.Size); err != nil {
			return entryError{err}
		}
		current.blocks, err = r.identity.Chunking.SplitBytes(data.Bytes())
		for _, next := range current.blocks {
			current.list, current.content.Blocks = append(current.list, next.Ref), append(current.content.Blocks, api.BlockClaim{Ref: next.Ref})
		}
		return err
	})
}

// repeatUpload sends the blocks of a hashed file apart from the commit, with those that the server has reported as missing.
func (r *run) repeatUpload(ctx context.Context, current *member, missingHashes []block.Hash) error {
	return r.readMember(ctx, current, func(source io.ReaderAt) (err error) {
		current.blocks = nil
		current.content, err = r.Client.RepeatUpload(ctx, r.Namespace, current.list, source, nil, missingHashes)
		return err
	})
}

// completeOperation follows uploadMember.
func (r *run) completeOperation(operation *api.Operation, current *member) (err error) {
	switch current.info.Kind {
	case localfs.KindDirectory:
		operation.Op = api.OpMkdir
	case localfs.KindSymlink:
		if operation.Target, err = r.Source.ReadLink(current.localPath); err != nil {
			return entryError{err}
		}
		operation.Op = api.OpSymlink
	default:
		operation.Op, operation.Blocks, operation.Pages = api.OpPut, current.content.Blocks, current.content.Pages
		operation.ModifiedTime, operation.IsExecutable = time.Unix(0, current.info.ModifiedTime), current.info.IsExecutable()
	}
	return nil
}

var manifestEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

// formatManifestLine escapes a path as sha256sum does, which marks such a line with a leading backslash.
func formatManifestLine(checksum []byte, filePath string) string {
	escapedPath, marker := manifestEscaper.Replace(filePath), ""
	if escapedPath != filePath {
		marker = `\`
	} else if filePath == "-" { // It would mean standard input.
		escapedPath = "./-"
	}
	return fmt.Sprintf("%s%x  %s\n", marker, checksum, escapedPath)
}
