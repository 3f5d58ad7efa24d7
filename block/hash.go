// Package block defines content-addressed blocks: their hashes, the lists that
// describe a file, and the chunking that splits a file into blocks.
package block

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

const (
	// HashSize is the length of a Hash in bytes.
	HashSize = sha256.Size
	// MaxSize is the largest block that any cluster stores. Blocks are never empty.
	MaxSize = 16 << 20
)

// Hash is the SHA-256 of a block's bytes. Its text form is lowercase hexadecimal.
type Hash [HashSize]byte

// Sum returns the hash of data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// IsZero reports whether h is the zero value, which stands for "no hash".
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns the text form of h.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*HashSize {
		return fmt.Errorf("hash has %d characters, expected %d hexadecimal digits", len(text), 2*HashSize)
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("hash %q is not hexadecimal: %w", text, err)
	}
	return nil
}

// Ref identifies one block of a file.
type Ref struct {
	Hash Hash   `json:"hash"`
	Size uint32 `json:"size"`
}

// Block is a block's reference together with its bytes.
type Block struct {
	Ref
	Data []byte
}

// New hashes data and returns it as a block. The block aliases data.
func New(data []byte) Block {
	return Block{Ref: Ref{Hash: Sum(data), Size: uint32(len(data))}, Data: data}
}

// Verify returns an error unless Data has the size and hash of the reference.
func (b Block) Verify() error {
	if actual := New(b.Data).Ref; actual != b.Ref {
		return fmt.Errorf("block declared as %s (%d bytes) has hash %s (%d bytes)", b.Hash, b.Size, actual.Hash, actual.Size)
	}
	return nil
}
