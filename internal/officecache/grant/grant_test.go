package grant

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

var sampleRequest = Request{
	Purpose: PurposeRead, Namespace: 7, DeviceTokenHash: block.Sum([]byte("token")), AuthorizationTime: time.UnixMilli(1_000_000),
	Blocks: block.List{block.New([]byte("first")).Ref, block.New([]byte("second")).Ref},
}

func TestAnotherGatewayRecoversWhatAGrantHides(t *testing.T) {
	issued, peer := NewIssuer([]byte("secret")).IssueGrant(sampleRequest), NewIssuer([]byte("secret"))
	claims, err := Verify(peer.GetPublicKey(), issued.Token, PurposeRead)
	require.NoError(t, err)
	assert.Equal(t, sampleRequest.Namespace, claims.Namespace)
	assert.Equal(t, sampleRequest.AuthorizationTime.Add(api.CacheGrantLifetime), claims.GetExpiry())
	assert.NotEqual(t, sampleRequest.DeviceTokenHash, claims.EncryptedDevice)
	assert.Equal(t, sampleRequest.DeviceTokenHash, peer.DecryptDevice(claims))
	packed := issued.EncryptRefs(sampleRequest.Blocks)
	encrypted, err := claims.ParseBlocks(packed)
	require.NoError(t, err)
	decrypted, err := peer.DecryptBlocks(issued.Token, claims, packed)
	require.NoError(t, err)
	assert.Equal(t, sampleRequest.Blocks, decrypted)
	for index, ref := range sampleRequest.Blocks {
		assert.NotEqual(t, ref.Hash, encrypted[index].Hash)
		assert.NotEqual(t, issued.GetKey(index), peer.DeriveBlockKey(sampleRequest.Namespace+1, ref))
		assert.Equal(t, issued.GetKey(index), peer.DeriveBlockKey(sampleRequest.Namespace, ref))
	}
	assert.NotEqual(t, issued.GetKey(0), issued.GetKey(1))
}

func TestGrantHoldsOnlyForItsClusterPurposeAndBlocks(t *testing.T) {
	issuer, foreign := NewIssuer([]byte("secret")), NewIssuer([]byte("another secret"))
	issued := issuer.IssueGrant(sampleRequest)
	assert.NotEqual(t, issued.Keys, foreign.IssueGrant(sampleRequest).Keys)
	_, err := Verify(foreign.GetPublicKey(), issued.Token, PurposeRead)
	assert.ErrorIs(t, err, ErrInvalid)
	_, err = Verify(nil, issued.Token, PurposeRead)
	assert.ErrorIs(t, err, ErrInvalid)
	_, err = Verify(issuer.GetPublicKey(), issued.Token, PurposeFill)
	assert.ErrorIs(t, err, ErrInvalid)
	claims, err := Verify(issuer.GetPublicKey(), issued.Token, PurposeRead)
	require.NoError(t, err)
	_, err = claims.ParseBlocks(issued.EncryptRefs(sampleRequest.Blocks[:1]))
	assert.ErrorIs(t, err, errOtherBlocks)

	signed, err := base64.RawURLEncoding.DecodeString(issued.Token)
	require.NoError(t, err)
	for index := range signed {
		signed[index] ^= 1
		_, err := Verify(issuer.GetPublicKey(), base64.RawURLEncoding.EncodeToString(signed), PurposeRead)
		assert.ErrorIs(t, err, ErrInvalid, "byte %d", index)
		signed[index] ^= 1
	}
}

func TestPrefetchTokenNamesOnlyTheBlocksThatItsDeviceSigned(t *testing.T) {
	issuer := NewIssuer([]byte("secret"))
	issued, refs := issuer.IssueGrant(sampleRequest), block.List{block.New([]byte("third")).Ref}
	packed := issued.EncryptRefs(refs)
	token := issued.SignPrefetch(packed)
	_, err := Verify(issuer.GetPublicKey(), token, PurposeRead)
	assert.ErrorIs(t, err, ErrInvalid, "it is no grant")
	claims, err := Verify(issuer.GetPublicKey(), TrimPrefetch(token), PurposeRead)
	require.NoError(t, err)
	decrypted, err := issuer.DecryptBlocks(token, claims, packed)
	require.NoError(t, err)
	assert.Equal(t, refs, decrypted)
	for _, other := range []string{issued.Token, issued.SignPrefetch(nil), api.CacheGrant{Token: issued.Token}.SignPrefetch(packed)} {
		_, err = issuer.DecryptBlocks(other, claims, packed)
		assert.ErrorIs(t, err, errOtherBlocks)
	}
}

func FuzzVerifyAcceptsNoOtherClaims(f *testing.F) {
	issuer := NewIssuer([]byte("secret"))
	validToken := issuer.IssueGrant(sampleRequest).Token
	expected, err := Verify(issuer.GetPublicKey(), validToken, PurposeRead)
	require.NoError(f, err)
	f.Add(validToken)
	f.Add(validToken[:40])
	f.Fuzz(func(t *testing.T, token string) {
		if claims, err := Verify(issuer.GetPublicKey(), token, PurposeRead); err == nil {
			assert.Equal(t, expected, claims)
		}
	})
}
