package independent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildValidRecord has two saves of one file, a conflict, a current read, a read of each revision,
// two member changes, and one entry in the namespace with purges.
func buildValidRecord() *record {
	newInterval := func(start time.Duration) interval { return interval{start * time.Second, (start + 1) * time.Second} }
	newWrite := func(base int64, hash string, outcome attempt) *writeRecord {
		return &writeRecord{Namespace: "n", Device: "d", Operation: "put", Path: "f", Base: base, Hash: hash,
			Content: content{[]uint64{uint64(base)}, 30}, Attempts: []attempt{outcome, outcome}}
	}
	entries := []journalEntry{
		{Seq: 1, Device: "d", Changes: []change{{Op: "create", Path: "f", Size: 30}}},
		{Seq: 2, Device: "d", Changes: []change{{Op: "update", Path: "f", Size: 30}}},
	}
	share, unshare := auditEvent{"namespace.share", "n", "u as viewer"}, auditEvent{"namespace.unshare", "n", "u"}
	return &record{
		Writes: []*writeRecord{
			newWrite(0, "first", attempt{interval: newInterval(1), Status: 201, Revision: 1}),
			newWrite(1, "second", attempt{interval: newInterval(3), Status: 200, Revision: 2}),
			newWrite(1, "third", attempt{interval: newInterval(5), Status: 412, Revision: 2}),
		},
		Reads: []readRecord{
			{newInterval(7), "n", "f", 0, 200, 2, "second", "d"},
			{newInterval(9), "n", "f", 1, 200, 1, "first", "d"},
			{newInterval(9), "n", "f", 2, 200, 2, "second", "d"},
		},
		Deliveries: map[string][]delivery{"w": {
			{"n", 1, entries[0].computeDigest(), 2 * time.Second},
			{"n", 2, entries[1].computeDigest(), 4 * time.Second},
			{"p", 1, 0, 4 * time.Second},
		}},
		Journals:            map[string][]journalEntry{"n": entries},
		DiskScans:           []diskScan{{8 * time.Second, map[uint64]int{0: 3, 1: 3}, map[uint64]int{0: 2, 1: 3}}},
		ReadBackStart:       9 * time.Second,
		PurgeNamespace:      "p",
		PurgeNamespaceTimes: []time.Duration{3 * time.Second},
		AuditedActions:      []auditedAction{{share, true}, {unshare, true}},
		AuditLog:            []auditEvent{share, unshare},
		Interfaces:          map[string]string{"s": "sync", "m": "sync"},
		Subscriptions:       []interval{newInterval(1)},
		Directories:         buildValidDirectoryRecord(),
	}
}

// buildValidDirectoryRecord has two successive saves of one document by two sync clients, and a conflict copy.
func buildValidDirectoryRecord() directoryRecord {
	return directoryRecord{
		Owner: "o",
		Saves: []localSave{{interval{1, 2}, "s", "f", "initial", "a", ""}, {interval{3, 4}, "m", "f", "a", "b", ""}, {interval{3, 4}, "s", "f", "a", "c", ""}},
		Revisions: []serverRevision{
			{change{Op: "create", Path: "f"}, 1, "o", "initial"}, {change{Op: "update", Path: "f"}, 2, "s", "a"},
			{change{Op: "update", Path: "f"}, 3, "m", "b"}, {change{Op: "create", Path: "copy"}, 4, "s", "c"},
		},
		Confirmations: []confirmation{{"m", 4, 3}},
		Observations:  []counterObservation{{"m", 3 * time.Second, 1}, {"m", time.Minute, 2}},
		FinalTrees:    map[string]map[string]string{"s": {"f": "b", "copy": "c"}},
	}
}

func TestStallsOfTheTestMachineAreNoDelay(t *testing.T) {
	stalled := buildValidRecord()
	stalled.Deliveries["w"][1].Time, stalled.Stalls = 10*time.Second, []interval{{time.Second, 5 * time.Second}}
	require.Empty(t, checkRecord(stalled, 5*time.Second).violations)
	stalled.Stalls[0].End -= time.Millisecond // Only its part after the acknowledgement at 4 s counts.
	require.Len(t, checkRecord(stalled, 5*time.Second).violations, 1)
}

