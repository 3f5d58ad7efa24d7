package api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/block"
)

// The protocol of office caches; docs/contributors/office-cache.md describes it.
const (
	// CacheClusterVersion is the first cluster version that has office caches.
	CacheClusterVersion = 4
	// CacheGrantLifetime is the time for which a cache honours a grant. It is the bound within which a download ends after a revocation or a purge.
	CacheGrantLifetime = 2 * time.Second
	// CachePrefetchLifetime is how long after its expiry a grant still lets a cache start a fetch. That extends no access:
	// the gateway authorizes the fetch like a download of the grant's device, and the cache serves the blocks only for a new grant.
	CachePrefetchLifetime = 30 * time.Second
	// CacheKeySize is the length of one block's key in CacheGrant.Keys.
	CacheKeySize = 32
	// CacheGrantScheme precedes CacheGrant.Token in an Authorization header.
	CacheGrantScheme = "Grant "

	// MediaTypeEncryptedBlocks is the concatenation of blocks that ApplyCacheCipher has encrypted, without frames.
	MediaTypeEncryptedBlocks = "application/vnd.tessera.encrypted-blocks.v1"
	// HeaderCacheURL has Identity.CacheURL, if that is set, in a gateway's HTTP responses to a device.
	HeaderCacheURL = "Tessera-Cache-Url"
	// HeaderCacheShared is "true" in a cache's response that waits for a fetch which another client monitors.
	HeaderCacheShared = "Tessera-Cache-Shared"

	// These are the endpoints of a cache. Each body starts with the result of CacheGrant.EncryptRefs.
	CachePrefetchPath = "/v1/cache/prefetch"
	CacheReadPath     = "/v1/cache/read"
	CacheFillPath     = "/v1/cache/fill"
)

// CacheGrantRequest names the blocks of a grant.
type CacheGrantRequest struct {
	Blocks []BlockClaim `json:"blocks"`
	// IsFill requests a grant to store the blocks in a cache, instead of one to read them. Each block then needs its upload token.
	IsFill bool `json:"fill,omitempty"`
}

// CacheGrant lets its holder read blocks from an office cache, or store them there, for CacheGrantLifetime.
type CacheGrant struct {
	Token string `json:"token"`
	// Keys has the key of each block. A device never sends it, or the two that follow, to the cache.
	Keys []byte `json:"keys"`
	// IDKey encrypts the hashes of the namespace.
	IDKey block.Hash `json:"id_key"`
	// PrefetchKey belongs to Token; see SignPrefetch.
	PrefetchKey block.Hash `json:"prefetch_key"`
	// CacheURL is Identity.CacheURL, from which a device that only uses its cache learns of a change.
	CacheURL string `json:"cache_url,omitempty"`
}

// GetKey returns the key of the block at index.
func (g CacheGrant) GetKey(index int) [CacheKeySize]byte {
	return [CacheKeySize]byte(g.Keys[index*CacheKeySize:])
}

// EncryptRefs returns the packed list of refs with an ID in place of each hash, so that a cache can compare blocks but cannot test
// them against a known file. The ID is the hash in AES-256-CBC, which needs no IV because distinct hashes differ in their first half.
func (g CacheGrant) EncryptRefs(refs block.List) []byte {
	blockCipher, _ := aes.NewCipher(g.IDKey[:]) // It fails only for an invalid key size.
	packed := refs.Pack()
	for ref := range slices.Chunk(packed, block.PackedRefSize) {
		cipher.NewCBCEncrypter(blockCipher, make([]byte, aes.BlockSize)).CryptBlocks(ref[:block.HashSize], ref[:block.HashSize])
	}
	return packed
}

// SignPrefetch returns a token with which a cache can fetch, but not serve, other blocks of the grant's namespace.
// packedBlocks is their result of EncryptRefs. The fetch then overlaps the request for their own grant.
func (g CacheGrant) SignPrefetch(packedBlocks []byte) string {
	mac := hmac.New(sha256.New, g.PrefetchKey[:])
	mac.Write(packedBlocks)
	return g.Token + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// EncryptedBlockQuery selects blocks of a grant.
type EncryptedBlockQuery struct {
	// Blocks is the result of CacheGrant.EncryptRefs.
	Blocks  []byte `json:"blocks"`
	Indexes []int  `json:"indexes"`
}

// CacheVerifier is what a cache needs to check grants. It is not secret.
type CacheVerifier struct {
	// PublicKey is an Ed25519 key.
	PublicKey []byte `json:"public_key"`
	// Time is the cluster's time, to which the expiry of a grant refers.
	Time time.Time `json:"time"`
}

// ApplyCacheCipher encrypts or decrypts one whole block with AES-256-CTR. destination may be source.
// The counter starts at zero because each key belongs to one plaintext. The block's hash authenticates the result.
func ApplyCacheCipher(key [CacheKeySize]byte, destination, source []byte) {
	blockCipher, _ := aes.NewCipher(key[:]) // It fails only for an invalid key size.
	cipher.NewCTR(blockCipher, make([]byte, aes.BlockSize)).XORKeyStream(destination, source)
}

// NormalizeCacheURL validates the base URL of a cache, and returns it without surrounding spaces or a final slash.
func NormalizeCacheURL(text string) (string, error) {
	normalized := strings.TrimRight(strings.TrimSpace(text), "/")
	parsed, err := url.Parse(normalized)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.User != nil || strings.ContainsAny(normalized, "?#") {
		return "", fmt.Errorf("cache URL %q does not have the form http://HOST:PORT or https://HOST:PORT", text)
	}
	return normalized, nil
}
