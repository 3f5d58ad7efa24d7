package independent

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// auditEvent holds the fields that identify an action.
type auditEvent struct{ Action, Target, Detail string }

// auditedAction is a request that was acknowledged, or that has an unknown outcome and no idempotency key.
type auditedAction struct {
	auditEvent
	IsAcknowledged bool
}

// unrecordedActions are caused by the cluster itself or by the CLI, whose requests the record lacks.
var unrecordedActions = []string{"cluster.balance", "cluster.backup", "cluster.finalize"}

// buildAuditEvent returns the event of a successful request, or the zero value if the request is not audited.
func buildAuditEvent(r request, reply responseFields) auditEvent {
	path, query, _ := strings.Cut(r.path, "?")
	segments := append(strings.Split(strings.TrimPrefix(path, "/v1/"), "/"), "", "", "")
	parent, child := segments[1], segments[3]
	var body struct{ Name, Role, Path, Namespace string }
	_ = json.Unmarshal(r.body, &body) // File content is not JSON.
	if node, isNode := strings.CutPrefix(path, "/v1/cluster/nodes/"); isNode {
		return auditEvent{map[string]string{"PATCH": "node.drain", "DELETE": "node.remove"}[r.method], node, ""}
	}
	switch r.method + " " + segments[0] + "/" + segments[2] {
	case "POST users/":
		return auditEvent{"user.create", body.Name, ""}
	case "POST users/devices":
		return auditEvent{"device.create", parent + "/" + reply.ID, ""}
	case "DELETE users/devices":
		return auditEvent{"device.revoke", parent + "/" + child, ""}
	case "PUT namespaces/members":
		return auditEvent{"namespace.share", parent, child + " as " + body.Role}
	case "DELETE namespaces/members":
		return auditEvent{"namespace.unshare", parent, child}
	case "POST namespaces/purge":
		return auditEvent{"file.purge", parent + ":" + body.Path, ""}
	case "POST namespaces/links":
		return auditEvent{"link.create", parent + ":" + body.Path, ""}
	case "DELETE namespaces/links":
		return auditEvent{"link.revoke", parent, "id=" + child}
	case "DELETE namespaces/locks":
		if query == "force=true" {
			return auditEvent{"lock.break", parent + ":" + child, ""}
		}
	case "POST cluster/":
		return auditEvent{"cluster.split", body.Namespace, ""}
	case "PATCH cluster/":
		return auditEvent{"setting.update", "purge.enabled", ""}
	case "POST gc/":
		return auditEvent{"gc.run", fmt.Sprint("epoch ", reply.Epoch), ""}
	}
	return auditEvent{}
}

func (w *workload) recordAuditedAction(r request, reply response) {
	isUnresolved := isRetryable(reply.status) && reply.status != 429 && !reply.isUnsent && !slices.Contains(r.headers, "Idempotency-Key")
	event, isAudited := buildAuditEvent(r, reply.fields), isSuccess(reply.status)
	if job, _, hasFailed := strings.Cut(reply.fields.Detail, " failed: "); event.Action == "gc.run" && reply.fields.Code == "invalid_state" && hasFailed {
		event.Target, isAudited = job, true
	}
	if event.Action != "" && (isAudited || isUnresolved) {
		w.updateRecord(func(r *record) {
			r.AuditedActions = append(r.AuditedActions, auditedAction{event, isAudited})
		})
	}
}

// readAuditLog returns the events after seq. It clears each detail that buildAuditEvent does not predict.
func (c *cluster) readAuditLog(t *testing.T, seq int64) (events []auditEvent, lastSeq int64) {
	for {
		page := c.admin.requireStatus(t, 200, "GET", fmt.Sprintf("/v1/audit?after=%d&limit=500", seq), nil).fields
		for _, event := range page.Events {
			if !strings.HasPrefix(event.Action, "namespace.") && event.Action != "link.revoke" {
				event.Detail = ""
			}
			if seq = event.Seq; !slices.Contains(unrecordedActions, event.Action) {
				events = append(events, event.auditEvent)
			}
		}
		if !page.HasMore {
			return events, seq
		}
	}
}

