// Package replicapb defines the wire and disk messages of the Raft runtime.
package replicapb

import (
	"bytes"
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

// The first byte of a non-empty normal entry gives its kind.
const (
	// KindCommand is followed by a state machine command.
	KindCommand byte = 1
	// KindHashCheck is followed by a KeyRange, which every replica hashes at the entry's index.
	KindHashCheck byte = 2
)

// EncodeHashCheck returns the data of an entry that names keys.
func EncodeHashCheck(keys *KeyRange) []byte {
	encoded, _ := keys.MarshalVT() // never fails
	return append([]byte{KindHashCheck}, encoded...)
}

// DecodeHashCheck reverses EncodeHashCheck. An entry of format version 1 names all keys.
func DecodeHashCheck(data []byte) (*KeyRange, error) {
	keys := new(KeyRange)
	return keys, keys.UnmarshalVT(data[1:])
}

// Contains reports whether key is in the range.
func (r *KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Lower) >= 0 && (len(r.Upper) == 0 || bytes.Compare(key, r.Upper) < 0)
}

// IsNewerThan reports whether m follows other. nil precedes every membership.
func (m *Membership) IsNewerThan(other *Membership) bool {
	if m.GetEpoch() != other.GetEpoch() {
		return m.GetEpoch() > other.GetEpoch()
	}
	return m.GetVersion() > other.GetVersion()
}

// ResolveLineage returns the lineage of the replica.
func (s *AppliedState) ResolveLineage() group.Lineage {
	return group.Lineage(cmp.Or(s.Lineage, s.Membership.GetLineage()))
}

// FindMember returns the member with replicaID, or nil.
func (m *Membership) FindMember(replicaID uint64) *Member {
	for _, member := range m.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// ListVoters returns the members that vote.
func (m *Membership) ListVoters() []*Member {
	voters := make([]*Member, 0, len(m.GetMembers()))
	for _, member := range m.GetMembers() {
		if member.IsVoter {
			voters = append(voters, member)
		}
	}
	return voters
}

// GetPeer returns the node of the member.
func (m *Member) GetPeer() group.Peer { return group.Peer{NodeID: m.NodeId, Address: m.Address} }

// DecodeMembershipChange parses the data of a membership change entry into the
// change for Raft and the resulting membership.
func DecodeMembershipChange(data []byte) (*raftpb.ConfChange, *Membership, error) {
	change, membership := new(raftpb.ConfChange), new(Membership)
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, fmt.Errorf("decode membership change: %w", err)
	}
	if err := membership.UnmarshalVT(change.GetContext()); err != nil {
		return nil, nil, fmt.Errorf("decode membership: %w", err)
	}
	return change, membership, nil
}
