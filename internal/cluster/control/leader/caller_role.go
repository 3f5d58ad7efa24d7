package leader

import (
	"crypto/x509"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// isStorageCertificate reports whether peer, which is nil without TLS, belongs to a storage node. A version 1
// certificate names no role, so it is refused until its node has registered: a gateway must never get a map without the key.
func isStorageCertificate(peer *x509.Certificate, clusterMap *clustermap.Map) (bool, error) {
	if peer == nil {
		return false, nil
	}
	if role := pki.GetRole(peer); role != "" {
		return role == clustermap.RoleStorage, nil
	}
	registered := clusterMap.Nodes[peer.Subject.CommonName]
	if registered == nil {
		return false, rpc.Errorf(rpc.Unavailable, "certificate %q names no role, and its node is not registered yet", peer.Subject.CommonName)
	}
	return registered.Role == clustermap.RoleStorage, nil
}
