package clustermap

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
)

// The expected values are HMAC-SHA256 of the inputs of version 1, computed outside Go.
func TestDerivationsMatchVersion1(t *testing.T) {
	secret := Secret("key")
	assert.Equal(t, "HUZXDQ22ROTUFTS3XOQ3PJYFGFGGSEBW", secret.DeriveAccountSecret("retry", "device token", "ana"))
	assert.Equal(t, api.NamespaceID(0xc9a8e9d400b65748), secret.DeriveNamespaceID("device", "retry"))
	assert.Equal(t, "2b27c48ca0e6e252177581a40f29b5df.page", secret.SignSharedPage("link", 7, "page"))
}
