package cache

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// checkWithNewGrant repeats request with new grants for refs until the cache answers with expectedStatus, because a grant may expire first.
func (o *office) checkWithNewGrant(refs block.List, expectedStatus int, request func(heldGrant) (int, []byte)) (granted heldGrant, body []byte) {
	testcluster.WaitUntil(o.t, "the cache answers "+http.StatusText(expectedStatus), func() bool {
		var err error
		granted, err = o.grantRead(o.alice.Client, refs)
		require.NoError(o.t, err)
		var status int
		status, body = request(granted)
		require.Contains(o.t, []int{expectedStatus, http.StatusUnauthorized, 0}, status)
		return status == expectedStatus
	})
	return granted, body
}

func TestCacheServesOnlyCiphertextAndOnlyForItsGrant(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 2), o.startCache(t.TempDir())
	o.downloadThroughCache(cache, file)
	cache.waitForBlockCount(2)
	readBlocks := func(granted heldGrant) (int, []byte) { return cache.postGrant(api.CacheReadPath, granted, nil) }

	first, body := o.checkWithNewGrant(file.refs[:1], http.StatusOK, readBlocks)
	assert.False(t, bytes.Contains(file.content, body[:32]))
	api.ApplyCacheCipher(first.GetKey(0), body, body)
	assert.True(t, bytes.Equal(file.content[:blockSize], body))
	for _, path := range cache.listBlockFiles() {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.False(t, bytes.Contains(file.content, stored[:32]), "%s holds plaintext", path)
		assert.NotRegexp(t, file.refs[0].Hash.String()+"|"+file.refs[1].Hash.String(), path)
	}

	o.checkWithNewGrant(file.refs[1:], http.StatusForbidden, func(second heldGrant) (int, []byte) {
		return readBlocks(heldGrant{api.CacheGrant{Token: second.Token}, first.Blocks})
	})
	o.checkWithNewGrant(file.refs[:1], http.StatusUnauthorized, func(granted heldGrant) (int, []byte) {
		return cache.postGrant(api.CacheFillPath, granted, nil)
	})
	for _, token := range []string{"", o.alice.Token, first.Token[:len(first.Token)-8] + "AAAAAAAA"} {
		o.checkWithNewGrant(file.refs[:1], http.StatusUnauthorized, func(granted heldGrant) (int, []byte) {
			return readBlocks(heldGrant{api.CacheGrant{Token: token}, granted.Blocks})
		})
	}
	_, err := o.alice.GrantBlocks(t.Context(), o.namespace, api.CacheGrantRequest{IsFill: true, Blocks: []api.BlockClaim{{Ref: file.refs[0]}}})
	assert.Equal(t, api.CodeForbidden, api.GetCode(err), "a fill needs an upload token")
	_, err = o.Connect(first.Token).GetIdentity(t.Context())
	assert.Equal(t, api.CodeUnauthenticated, api.GetCode(err), "a grant is not a device token")
}

func TestPrefetchFetchesOnlySignedBlocksAndServesNothing(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 3), o.startCache(t.TempDir())
	newPrefetch := func(earlier heldGrant, signedRefs block.List) heldGrant {
		return heldGrant{api.CacheGrant{Token: earlier.SignPrefetch(earlier.EncryptRefs(signedRefs))}, earlier.EncryptRefs(file.refs[1:])}
	}
	o.checkWithNewGrant(file.refs[:1], http.StatusNoContent, func(earlier heldGrant) (int, []byte) {
		return cache.postGrant(api.CachePrefetchPath, newPrefetch(earlier, file.refs[2:]), nil)
	})
	testcluster.WaitUntil(t, "the gateway refuses the fetch", func() bool { return cache.getMetric("tessera_cache_fetch_failures_total") > 0 })
	assert.Zero(t, cache.getMetric("tessera_cache_fetched_bytes_total"))

	o.checkWithNewGrant(file.refs[:1], http.StatusNoContent, func(earlier heldGrant) (int, []byte) {
		return cache.postGrant(api.CachePrefetchPath, newPrefetch(earlier, file.refs[1:]), nil)
	})
	cache.waitForBlockCount(2)
	o.checkWithNewGrant(file.refs[:1], http.StatusUnauthorized, func(earlier heldGrant) (int, []byte) {
		return cache.postGrant(api.CacheReadPath, newPrefetch(earlier, file.refs[1:]), nil)
	})
	assert.Zero(t, cache.getMetric("tessera_cache_served_bytes_total"))
}

func TestHashGivesANonMemberNothing(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	file, cache := o.saveFile(o.alice.Client, 1, 2), o.startCache(t.TempDir())
	o.downloadThroughCache(cache, file)
	outsider := o.connectWithCache(o.CreateDevice("bob", "laptop").Token, cache.url)
	ownNamespace := o.CreateNamespace(outsider.Client, "own")
	for namespace, expectedCode := range map[api.NamespaceID]api.Code{o.namespace: api.CodeNamespaceNotFound, ownNamespace: api.CodeNotFound} {
		err := outsider.FetchBlocks(t.Context(), namespace, file.refs, func(index int, _ []byte) error {
			t.Errorf("received block %d", index)
			return nil
		})
		assert.Equal(t, expectedCode, api.GetCode(err))
	}
	assert.Empty(t, outsider.failures, "a refusal is no failure of the cache")
}

func TestRevocationsAndPurgesHoldAtTheCache(t *testing.T) {
	o := startOffice(t, localcluster.Options{})
	cache := o.startCache(t.TempDir())
	for seed, name := range []string{"removed", "revoked", "purged"} {
		device := o.CreateDevice(name, "laptop")
		require.NoError(t, o.alice.SetMember(t.Context(), o.namespace, name, api.RoleViewer))
		file, sdk := o.saveFile(o.alice.Client, seed, 2), o.connectWithCache(device.Token, cache.url)
		o.downloadThroughCache(cache, file)
		held, err := o.grantRead(device.Client, file.refs)
		require.NoError(t, err)

		switch name {
		case "removed":
			err = o.alice.RemoveMember(t.Context(), o.namespace, name)
		case "revoked":
			err = o.Admin.RevokeDevice(t.Context(), name, device.ID)
		default:
			require.NoError(t, o.alice.SetMember(t.Context(), o.namespace, "admin", api.RoleOwner))
			_, err = o.Admin.Purge(t.Context(), o.namespace, file.Path)
		}
		require.NoError(t, err)
		boundTime := time.Now().Add(api.CacheGrantLifetime)

		refusalCodes := []api.Code{api.CodeNamespaceNotFound, api.CodeUnauthenticated, api.CodeNotFound}
		err = sdk.FetchBlocks(t.Context(), o.namespace, file.refs, func(index int, _ []byte) error {
			t.Errorf("%s: received block %d", name, index)
			return nil
		})
		assert.Equal(t, refusalCodes[seed], api.GetCode(err), name)
		err = o.Connect("").FetchEncryptedBlocks(t.Context(), o.namespace, held.Token, api.EncryptedBlockQuery{Blocks: held.Blocks, Indexes: []int{0}}, func(io.Reader) error {
			t.Errorf("%s: a gateway served the held grant", name)
			return nil
		})
		assert.True(t, slices.Contains(refusalCodes, api.GetCode(err)), "%s: %v", name, err)
		time.Sleep(time.Until(boundTime)) // The promise is a time bound. A delay cannot make the check fail.
		status, _ := cache.postGrant(api.CacheReadPath, held, nil)
		assert.Contains(t, []int{http.StatusUnauthorized, 0}, status, name)
	}
}
