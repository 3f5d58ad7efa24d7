package grant

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Issuer holds the keys that a gateway derives from the cluster's secret. It is safe for concurrent use.
type Issuer struct {
	signingKey                  ed25519.PrivateKey
	blockKeySecret              []byte
	blockIDCipher, deviceCipher hashCipher
}

// NewIssuer returns the same keys on every gateway that has clusterSecret.
func NewIssuer(clusterSecret []byte) *Issuer {
	deriveKey := func(label string) []byte { return computeMAC(clusterSecret, []byte("office cache\x00"+label)) }
	return &Issuer{
		signingKey: ed25519.NewKeyFromSeed(deriveKey("signature")), blockKeySecret: deriveKey("block key"),
		blockIDCipher: newHashCipher(deriveKey("block ID")), deviceCipher: newHashCipher(deriveKey("device")),
	}
}

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// GetPublicKey returns the key for Verify.
func (i *Issuer) GetPublicKey() ed25519.PublicKey { return i.signingKey.Public().(ed25519.PublicKey) }

// Request describes a grant that the gateway has authorized.
type Request struct {
	Purpose   Purpose
	Namespace api.NamespaceID
	// DeviceTokenHash is the SHA-256 of the device's bearer token.
	DeviceTokenHash block.Hash
	// AuthorizationTime is a cluster time before the checks of the device's access.
	AuthorizationTime time.Time
	Blocks            block.List
}

// IssueGrant returns the signed grant, and the keys of its blocks.
func (i *Issuer) IssueGrant(request Request) api.CacheGrant {
	var issued api.CacheGrant
	for _, ref := range request.Blocks {
		key := i.DeriveBlockKey(ref)
		issued.Keys = append(issued.Keys, key[:]...)
		issued.Blocks = block.Ref{Hash: i.blockIDCipher.encrypt(ref.Hash), Size: ref.Size}.AppendPacked(issued.Blocks)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, Claims{ // It fails only for a type without a fixed size.
		Purpose: request.Purpose, Namespace: request.Namespace, ExpiryUnixMs: request.AuthorizationTime.Add(api.CacheGrantLifetime).UnixMilli(),
		BlocksDigest: block.Sum(issued.Blocks), EncryptedDevice: i.deviceCipher.encrypt(request.DeviceTokenHash),
	})
	issued.Token = base64.RawURLEncoding.EncodeToString(append(encoded, ed25519.Sign(i.signingKey, encoded)...))
	return issued
}

// DeriveBlockKey returns the key of ref for api.ApplyCacheCipher. It cannot be computed from the hash alone.
func (i *Issuer) DeriveBlockKey(ref block.Ref) [api.CacheKeySize]byte {
	return [api.CacheKeySize]byte(computeMAC(i.blockKeySecret, ref.AppendPacked(nil)))
}

// DecryptRef returns the reference for an element of Claims.ParseBlocks.
func (i *Issuer) DecryptRef(encrypted block.Ref) block.Ref {
	return block.Ref{Hash: i.blockIDCipher.decrypt(encrypted.Hash), Size: encrypted.Size}
}

// DecryptDevice returns the Request.DeviceTokenHash of claims.
func (i *Issuer) DecryptDevice(claims Claims) block.Hash {
	return i.deviceCipher.decrypt(claims.EncryptedDevice)
}

// hashCipher encrypts SHA-256 hashes deterministically, so that a cache can compare them but cannot test them against a known file.
// CBC needs no IV here, because distinct hashes differ in their first half. The grant's signature authenticates the result.
type hashCipher struct{ blockCipher cipher.Block }

func newHashCipher(key []byte) hashCipher {
	blockCipher, _ := aes.NewCipher(key) // It fails only for an invalid key size.
	return hashCipher{blockCipher}
}

func (c hashCipher) encrypt(hash block.Hash) block.Hash {
	cipher.NewCBCEncrypter(c.blockCipher, make([]byte, aes.BlockSize)).CryptBlocks(hash[:], hash[:])
	return hash
}

func (c hashCipher) decrypt(hash block.Hash) block.Hash {
	cipher.NewCBCDecrypter(c.blockCipher, make([]byte, aes.BlockSize)).CryptBlocks(hash[:], hash[:])
	return hash
}
