package repository

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/crypto/argon2"

	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

// A key object is:
//
//	magic (8 bytes) | format version (4) | salt (16) | sealed (master key (32) | cluster ID) | SHA-256 of the preceding bytes
//
// The checksum tells damage from a wrong password. Every later version keeps the magic, the version and the checksum.
const (
	keyMagic      = "TSDBACKP"
	formatVersion = 1
	keySize       = 32
	saltSize      = 16
	keyHeaderSize = len(keyMagic) + 4 + saltSize
)

var keyNames = []string{keyDirectory + "/0", keyDirectory + "/1"}

var (
	// ErrWrongPassword is returned for an intact key that the password does not open.
	ErrWrongPassword = errors.New("wrong password: TESSERA_BACKUP_PASSWORD is not the key of this repository")
	// ErrNotFound is returned for a location without a key.
	ErrNotFound = errors.New("not a backup repository: it has no keys/0 or keys/1")

	errKeyChecksum = errors.New("it fails its checksum")
)

// derivePasswordKey is Argon2id with the second recommended parameters of RFC 9106. Tests replace it with a faster function.
var derivePasswordKey = func(password string, salt []byte) []byte {
	return argon2.IDKey([]byte(password), salt, 3, 64<<10, 4, keySize)
}

func encodeKeyObject(password string, masterKey []byte, clusterID string) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	header := append(binary.BigEndian.AppendUint32([]byte(keyMagic), formatVersion), salt...)
	encoded := newSealer(derivePasswordKey(password, salt)).appendSealed(slices.Clone(header), slices.Concat(masterKey, []byte(clusterID)), header)
	checksum := sha256.Sum256(encoded)
	return append(encoded, checksum[:]...)
}

// cutKeyChecksum returns the bytes that precede a valid checksum.
func cutKeyChecksum(encoded []byte) ([]byte, error) {
	length := len(encoded) - sha256.Size
	if length < len(keyMagic)+4 || !bytes.HasPrefix(encoded, []byte(keyMagic)) || sha256.Sum256(encoded[:length]) != [sha256.Size]byte(encoded[length:]) {
		return nil, errKeyChecksum
	}
	return encoded[:length], nil
}

func decodeKeyObject(encoded []byte, password string) (masterKey []byte, clusterID string, err error) {
	if encoded, err = cutKeyChecksum(encoded); err != nil {
		return nil, "", err
	}
	if version := binary.BigEndian.Uint32(encoded[len(keyMagic):]); version != formatVersion {
		return nil, "", fmt.Errorf("the repository has format version %d, this release supports %d", version, formatVersion)
	}
	if minSize := keyHeaderSize + sealOverhead + keySize; len(encoded) < minSize {
		return nil, "", fmt.Errorf("the repository's key has %d bytes, expected at least %d", len(encoded), minSize)
	}
	header := encoded[:keyHeaderSize]
	plaintext, err := newSealer(derivePasswordKey(password, header[keyHeaderSize-saltSize:])).openInPlace(slices.Clone(encoded[keyHeaderSize:]), header)
	if err != nil {
		return nil, "", ErrWrongPassword
	}
	return plaintext[:keySize], string(plaintext[keySize:]), nil
}

// Open unlocks the repository in store. It writes nothing.
func Open(ctx context.Context, store objectstore.Store, password string) (*Repository, error) {
	r := &Repository{store: store, ParallelCount: DefaultParallelCount}
	sizes := map[string]int64{}
	if err := store.List(ctx, keyDirectory, func(name string, size int64) error {
		if slices.Contains(keyNames, name) {
			sizes[name] = size
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the repository's keys: %w", err)
	} else if len(sizes) == 0 {
		return nil, ErrNotFound
	}
	for _, name := range keyNames {
		encoded, err := r.readBytes(ctx, object{name, sizes[name]})
		if err == nil {
			if _, err := cutKeyChecksum(encoded); err != nil {
				r.damagedKeys = append(r.damagedKeys, &DamageError{name, err})
			} else if r.keyObject == nil {
				r.keyObject = encoded
			}
		} else if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
			r.damagedKeys = append(r.damagedKeys, damage)
		} else {
			return nil, err
		}
	}
	if r.keyObject == nil {
		return nil, errors.Join(r.damagedKeys[0], r.damagedKeys[1])
	}
	var err error
	r.masterKey, r.ClusterID, err = decodeKeyObject(r.keyObject, password)
	return r, err
}

// checkIsEmpty keeps a new key from hiding the loss of the former one, and a repository from mixing with other files.
func checkIsEmpty(ctx context.Context, store objectstore.Store) error {
	return store.List(ctx, "", func(name string, _ int64) error {
		return fmt.Errorf("%w, and it holds %q; a new repository needs an empty directory or prefix", ErrNotFound, name)
	})
}

// createRepository writes the first copy of a new key. The caller holds the lock.
func createRepository(ctx context.Context, store objectstore.Store, password, clusterID string) (*Repository, error) {
	r := &Repository{store: store, ClusterID: clusterID, masterKey: make([]byte, keySize), damagedKeys: []*DamageError{{Name: keyNames[1]}}}
	rand.Read(r.masterKey)
	r.keyObject = encodeKeyObject(password, r.masterKey, clusterID)
	if err := store.Create(ctx, keyNames[0], r.keyObject); errors.Is(err, fs.ErrExist) {
		return nil, objectstore.ErrLocked // The lease of a bucket admits callers that start simultaneously.
	} else if err != nil {
		return nil, fmt.Errorf("create the repository's key: %w", err)
	}
	return r, nil
}

// repairKeys is the one exception to the rule that no object is written twice.
func (r *Repository) repairKeys(ctx context.Context) error {
	for _, damage := range r.damagedKeys {
		if err := r.putBytes(ctx, damage.Name, r.keyObject); err != nil {
			return err
		}
	}
	r.damagedKeys = nil
	return nil
}
