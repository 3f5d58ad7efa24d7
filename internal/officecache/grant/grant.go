// Package grant encodes the signed statement with which a gateway lets a device use an office cache.
//
// A token is the unpadded URL-safe Base64 of these fields. Integers are big-endian.
//
//	purpose (1) | namespace (8) | expiry in Unix ms (8) | SHA-256 of the packed block list (32) | device (32) | Ed25519 signature (64)
package grant

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Purpose is the one operation that a grant allows. A change of the token's layout needs new values.
type Purpose uint8

// The purposes of a grant.
const (
	PurposeRead Purpose = 1
	PurposeFill Purpose = 2
)

// Errors of Verify, Claims.ParseBlocks and the checks of an expiry.
var (
	ErrInvalid = api.NewProblem(api.CodeUnauthenticated, `the request has no "Authorization: Grant TOKEN" header that this cluster signed for this operation`)
	ErrExpired = api.NewProblem(api.CodeUnauthenticated, "the grant has expired")

	errOtherBlocks = api.NewProblem(api.CodeForbidden, "the block list is not the one that the grant names")
)

// Claims is the signed part of a token.
type Claims struct {
	Purpose      Purpose
	Namespace    api.NamespaceID
	ExpiryUnixMs int64
	BlocksDigest block.Hash
	// EncryptedDevice lets a gateway, and no cache, identify the device.
	EncryptedDevice block.Hash
}

// GetExpiry returns the cluster time at which a cache stops honouring the grant.
func (c Claims) GetExpiry() time.Time { return time.UnixMilli(c.ExpiryUnixMs) }

// ParseBlocks decodes packed if it is the block list that the grant names.
func (c Claims) ParseBlocks(packed []byte) (block.List, error) {
	if block.Sum(packed) != c.BlocksDigest {
		return nil, errOtherBlocks
	}
	return block.UnpackList(packed)
}

// GetToken returns the grant in the Authorization header of request, or "".
func GetToken(request *http.Request) string {
	if token, hasScheme := strings.CutPrefix(request.Header.Get("Authorization"), api.CacheGrantScheme); hasScheme {
		return token
	}
	return ""
}

// TrimPrefetch returns token without the suffix that api.CacheGrant.SignPrefetch adds.
func TrimPrefetch(token string) string {
	token, _, _ = strings.Cut(token, ".")
	return token
}

// Verify returns the claims of token if the owner of publicKey signed it for purpose. The caller checks the expiry.
func Verify(publicKey ed25519.PublicKey, token string, purpose Purpose) (claims Claims, err error) {
	signed, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return Claims{}, ErrInvalid
	}
	size, err := binary.Decode(signed, binary.BigEndian, &claims)
	if err != nil || claims.Purpose != purpose || len(publicKey) != ed25519.PublicKeySize || !ed25519.Verify(publicKey, signed[:size], signed[size:]) {
		return Claims{}, ErrInvalid
	}
	return claims, nil
}
