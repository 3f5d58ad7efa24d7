package node

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestCachedRemovalAllowsOnlyLeaderDiscoveryAndHeartbeats(t *testing.T) {
	var authorizer PeerAuthorizer
	authorizer.SetRegistry(func(string) Registration { return Registration{Role: RoleStorage, IsRemoved: true} })
	for _, certifiedRoles := range [][]string{{string(RoleStorage)}, nil} {
		peer := &x509.Certificate{Subject: pkix.Name{CommonName: "storage-0", OrganizationalUnit: certifiedRoles}}
		for method := range rpc.Method(1000) {
			err := authorizer.authorizeMethod(peer, method)
			if method == MethodHeartbeat || method == methodListLeaders {
				require.NoError(t, err, "only the leader knows whether the node was imported")
			} else {
				require.Equal(t, rpc.Unavailable, rpc.GetCode(err), "method %d", method)
			}
		}
	}
}
