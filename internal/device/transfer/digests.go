package transfer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"

	"github.com/tessera-drive/tessera/block"
)

// digest is the GMAC of a block under a random key of this process. Neither ever leaves the process, so
// two different blocks have the same digest with a probability below 2^-100, whoever chose them.
type digest [16]byte

var getDigestCipher = sync.OnceValue(func() cipher.AEAD {
	var key [16]byte
	rand.Read(key[:])
	blockCipher, _ := aes.NewCipher(key[:]) // It fails only for an invalid key size.
	gcm, _ := cipher.NewGCM(blockCipher)    // It fails only for another block size.
	return gcm
})

func computeDigest(data []byte) (result digest) {
	var nonce [12]byte
	getDigestCipher().Seal(result[:0], nonce[:], nil, data)
	return result
}

// knownHashes recognizes the blocks whose SHA-256 this process has computed, at a fraction of its cost. The zero value is ready, and it is safe for concurrent use.
type knownHashes struct{ hashByDigest sync.Map }

// addBlock takes data whose hash has just been computed or verified.
func (k *knownHashes) addBlock(hash block.Hash, data []byte) {
	k.hashByDigest.Store(computeDigest(data), hash)
}

// computeHash returns block.Sum(data).
func (k *knownHashes) computeHash(data []byte) block.Hash {
	if hash, isKnown := k.hashByDigest.Load(computeDigest(data)); isKnown {
		return hash.(block.Hash)
	}
	return block.Sum(data)
}
