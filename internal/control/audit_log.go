package control

import (
	"context"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

// AppendAudit appends event with the current time to the audit log, exactly once if it returns nil.
func (c *Client) AppendAudit(ctx context.Context, event *AuditEvent) error {
	_, err := c.executeCommand(ctx, &controlpb.Command{AuditEvent: event})
	return err
}

// AppendAuditEvents appends, in order, those events whose Id is not in the audit log yet. The caller sets Id and UnixMs.
func (c *Client) AppendAuditEvents(ctx context.Context, events []*AuditEvent) error {
	return c.router.Call(ctx, GroupID, methodExecute, &controlpb.Command{AuditEvents: events}, nil)
}

// ListAudit returns up to limit events whose seq exceeds after, oldest first.
func (c *Client) ListAudit(ctx context.Context, after uint64, limit int) (events []*AuditEvent, hasMore bool, err error) {
	var page controlpb.AuditPage
	err = c.router.Call(ctx, GroupID, methodListAudit, &controlpb.AuditQuery{After: after, Limit: uint32(limit)}, &page)
	return page.Events, page.HasMore, err
}

// NewEvent returns the audit event of an action of this device.
func (i Identity) NewEvent(action, target, detail string) *AuditEvent {
	return &AuditEvent{User: i.User, DeviceId: i.DeviceID, Action: action, Target: target, Detail: detail}
}

// applyAuditEvents stores the events of an accepted command.
func applyAuditEvents(batch kv.ReadWriter, command *controlpb.Command) {
	if event := command.AuditEvent; event != nil {
		event.UnixMs = command.UnixMs
		storeAuditEvent(batch, event)
	}
	for _, event := range command.AuditEvents {
		if idKey := prefixAuditID + string(event.Id); readCounter(batch, idKey) == 0 {
			storeAuditEvent(batch, event)
			writeCounter(batch, idKey, event.Seq)
		}
	}
}

func storeAuditEvent(batch kv.ReadWriter, event *AuditEvent) {
	event.Seq, event.Id = readCounter(batch, keyAuditSeq)+1, nil
	writeCounter(batch, keyAuditSeq, event.Seq)
	writeRecord(batch, formatNumberKey(prefixAuditEvent, event.Seq), event)
}
