package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// recordDamage keeps description for ListDamageAlarms, for as long as r is open. It does nothing for a nil replica.
func (r *replica) recordDamage(description string) {
	if r != nil {
		r.damage.Store(&description)
	}
}

// recordRefusedDamage ignores a nil refusal, and one with another cause.
func (r *replica) recordRefusedDamage(refusal *journalpb.Refusal) {
	if api.Code(refusal.GetCode()) == api.CodeInternal {
		r.recordDamage(refusal.Detail)
	}
}

// ListDamageAlarms describes the last damaged value that each replica of this node has met.
func (s *Service) ListDamageAlarms() (alarms []string) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		if description := s.replicas[id].damage.Load(); description != nil && s.replicas[id].isOpen() {
			alarms = append(alarms, fmt.Sprintf("group %d has damaged metadata; run tessera fsck: %s", id, *description))
		}
	}
	return alarms
}

// FindDamagedRecords checks the revisions, journal entries and page lists of shard, in queries of bounded cost, until it has found limit damaged ones.
func (c *Client) FindDamagedRecords(ctx context.Context, shard, limit int) (records []api.FsckRecord, err error) {
	for pageToken, hasMore := "", true; hasMore; hasMore = pageToken != "" && len(records) < limit {
		answer, err := c.queryWithCoverage(ctx, shard, &journalpb.Query{
			Type: journalpb.Query_FIND_REVISIONS, ChecksRecords: true, Limit: clampToUint32(limit - len(records)), PageToken: pageToken,
		})
		if err != nil {
			return nil, err
		}
		for _, compact := range answer.DamagedRecords {
			records = append(records, api.FsckRecord{Namespace: api.NamespaceID(compact.Namespace), NamespaceName: compact.NamespaceName, Description: compact.Description})
		}
		pageToken = answer.NextPageToken
	}
	return records, nil
}
