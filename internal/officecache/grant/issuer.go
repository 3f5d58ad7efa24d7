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

// Issuer derives the keys of grants from the cluster's secret. It is safe for concurrent use.
type Issuer struct {
	clusterSecret []byte
	signingKey    ed25519.PrivateKey
}

// NewIssuer returns the same keys on every gateway that has clusterSecret.
func NewIssuer(clusterSecret []byte) *Issuer {
	issuer := &Issuer{clusterSecret: clusterSecret}
	seed := issuer.deriveKey("signature", nil)
	issuer.signingKey = ed25519.NewKeyFromSeed(seed[:])
	return issuer
}

func (i *Issuer) deriveKey(label string, input []byte) block.Hash {
	mac := hmac.New(sha256.New, i.clusterSecret)
	mac.Write(append([]byte("office cache\x00"+label+"\x00"), input...))
	return block.Hash(mac.Sum(nil))
}

func encodeNamespace(namespace api.NamespaceID) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(namespace))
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
	issued := api.CacheGrant{IDKey: i.deriveKey("block ID", encodeNamespace(request.Namespace))}
	for _, ref := range request.Blocks {
		key := i.DeriveBlockKey(request.Namespace, ref)
		issued.Keys = append(issued.Keys, key[:]...)
	}
	claims := Claims{
		Purpose: request.Purpose, Namespace: request.Namespace, ExpiryUnixMs: request.AuthorizationTime.Add(api.CacheGrantLifetime).UnixMilli(),
		BlocksDigest: block.Sum(issued.EncryptRefs(request.Blocks)), EncryptedDevice: applyCBC(cipher.NewCBCEncrypter, i.deriveKey("device", nil), request.DeviceTokenHash),
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, claims) // It fails only for a type without a fixed size.
	issued.Token = base64.RawURLEncoding.EncodeToString(append(encoded, ed25519.Sign(i.signingKey, encoded)...))
	issued.PrefetchKey = i.deriveKey("prefetch", []byte(issued.Token))
	return issued
}

// DeriveBlockKey returns the key of ref for api.ApplyCacheCipher. It cannot be computed from the hash alone.
func (i *Issuer) DeriveBlockKey(namespace api.NamespaceID, ref block.Ref) [api.CacheKeySize]byte {
	return i.deriveKey("block key", ref.AppendPacked(encodeNamespace(namespace)))
}

// DecryptBlocks returns the references in packed, if token, whose claims Verify returned, names them or is their api.CacheGrant.SignPrefetch.
func (i *Issuer) DecryptBlocks(token string, claims Claims, packed []byte) (block.List, error) {
	grantToken := TrimPrefetch(token)
	prefetchToken := api.CacheGrant{Token: grantToken, PrefetchKey: i.deriveKey("prefetch", []byte(grantToken))}.SignPrefetch(packed)
	if hmac.Equal([]byte(token), []byte(prefetchToken)) {
		claims.BlocksDigest = block.Sum(packed)
	}
	refs, err := claims.ParseBlocks(packed)
	idKey := i.deriveKey("block ID", encodeNamespace(claims.Namespace))
	for index := range refs {
		refs[index].Hash = applyCBC(cipher.NewCBCDecrypter, idKey, refs[index].Hash)
	}
	return refs, err
}

// DecryptDevice returns the Request.DeviceTokenHash of claims.
func (i *Issuer) DecryptDevice(claims Claims) block.Hash {
	return applyCBC(cipher.NewCBCDecrypter, i.deriveKey("device", nil), claims.EncryptedDevice)
}

// applyCBC encrypts or decrypts hash in the manner of api.CacheGrant.EncryptRefs.
func applyCBC(newMode func(cipher.Block, []byte) cipher.BlockMode, key, hash block.Hash) block.Hash {
	blockCipher, _ := aes.NewCipher(key[:]) // It fails only for an invalid key size.
	newMode(blockCipher, make([]byte, aes.BlockSize)).CryptBlocks(hash[:], hash[:])
	return hash
}
