package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"hash"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const uploadTokenBytes = 16

// tokenSigner issues and checks one user's upload tokens. A token proves that the
// user once sent a block's bytes. It says nothing about durability, so it never
// expires: a commit pins the block again. It is not safe for concurrent use.
type tokenSigner struct {
	mac    hash.Hash
	prefix []byte
}

func newTokenSigner(key []byte, user string) *tokenSigner {
	prefix := make([]byte, 0, len(user)+2*sha256.Size)
	return &tokenSigner{mac: hmac.New(sha256.New, key), prefix: append(append(prefix, "upload\x00"...), user...)}
}

func (s *tokenSigner) signRef(ref block.Ref) string {
	s.mac.Reset()
	s.mac.Write(ref.AppendPacked(s.prefix))
	return base64.RawURLEncoding.EncodeToString(s.mac.Sum(nil)[:uploadTokenBytes])
}

func (s *tokenSigner) isValid(claim api.BlockClaim) bool {
	return hmac.Equal([]byte(claim.Token), []byte(s.signRef(claim.Ref)))
}
