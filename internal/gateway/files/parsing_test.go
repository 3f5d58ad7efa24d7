package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

func TestUploadTokenIsBoundToKeyUserHashAndSize(t *testing.T) {
	ref := block.New([]byte("content")).Ref
	token := clustermap.Secret("key").NewUploadTokenSigner("ana").SignRef(ref)
	isValid := func(key, user string, ref block.Ref) bool {
		return clustermap.Secret(key).NewUploadTokenSigner(user).IsValid(api.BlockClaim{Ref: ref, Token: token})
	}
	require.True(t, isValid("key", "ana", ref))
	require.False(t, isValid("other", "ana", ref))
	require.False(t, isValid("key", "ben", ref))
	require.False(t, isValid("key", "ana", block.Ref{Size: ref.Size}))
	require.False(t, isValid("key", "ana", block.Ref{Hash: ref.Hash, Size: 1}))
}
