package revocations

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// A new history refuses to revoke the last administrator or owner. The cluster map then gives that access a retention ID,
// which makes it another grant in that history and in those that descend from it. In all others, the stored revocation still applies.

// computeDigest returns the key of grant in clustermap.Map.RetainedGrants. It is stored, so it must not change.
func computeDigest(grant accounts.Grant) uint64 {
	fields := fmt.Appendf(nil, "%s\x00%d\x00%s\x00%s\x00%d", grant.Kind, grant.Namespace, grant.User, grant.ID, grant.StartUnixNano)
	if grant.Version != 0 {
		fields = fmt.Appendf(fields, "\x00%s\x00%d\x00%d", grant.Role, grant.FileID, grant.Version)
	}
	hash := sha256.Sum256(fields)
	return binary.BigEndian.Uint64(hash[:])
}

// setRetentionID returns grant as it exists in current.
func setRetentionID(grant accounts.Grant, current *clustermap.Map) accounts.Grant {
	if len(current.RetainedGrants) > 0 {
		grant.RetentionID = current.RetainedGrants[computeDigest(grant)]
	}
	return grant
}

// isRetained reports whether current has retained the access after the revocation of revoked.
func isRetained(revoked accounts.Grant, current *clustermap.Map) bool {
	return setRetentionID(revoked, current).RetentionID > revoked.RetentionID
}
