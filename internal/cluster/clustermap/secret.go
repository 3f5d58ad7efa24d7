package clustermap

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const uploadTokenBytes = 16

// Secret is the cluster's 32-byte key, from which gateways derive tokens, links and IDs. Each derivation starts its
// input with its own label. Clients keep the results, so no derivation may change.
type Secret []byte

// NewSecret returns a random secret.
func NewSecret() Secret {
	secret := make(Secret, 32)
	rand.Read(secret)
	return secret
}

func (s Secret) newMAC() hash.Hash { return hmac.New(sha256.New, s) }

// DeriveAccountSecret returns 160 bits for a device token, an invitation, a share link or the ID of a retried request.
func (s Secret) DeriveAccountSecret(retrySecret string, inputs ...string) string {
	mac := s.newMAC()
	fmt.Fprintf(mac, "secret %q %q", retrySecret, inputs)
	return base32.StdEncoding.EncodeToString(mac.Sum(nil)[:20])
}

// DeriveNamespaceID returns the same ID for every retry of a request, and keeps the device from choosing it.
func (s Secret) DeriveNamespaceID(deviceID, idempotencyKey string) api.NamespaceID {
	mac := s.newMAC()
	mac.Write([]byte("namespace\x00" + deviceID + "\x00" + idempotencyKey))
	return api.NamespaceID(binary.BigEndian.Uint64(mac.Sum(nil)))
}

// SignSharedPage prefixes pageToken with a MAC that binds it to one share link and file.
func (s Secret) SignSharedPage(linkID string, fileID api.FileID, pageToken string) string {
	mac := s.newMAC()
	fmt.Fprintf(mac, "shared page %s %s %s", linkID, fileID, pageToken)
	return fmt.Sprintf("%.16x.%s", mac.Sum(nil), pageToken)
}

// UploadTokenSigner issues and checks one user's upload tokens. A token proves that the
// user once sent a block's bytes. It says nothing about durability, so it never
// expires: a commit pins the block again. It is not safe for concurrent use.
type UploadTokenSigner struct {
	mac    hash.Hash
	prefix []byte
}

// NewUploadTokenSigner returns the signer of the upload tokens of user.
func (s Secret) NewUploadTokenSigner(user string) *UploadTokenSigner {
	prefix := make([]byte, 0, len(user)+2*sha256.Size)
	return &UploadTokenSigner{mac: s.newMAC(), prefix: append(append(prefix, "upload\x00"...), user...)}
}

// SignRef returns the upload token of ref.
func (s *UploadTokenSigner) SignRef(ref block.Ref) string {
	s.mac.Reset()
	s.mac.Write(ref.AppendPacked(s.prefix))
	return base64.RawURLEncoding.EncodeToString(s.mac.Sum(nil)[:uploadTokenBytes])
}

// IsValid reports whether claim has the upload token of its block.
func (s *UploadTokenSigner) IsValid(claim api.BlockClaim) bool {
	return hmac.Equal([]byte(claim.Token), []byte(s.SignRef(claim.Ref)))
}