// recordAuditLog waits at most requestTimeout for the events that are still in a shard's outbox.
func (w *workload) recordAuditLog(t *testing.T) {
	for deadline := time.Now().Add(requestTimeout); ; time.Sleep(10 * retryInterval) {
		w.record.AuditLog, _ = w.cluster.readAuditLog(t, w.initialAuditSeq)
		result := &checker{record: &w.record}
		if result.checkAuditLog(); len(result.violations) == 0 || time.Now().After(deadline) {
			return
		}
	}
}

// checkAuditLog requires one event for each acknowledged action, and none for a refused one.
// The members of a namespace have one sequential writer, so their events must also keep its order.
func (c *checker) checkAuditLog() {
	type eventCounts struct{ minimum, maximum, logged int }
	countsByEvent := map[auditEvent]eventCounts{}
	sent, logged := map[string][]auditEvent{}, map[string][]auditEvent{}
	appendMemberEvent := func(eventsByNamespace map[string][]auditEvent, event auditEvent) {
		if strings.HasPrefix(event.Action, "namespace.") {
			eventsByNamespace[event.Target] = append(eventsByNamespace[event.Target], event)
		}
	}
	for _, action := range c.record.AuditedActions {
		counts := countsByEvent[action.auditEvent]
		if counts.maximum++; action.IsAcknowledged {
			counts.minimum++
		}
		countsByEvent[action.auditEvent] = counts
		appendMemberEvent(sent, action.auditEvent)
	}
	for _, event := range c.record.AuditLog {
		counts := countsByEvent[event]
		counts.logged++
		countsByEvent[event] = counts
		appendMemberEvent(logged, event)
	}
	surplusGCCount := 0
	for event, counts := range countsByEvent {
		isDuplicateJob := strings.HasPrefix(event.Target, "job ") && counts.logged > 1
		if event.Action == "gc.run" && counts.logged > counts.maximum && !isDuplicateJob {
			surplusGCCount += counts.logged - counts.maximum
		} else if counts.logged < counts.minimum || counts.logged > counts.maximum {
			c.addViolation("audit", "event %+v has the counts %+v", event, counts)
		}
	}
	// A GC request without a reply is recorded with epoch 0. Its job continues, and may log one event of any epoch.
	if unansweredCount := countsByEvent[auditEvent{"gc.run", "epoch 0", ""}].maximum; surplusGCCount > unansweredCount {
		c.addViolation("audit", "%d gc.run events match no reply, but only %d requests had none", surplusGCCount, unansweredCount)
	}
	for namespace, expected := range sent {
		if !slices.Equal(expected, logged[namespace]) {
			c.addViolation("audit", "the member events of %s differ from its sequence of %d acknowledged changes", namespace, len(expected))
		}
	}
}

// probeAuditedRetries cancels the first attempt of each audited action after 0 to 20 ms, and retries it at another gateway.
func (c *cluster) probeAuditedRetries(ctx context.Context, t *testing.T) {
	owner, member, random := c.createUser(t), c.createUser(t), rand.New(rand.NewPCG(*seed, 1<<34))
	_, prefix := owner.createNamespace(t, "audited retries")
	sendTwice := func(expected int, method, path string, body any) response {
		headers := []string{"Idempotency-Key", fmt.Sprint("key-", random.Uint64())}
		canceled := owner.bindToGateway(owner.getGateway())
		canceled.sendOnce(newRequest(method, prefix+path, body, headers...), time.Duration(random.IntN(20_000))*time.Microsecond)
		owner.gatewayIndex.Add(1)
		return owner.requireStatus(t, expected, method, prefix+path, body, headers...)
	}
	for round := 0; ctx.Err() == nil; round++ {
		path := fmt.Sprint("file-", round)
		owner.commitOperations(t, prefix, object{"op": "put", "path": path})
		sendTwice(200, "PUT", "/members/"+member.user, object{"role": "editor"})
		member.requireStatus(t, 200, "PUT", prefix+"/locks/"+path, nil)
		member.requireStatus(t, 403, "POST", prefix+"/purge", object{"path": path, "confirm": true})
		sendTwice(204, "DELETE", "/locks/"+path+"?force=true", nil)
		sendTwice(204, "DELETE", "/members/"+member.user, nil)
		link := sendTwice(201, "POST", "/links", object{"path": path})
		sendTwice(204, "DELETE", "/links/"+link.fields.ID, nil)
		time.Sleep(5 * *writeInterval)
	}
}
