package stub

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// keyPath has the key, followed by its SHA-256.
const keyPath = Directory + "/key"

// readFile returns no data and no error if filePath is absent.
func readFile(filesystem localfs.Filesystem, filePath string) ([]byte, error) {
	file, err := filesystem.Open(filePath)
	if localfs.IsAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
}

// writeFile durably sets the data of filePath in place, without an fsync of its directory.
func writeFile(filesystem localfs.Filesystem, filePath string, data []byte) error {
	file, err := filesystem.OpenWritable(filePath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Sync(), file.Close())
}

func (k *secretKey) encodeKey() []byte {
	checksum := sha256.Sum256(k[:])
	return slices.Concat(k[:], checksum[:])
}

// loadKey reads the key. If that is absent or damaged, the existing stubs get a new one, because they would otherwise be uploaded as files.
func (f *Filesystem) loadKey() error {
	stored, err := readFile(f.Filesystem, keyPath)
	if copy(f.key[:], stored); err != nil || slices.Equal(stored, f.key.encodeKey()) {
		return err
	}
	if f.isReadOnly {
		return errors.New("the key of the stubs is absent or damaged; start the drive again")
	}
	rand.Read(f.key[:])
	if err := f.recoverKey("."); err != nil {
		return err
	}
	if err := writeFile(f.Filesystem, keyPath, f.key.encodeKey()); err != nil {
		return err
	}
	return f.SyncDirectory(Directory)
}

// recoverKey replaces each stub beneath directoryPath with one under the current key. It can be repeated after a crash.
func (f *Filesystem) recoverKey(directoryPath string) error {
	entries, err := f.Filesystem.ReadDirectory(directoryPath)
	for _, entry := range entries {
		switch entryPath := localfs.JoinPath(directoryPath, entry.Name); {
		case err != nil:
		case entry.Kind == localfs.KindDirectory && entryPath != Directory:
			err = f.recoverKey(entryPath)
		case entry.Kind == localfs.KindFile && entry.Size == Size:
			err = f.renewStub(entryPath, entry)
		}
	}
	return errors.Join(err, f.SyncDirectory(directoryPath))
}

func (f *Filesystem) renewStub(stubPath string, current localfs.Info) error {
	data, err := readFile(f.Filesystem, stubPath)
	placeholder := f.DecodeForeignStub(data)
	if err != nil || placeholder == nil {
		return err
	}
	staged := f.newStaged(*placeholder)
	defer staged.Discard()
	if err := writeFile(f.Filesystem, staged.Path, f.key.encodeStub(*placeholder)); err != nil {
		return err
	}
	current.Identity = f.MapIdentity(current.Identity)
	return f.exchangeStaged(staged, stubPath, current)
}