func TestCheckerDetectsDoctoredRecords(t *testing.T) {
	require.Empty(t, checkRecord(buildValidRecord(), 5*time.Second).violations)
	for _, test := range []struct {
		name, promise string
		modify        func(*record)
	}{
		{"two copies", "P1", func(r *record) { r.DiskScans[0].DomainCounts[1] = 2 }},
		{"save with two domains", "P1", func(r *record) { r.StorageOutages = []interval{{0, time.Minute}} }},
		{"wrong bytes", "P2", func(r *record) { r.Reads[1].Hash = "second" }},
		{"revision not found", "P2", func(r *record) { r.Reads[1].Status = 404 }},
		{"stale base accepted", "P3", func(r *record) { r.Writes[1].Base = 0 }},
		{"false conflict", "P3", func(r *record) { r.Writes[2].Base = 2 }},
		{"stale current_revision", "P3", func(r *record) { r.Writes[2].Attempts[0].Revision = 0 }},
		{"seq acknowledged twice", "P4", func(r *record) { r.Writes[2].Attempts[0].Status = 200 }},
		{"refused write applied", "P4", func(r *record) { r.Writes[1].Attempts[0].Status = 412 }},
		{"revision unavailable", "P4", func(r *record) { r.Reads[1].Status = 503 }},
		{"gap in a stream", "P5", func(r *record) { r.Deliveries["w"] = r.Deliveries["w"][1:] }},
		{"duplicate delivery", "P5", func(r *record) { r.Deliveries["w"] = append(r.Deliveries["w"], r.Deliveries["w"][1]) }},
		{"gap in the journal", "P5", func(r *record) { r.Journals["n"][1].Seq = 3 }},
		{"order against real time", "P5", func(r *record) { r.Writes[0].Attempts[0].Start = time.Minute }},
		{"truncated journal", "P6", func(r *record) { r.Journals["n"] = r.Journals["n"][:1] }},
		{"replaced entry", "P6", func(r *record) { r.Writes[1].Device = "other" }},
		{"divergent delivery", "P6", func(r *record) { r.Deliveries["w"][0].Digest++ }},
		{"late delivery", "P7", func(r *record) { r.Deliveries["w"][1].Time = 10 * time.Second }},
		{"no delivery", "P7", func(r *record) { r.Deliveries["w"] = nil }},
		{"late delivery of a purge", "P7", func(r *record) { r.Deliveries["w"][2].Time = 10 * time.Second }},
		{"no delivery of a purge", "P7", func(r *record) { r.Deliveries["w"] = r.Deliveries["w"][:2] }},
		{"lost audit event", "audit", func(r *record) {
			r.AuditedActions = append(r.AuditedActions, auditedAction{auditEvent{"file.purge", "p:f", ""}, true})
		}},
		{"duplicate audit event", "audit", func(r *record) { r.AuditLog = append(r.AuditLog, r.AuditLog[1]) }},
		{"audit event of a refused action", "audit", func(r *record) { r.AuditLog = append(r.AuditLog, auditEvent{"file.purge", "n:f", ""}) }},
		{"two audit events of one unanswered GC request", "audit", func(r *record) {
			r.AuditedActions = append(r.AuditedActions, auditedAction{auditEvent{"gc.run", "epoch 0", ""}, false})
			r.AuditLog = append(r.AuditLog, auditEvent{"gc.run", "epoch 1", ""}, auditEvent{"gc.run", "epoch 2", ""})
		}},
		{"two audit events of one failed GC job", "audit", func(r *record) {
			failure := auditEvent{"gc.run", "job 1", ""}
			r.AuditedActions = append(r.AuditedActions, auditedAction{failure, true}, auditedAction{auditEvent{"gc.run", "epoch 0", ""}, false})
			r.AuditLog = append(r.AuditLog, failure, failure)
		}},
		{"reordered audit events", "audit", func(r *record) { slices.Reverse(r.AuditLog) }},
		{"slow save after two failures", "standbys", func(r *record) {
			r.DoubleFailures, r.Writes[1].Attempts[0].End = []interval{{0, time.Minute}}, 7*time.Second
		}},
		{"purged content after GC", "erasure", func(r *record) {
			r.Purges, r.CompleteGCCycles = []purgeRecord{{1, time.Second}}, []interval{{2 * time.Second, 3 * time.Second}}
		}},
		{"late first subscription", "P7", func(r *record) { r.Subscriptions[0].End = time.Minute }},
		{"revision that nobody saved", "P2", func(r *record) { r.Directories.Revisions[3].Hash = "torn" }},
		{"local content that nobody saved", "P2", func(r *record) { r.Directories.Saves[2].ParentHash = "torn" }},
		{"unread revision replaced", "P3", func(r *record) { r.Directories.Revisions[3].Path = "f" }},
		{"mark of another revision", "P3", func(r *record) {
			r.Directories.Revisions[3].Path, r.Directories.Superseded = "f", []revisionID{{Seq: 2}}
		}},
		{"mark of another file", "P3", func(r *record) {
			r.Directories.Revisions[3].Path, r.Directories.Superseded = "f", []revisionID{{"other", 3}}
		}},
		{"lost local save", "P4", func(r *record) { r.Directories.Revisions = r.Directories.Revisions[:3] }},
		{"early confirmation", "I10", func(r *record) { r.Directories.Confirmations[0].Head = 2 }},
		{"deleted document", "I10", func(r *record) { r.Directories.Revisions[2].Op = "delete" }},
		{"absent document", "I10", func(r *record) { r.Directories.FailedReads = []failedRead{{Device: "m"}} }},
		{"failed local write", "local write", func(r *record) { r.Directories.Saves[1].Error = "EIO" }},
		{"older revision in a directory", "P5", func(r *record) { r.Directories.Observations[1].Size = 0 }},
		{"different directory", "convergence", func(r *record) { r.Directories.FinalTrees["s"]["f"] = "a" }},
		{"stale read", "linearizability", func(r *record) { r.Reads[0].Revision, r.Reads[0].Hash = 1, "first" }},
		{"retry with another result", "idempotency", func(r *record) { r.Writes[1].Attempts[1].Status = 412 }},
		{"unresolved write", "outcome", func(r *record) { r.Writes[2].Attempts = []attempt{{Status: 503}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			doctored := buildValidRecord()
			test.modify(doctored)
			requireViolation(t, doctored, test.promise)
		})
	}
}

func requireViolation(t *testing.T, doctored *record, promise string) {
	var promises []string
	for _, found := range checkRecord(doctored, 5*time.Second).violations {
		promises = append(promises, found.promise)
	}
	require.Contains(t, promises, promise)
}
