// Package repository copies a cluster's metadata and blocks to encrypted objects, and reads them back.
//
//	keys/0, keys/1   two copies of the master key, which the password encrypts
//	packs/XX/ID      blocks, and a trailer that lists them
//	index/ID         the trailers of many packs; derived data
//	metadata/ID      a part of a stream: the export of a group, the revocations, or the purged blocks
//	points/N-ID      the manifest of restore point N, which names its streams
//	damage/ID        the objects that a verification found damaged
//
// Invariants:
//  1. An object is written once, under a random name, and never deleted. A crash, a full target or
//     a concurrent writer therefore cannot change an earlier restore point.
//  2. A manifest is written last, once each block that its metadata references is in a listed pack or is recorded as purged.
//  3. Memory does not depend on the number of blocks or packs: their lists are sorted on disk, and merged.
//
// docs/contributors/backup-repository.md has the byte layouts.
package repository

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

const (
	keyDirectory      = "keys"
	packDirectory     = "packs"
	indexDirectory    = "index"
	metadataDirectory = "metadata"
	pointDirectory    = "points"
	damageDirectory   = "damage"

	nonceSize = 12
	// sealOverhead is the nonce and the tag.
	sealOverhead = nonceSize + 16
	// maxObjectSize is well above every object that a writer produces.
	maxObjectSize = 64 << 20

	// DefaultParallelCount is the default of Repository.ParallelCount.
	DefaultParallelCount = 16
)

// DamageError reports an object that is missing or does not have the bytes that were written.
type DamageError struct {
	Name  string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("repository object %s is damaged: %v", e.Name, e.Cause)
}

// Repository is an unlocked repository. It is safe for concurrent use.
type Repository struct {
	// ClusterID is that of the only cluster whose backups it holds.
	ClusterID string
	// ParallelCount is the number of packs in transfer, each of which takes about 16 MiB of memory.
	ParallelCount int

	store     objectstore.Store
	masterKey []byte
	// keyObject is the content of an intact key object. damagedKeys lists the copies that differ from it.
	keyObject   []byte
	damagedKeys []*DamageError
	// failedNames holds the objects that repeatRead has found damaged.
	failedNames sync.Map
}

// objectID makes the name of an object unique.
type objectID [16]byte

func newObjectID() (id objectID) {
	rand.Read(id[:])
	return id
}

func (id objectID) getName(directory string) string {
	if directory == packDirectory {
		return fmt.Sprintf("%s/%x/%x", directory, id[:1], id[:])
	}
	return fmt.Sprintf("%s/%x", directory, id[:])
}

// parseObjectName returns false for a file that no writer creates in directory, such as .DS_Store.
func parseObjectName(directory, name string) (id objectID, isValid bool) {
	decoded, _ := hex.DecodeString(name[strings.LastIndexByte(name, '/')+1:])
	copy(id[:], decoded)
	return id, id.getName(directory) == name
}

// object is the result of a listing, and how a manifest names a part.
type object struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// sealer is AES-256-GCM. Its output is: random nonce | ciphertext | tag.
type sealer struct{ aead cipher.AEAD }

func newSealer(key []byte) sealer {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		panic(fmt.Sprintf("key has %d bytes: %v", len(key), err))
	}
	aead, _ := cipher.NewGCM(blockCipher) // AES has the block size that GCM requires.
	return sealer{aead}
}

// getSealer returns a key of its own for each name, so an object does not open under another name.
func (r *Repository) getSealer(name string) sealer {
	key, _ := hkdf.Expand(sha256.New, r.masterKey, name, keySize) // It fails only for a far longer output.
	return newSealer(key)
}

func (s sealer) appendSealed(output, plaintext, associatedData []byte) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	return s.aead.Seal(append(output, nonce[:]...), nonce[:], plaintext, associatedData)
}

// openInPlace overwrites sealed, which the result aliases.
func (s sealer) openInPlace(sealed, associatedData []byte) ([]byte, error) {
	if len(sealed) < sealOverhead {
		return nil, fmt.Errorf("it has %d bytes, expected at least %d", len(sealed), sealOverhead)
	}
	return s.aead.Open(sealed[nonceSize:nonceSize], sealed[:nonceSize], sealed[nonceSize:], associatedData)
}

// putBytes returns an *fs.PathError, which a download does not retry.
func (r *Repository) putBytes(ctx context.Context, name string, data []byte) error {
	if err := r.store.Put(ctx, name, data); err != nil {
		return &fs.PathError{Op: "write repository object", Path: name, Err: err}
	}
	return nil
}

func (r *Repository) putObject(ctx context.Context, name string, plaintext []byte) (object, error) {
	sealed := r.getSealer(name).appendSealed(make([]byte, 0, len(plaintext)+sealOverhead), plaintext, nil)
	return object{name, int64(len(sealed))}, r.putBytes(ctx, name, sealed)
}

func (r *Repository) readBytes(ctx context.Context, stored object) ([]byte, error) {
	if stored.Size <= 0 || stored.Size > maxObjectSize {
		return nil, &DamageError{stored.Name, fmt.Errorf("it has %d bytes, expected 1 to %d", stored.Size, maxObjectSize)}
	}
	data := make([]byte, stored.Size)
	return data, r.readRange(ctx, stored.Name, 0, data)
}

func (r *Repository) readObject(ctx context.Context, stored object) ([]byte, error) {
	data, err := r.readBytes(ctx, stored)
	if err != nil {
		return nil, err
	}
	if data, err = r.getSealer(stored.Name).openInPlace(data, nil); err != nil {
		return nil, &DamageError{stored.Name, err}
	}
	return data, nil
}

// visitObjects calls visit for each object of a directory whose names are IDs.
func (r *Repository) visitObjects(ctx context.Context, directory string, visit func(objectID, object) error) error {
	err := r.store.List(ctx, directory, func(name string, size int64) error {
		if id, isValid := parseObjectName(directory, name); isValid {
			return visit(id, object{name, size})
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("list %s of the repository: %w", directory, err)
	}
	return nil
}

func (r *Repository) listObjects(ctx context.Context, directory string) (objects []object, err error) {
	err = r.visitObjects(ctx, directory, func(_ objectID, stored object) error {
		objects = append(objects, stored)
		return nil
	})
	return objects, err
}
