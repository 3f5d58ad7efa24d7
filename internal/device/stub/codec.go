package stub

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Size is the physical size of every stub. Integers are big-endian:
//
//	  0  magic
//	 16  namespace (8), history key (4), file ID (8), revision (8), content ID (32), size (8), zeros
//	220  CRC-32 of the preceding bytes, by which recoverKey recognizes a stub
//	224  HMAC-SHA-256 of the preceding bytes, under the key of the backing directory
const Size = 256

const (
	magic     = "tessera-stub-1\n\x00"
	crcOffset = macOffset - crc32.Size
	macOffset = Size - sha256.Size
)

// secretKey keeps a user's file from passing for a stub.
type secretKey [32]byte

func (k *secretKey) computeMAC(data []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(data[:macOffset])
	return mac.Sum(nil)
}

func (k *secretKey) encodeStub(placeholder localfs.Placeholder) []byte {
	data := make([]byte, Size)
	_, _ = binary.Encode(data[copy(data, magic):], binary.BigEndian, placeholder) // It has a fixed size, which fits.
	binary.BigEndian.PutUint32(data[crcOffset:], crc32.ChecksumIEEE(data[:crcOffset]))
	copy(data[macOffset:], k.computeMAC(data))
	return data
}

// decodeStub returns nil unless data is a stub under k.
func (k *secretKey) decodeStub(data []byte) *localfs.Placeholder {
	if placeholder := decodeWithoutKey(data); placeholder != nil && hmac.Equal(data[macOffset:], k.computeMAC(data)) {
		return placeholder
	}
	return nil
}

// decodeWithoutKey returns nil unless data is a stub under some key.
func decodeWithoutKey(data []byte) *localfs.Placeholder {
	if len(data) != Size || !bytes.HasPrefix(data, []byte(magic)) || binary.BigEndian.Uint32(data[crcOffset:]) != crc32.ChecksumIEEE(data[:crcOffset]) {
		return nil
	}
	var placeholder localfs.Placeholder
	if _, err := binary.Decode(data[len(magic):], binary.BigEndian, &placeholder); err != nil || placeholder.Size < 0 {
		return nil
	}
	return &placeholder
}

// DecodeForeignStub returns nil unless data is a stub of this namespace under some key.
func (f *Filesystem) DecodeForeignStub(data []byte) *localfs.Placeholder {
	if placeholder := decodeWithoutKey(data); placeholder != nil && placeholder.Namespace == f.namespace {
		return placeholder
	}
	return nil
}

// IsDamagedStub reports whether data, which has replaced a stub without a record, is a part of a stub or zeros.
func (f *Filesystem) IsDamagedStub(data []byte) bool {
	if len(data) > Size {
		return false
	}
	withMagic := slices.Concat([]byte(magic), data[min(len(magic), len(data)):])
	return bytes.HasPrefix(withMagic, data) || f.key.decodeStub(withMagic) != nil || bytes.Count(data, []byte{0}) == len(data)
}
