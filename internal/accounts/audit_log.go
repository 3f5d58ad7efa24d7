package accounts

import (
	"context"
	"encoding/binary"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// AppendAudit appends event with the current time to the audit log, exactly once if it returns nil.
func (c *Client) AppendAudit(ctx context.Context, event *AuditEvent) error {
	_, err := c.executeCommand(ctx, &controlpb.Command{AuditEvent: event})
	return err
}

// AppendAuditEvents appends, in order, those events whose Id is not in the audit log yet. The caller sets Id and UnixMs.
func (c *Client) AppendAuditEvents(ctx context.Context, events []*AuditEvent) error {
	_, err := c.control.Execute(ctx, &controlpb.Command{AuditEvents: events, UnixMs: c.clock.Now().UnixMilli()})
	return err
}

// ListAudit returns up to limit events whose seq exceeds after, oldest first.
func (c *Client) ListAudit(ctx context.Context, after uint64, limit int) (*controlpb.AuditPage, error) {
	var page controlpb.AuditPage
	err := c.control.Router().Call(ctx, clustermap.ControlGroupID, methodListAudit, &controlpb.AuditQuery{After: after, Limit: uint32(limit)}, &page)
	return &page, err
}

// NewEvent returns the audit event of an action of this device.
func (i Identity) NewEvent(action, target, detail string) *AuditEvent {
	return &AuditEvent{User: i.User, DeviceId: i.DeviceID, Action: action, Target: target, Detail: detail}
}

// ApplyAuditEvents stores the events of an accepted command.
func ApplyAuditEvents(batch kv.ReadWriter, command *controlpb.Command) {
	if event := command.AuditEvent; event != nil {
		event.UnixMs = command.UnixMs
		storeAuditEvent(batch, command, event)
	}
	for _, event := range command.AuditEvents {
		if idKey := prefixAuditID + string(event.Id); records.ReadCounter(batch, idKey) == 0 {
			storeAuditEvent(batch, command, event)
			records.WriteCounter(batch, idKey, event.Seq)
			if command.FormatVersion >= 2 {
				ScheduleDeletion(batch, idKey, max(command.UnixMs, event.UnixMs))
			}
		}
	}
}

func storeAuditEvent(batch kv.ReadWriter, command *controlpb.Command, event *AuditEvent) {
	event.Seq, event.Id = records.ReadCounter(batch, keyAuditSeq)+1, nil
	records.WriteCounter(batch, keyAuditSeq, event.Seq)
	records.Write(batch, records.FormatNumberKey(prefixAuditEvent, event.Seq), event)
	if command.FormatVersion >= 2 && event.Seq > maxAuditEvents {
		dropOldestAuditEvent(batch, event.Seq)
	}
}

// dropOldestAuditEvent does so if the log has more than maxAuditEvents up to lastSeq.
func dropOldestAuditEvent(batch kv.ReadWriter, lastSeq uint64) {
	droppedSeq := lastSeq - maxAuditEvents
	if skippedCount := records.ReadCounter(batch, keySkippedAuditSeqs); skippedCount >= droppedSeq {
		return
	} else if skippedCount > 0 {
		firstKey := records.FormatNumberKey(prefixAuditEvent, records.ReadCounter(batch, keyDroppedAuditSeq)+1)
		droppedSeq = records.Scan[AuditEvent](batch, prefixAuditEvent, firstKey, 1)[0].Seq
		records.WriteCounter(batch, keyDroppedAuditSeq, droppedSeq)
	}
	batch.Delete([]byte(records.FormatNumberKey(prefixAuditEvent, droppedSeq)))
}

// auditSeqBitsPerHistory keeps seqs below 2^53. History numbers also grow with the seconds between two histories.
const auditSeqBitsPerHistory = 22

// GetAuditSeqFloor exceeds the seqs of the histories before historyNumber, whose readers may hold cursors of lost events.
// The proposer of the first event after such a loss makes it the Seq of Command.AuditEvent.
func GetAuditSeqFloor(historyNumber uint64) uint64 { return historyNumber << auditSeqBitsPerHistory }

// SkipAuditSeqs makes the next seq exceed floor.
func SkipAuditSeqs(batch kv.ReadWriter, floor uint64) {
	if lastSeq := records.ReadCounter(batch, keyAuditSeq); lastSeq < floor {
		records.WriteCounter(batch, keySkippedAuditSeqs, records.ReadCounter(batch, keySkippedAuditSeqs)+floor-lastSeq)
		records.WriteCounter(batch, keyAuditSeq, floor)
	}
}

// ListHistoriesSinceRestore returns the history IDs that the last restore and the later forced recoveries have audited.
func ListHistoriesSinceRestore(stored kv.Reader) (historyIDs []string) {
	for _, encoded := range stored.ScanReverse([]byte(prefixAuditEvent), kv.PrefixEnd([]byte(prefixAuditEvent))) {
		var event AuditEvent
		if event.UnmarshalVT(encoded) != nil {
			continue
		}
		switch event.Action {
		case "cluster.restore":
			return append(historyIDs, event.Target)
		case "cluster.new_history", "cluster.force_recover":
			historyIDs = append(historyIDs, event.Target)
		}
	}
	return historyIDs
}

func (s queryService) listAudit(ctx context.Context, query *controlpb.AuditQuery) (*controlpb.AuditPage, error) {
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	page := &controlpb.AuditPage{}
	return page, s.replica.View(func(stored kv.Reader) error {
		if page.LastSeq = records.ReadCounter(stored, keyAuditSeq); query.After < page.LastSeq {
			limit := min(max(int(query.Limit), 1), api.MaxListLimit)
			page.Events = records.Scan[AuditEvent](stored, prefixAuditEvent, records.FormatNumberKey(prefixAuditEvent, query.After+1), limit)
			page.HasMore = len(page.Events) > 0 && page.Events[len(page.Events)-1].Seq < page.LastSeq
		}
		for key := range stored.ScanReverse([]byte(prefixAuditEvent), []byte(records.FormatNumberKey(prefixAuditEvent, min(query.After, page.LastSeq)+1))) {
			page.PreviousSeq = binary.BigEndian.Uint64(key[len(prefixAuditEvent):])
			break
		}
		return stored.Err()
	})
}
