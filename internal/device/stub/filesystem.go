// Package stub stores the files of an on-demand directory. Invariants:
//
//  1. A file is a stub or complete, never sparse. One becomes the other only by an exchange with a durable file.
//  2. Filesystem reports the size of a stub's content, and never opens a stub, so no reader can take its bytes for content.
//  3. Each removal, rename, hydration and truncation by an application has a record before it happens.
//     The engine commits no deletion, and no change of a stub, without one. A lost record returns a file or makes a conflict copy.
//  4. A hydration or an eviction keeps localfs.Info.Identity.
//
// See journal/stubs.md.
package stub

import (
	"cmp"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Directory has the key, the records and the staged files. Its presence marks an on-demand directory.
const Directory = names.StateDirectory + "/stubs"

const temporarySuffix = ".partial"

// Config holds the dependencies of a Filesystem.
type Config struct {
	// Filesystem is the backing directory. The caller has it to itself, unless IsReadOnly is set.
	Filesystem localfs.Filesystem
	Namespace  api.NamespaceID
	// Server is used by StageContent.
	Server transfer.Server
	// ReadCache may be nil. Hydration reuses its blocks, and a purge deletes them.
	ReadCache transfer.ReadCache
	// IsReadOnly writes nothing to Directory.
	IsReadOnly bool
}

// Filesystem decorates a backing directory. It needs no running engine, and is safe for concurrent use.
type Filesystem struct {
	localfs.Filesystem
	namespace     api.NamespaceID
	isReadOnly    bool
	key           secretKey
	log           *recordLog
	transfers     *transfer.Manager
	hydratedLists listCache
	// compactionMutex keeps the file of log open during an fsync.
	compactionMutex sync.RWMutex
	stagedCount     atomic.Uint64
	hasSavedScan    atomic.Bool
	placeholders    placeholderCache
	// guards has the localfs.Fingerprint of each target of ReplaceInPlace.
	guards      sync.Map
	requestScan atomic.Pointer[func(path string, isRecursive bool)]
}

// Open makes config.Filesystem an on-demand directory, or opens one.
func Open(config Config) (_ *Filesystem, err error) {
	f := &Filesystem{Filesystem: config.Filesystem, namespace: config.Namespace, isReadOnly: config.IsReadOnly}
	f.transfers = &transfer.Manager{Server: config.Server, Namespace: config.Namespace, Filesystem: config.Filesystem, ReadCache: config.ReadCache}
	if !config.IsReadOnly {
		if err := localfs.MakeDirectories(f.Filesystem, Directory); err != nil {
			return nil, err
		}
		if err := f.removeTemporaryFiles(); err != nil {
			return nil, err
		}
	}
	if f.log, err = openLog(f.Filesystem, config.IsReadOnly); err != nil {
		return nil, err
	}
	// A killed process may have left records that are not durable, and applications now write to the files that it hydrated.
	_ = f.SyncRecords() // A full volume must still open. The next call repeats the fsync.
	if err := f.loadKey(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Filesystem) removeTemporaryFiles() error {
	entries, err := f.Filesystem.ReadDirectory(Directory)
	for _, entry := range entries {
		if strings.Contains(entry.Name, temporarySuffix) {
			err = errors.Join(err, f.RemoveFile(Directory+"/"+entry.Name))
		}
	}
	return err
}

// Close makes the records durable. It does not close the backing directory.
func (f *Filesystem) Close() error {
	err := f.SyncRecords()
	f.compactionMutex.Lock()
	defer f.compactionMutex.Unlock()
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	if f.log.file != nil {
		err, f.log.file = errors.Join(err, f.log.file.Close()), nil
	}
	return err
}

// SetScanRequester makes InstallStaged report its changes to requestScan.
func (f *Filesystem) SetScanRequester(requestScan func(path string, isRecursive bool)) {
	f.requestScan.Store(&requestScan)
}

// EncodeStub returns the bytes of a stub of this directory.
func (f *Filesystem) EncodeStub(placeholder localfs.Placeholder) []byte {
	return f.key.encodeStub(placeholder)
}

// ReadPlaceholder returns nil unless source, a file of the backing directory, is a stub.
func (f *Filesystem) ReadPlaceholder(source io.ReaderAt) (*localfs.Placeholder, error) {
	var data [Size + 1]byte
	count, err := source.ReadAt(data[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return f.key.decodeStub(data[:count]), nil
}

// describeFile returns the logical form of physical, the metadata of file.
func (f *Filesystem) describeFile(file localfs.File, physical localfs.Info) (info localfs.Info, err error) {
	info = physical
	if info.Identity = f.MapIdentity(info.Identity); info.Size != Size {
		return info, nil
	}
	if info.Placeholder, err = f.ReadPlaceholder(file); info.Placeholder != nil {
		info.Size = info.Placeholder.Size
	}
	return info, err
}

// describeEntry returns the logical form of physical, the metadata of entryPath.
func (f *Filesystem) describeEntry(entryPath string, physical localfs.Info) (localfs.Info, error) {
	if physical.Kind != localfs.KindFile || physical.Size != Size {
		physical.Identity = f.MapIdentity(physical.Identity)
		return physical, nil
	}
	if placeholder := f.placeholders.findPlaceholder(physical); placeholder != nil {
		physical.Identity, physical.Size, physical.Placeholder = f.MapIdentity(physical.Identity), placeholder.Size, placeholder
		return physical, nil
	}
	file, err := f.Filesystem.Open(entryPath)
	if err != nil {
		return localfs.Info{}, err
	}
	defer file.Close()
	opened, err := file.Stat() // Another inode may have taken entryPath.
	if err != nil {
		return localfs.Info{}, err
	}
	if opened.Name = physical.Name; opened.Fingerprint() == physical.Fingerprint() {
		opened = physical
	}
	info, err := f.describeFile(file, opened)
	f.placeholders.addPlaceholder(opened, info.Placeholder)
	return info, err
}

// Stat implements localfs.Filesystem.
func (f *Filesystem) Stat(entryPath string) (localfs.Info, error) {
	physical, err := f.Filesystem.Stat(entryPath)
	if err != nil {
		return localfs.Info{}, err
	}
	return f.describeEntry(entryPath, physical)
}

// ReadDirectory implements localfs.Filesystem.
func (f *Filesystem) ReadDirectory(directoryPath string) ([]localfs.Info, error) {
	physicalEntries, err := f.Filesystem.ReadDirectory(directoryPath)
	if err != nil {
		return nil, err
	}
	entries := physicalEntries[:0]
	for _, physical := range physicalEntries {
		if entry, err := f.describeEntry(localfs.JoinPath(directoryPath, physical.Name), physical); err == nil {
			entries = append(entries, entry)
		} else if _, directoryErr := f.Filesystem.Stat(directoryPath); !localfs.IsAbsent(err) || directoryErr != nil {
			return nil, err
		}
	}
	return entries, nil
}

// Open returns localfs.ErrNotPresent for a stub.
func (f *Filesystem) Open(filePath string) (localfs.File, error) {
	file, err := f.Filesystem.Open(filePath)
	if err != nil {
		return nil, err
	}
	physical, err := file.Stat()
	var info localfs.Info
	if err == nil {
		info, err = f.describeFile(file, physical)
	}
	if err == nil && info.Placeholder != nil {
		err = localfs.ErrNotPresent
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	if info.Identity != physical.Identity {
		return aliasedFile{file, info.Identity}, nil
	}
	return file, nil
}

type aliasedFile struct {
	localfs.File
	identity uint64
}

func (a aliasedFile) Stat() (localfs.Info, error) {
	info, err := a.File.Stat()
	info.Identity = a.identity
	return info, err
}

// ReplaceInPlace calls install, which exchanges the file at stagedPath with the one at targetPath, and has the two exchange their identities too.
// The exchange fails with localfs.ErrChanged unless targetPath is closed and has expected. The drive opens no file
// during an Exchange, so an eviction never causes a conflict copy.
func (f *Filesystem) ReplaceInPlace(stagedPath, targetPath string, expected localfs.Fingerprint, install func() error) error {
	staged, stagedErr := f.Filesystem.Stat(stagedPath)
	target, targetErr := f.Filesystem.Stat(targetPath)
	if err := cmp.Or(stagedErr, targetErr); localfs.IsAbsent(err) || err == nil && f.MapIdentity(target.Identity) != expected.Identity {
		return localfs.ErrChanged
	} else if err != nil {
		return err
	}
	f.guards.Store(targetPath, expected)
	defer f.guards.Delete(targetPath)
	f.aliasIdentity(staged, expected.Identity)
	if err := install(); err != nil {
		f.aliasIdentity(staged, staged.Identity)
		return err
	}
	f.aliasIdentity(target, staged.Identity) // It may yet become a conflict copy.
	return nil
}

// aliasIdentity makes the file with the metadata physical report identity. It does nothing on a volume that may reuse the identity of that file.
func (f *Filesystem) aliasIdentity(physical localfs.Info, identity uint64) {
	if !physical.HasWeakIdentity {
		f.log.addAlias(physical.Identity, identity)
	}
}

// Exchange implements localfs.Filesystem.
func (f *Filesystem) Exchange(stagedPath, targetPath string) error {
	if expected, isGuarded := f.guards.LoadAndDelete(targetPath); isGuarded {
		if f.IsOpen(targetPath, localfs.OpenForReading) {
			return localfs.ErrChanged
		}
		if _, err := localfs.StatExpected(f, targetPath, expected.(localfs.Fingerprint)); err != nil {
			return err
		}
	}
	return f.Filesystem.Exchange(stagedPath, targetPath)
}
