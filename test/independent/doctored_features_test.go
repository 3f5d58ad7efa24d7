package independent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildValidFeatureRecord adds to buildValidRecord a drive, one render of each kind, a split,
// a site outage, and the restore of a backup that started between the two saves.
func buildValidFeatureRecord() *record {
	r := buildValidRecord()
	r.Interfaces["m"] = "drive"
	r.Directories.Stops = map[string][]interval{"m": {{20 * time.Second, 22 * time.Second}}}
	r.Directories.FailedReads = []failedRead{{interval: interval{21 * time.Second, 22 * time.Second}, Device: "m"}}
	r.Media = mediaRecord{
		Renders: []*render{
			{"s", "completed", renderCompleted, []uint64{1, 2}, 9, 5 * time.Second},
			{"s", "ignored", renderIgnored, []uint64{3, 4}, 9, 5 * time.Second},
			{"s", "canceled", renderCanceled, []uint64{5, 6}, 9, 0},
		},
		Reads: []mediaRead{
			{interval{6 * time.Second, 7 * time.Second}, "m", "drive", "completed", "", 0, 2, []uint64{1, 2}},
			{interval{6 * time.Second, 7 * time.Second}, "c", "cache", "completed", "", 1, 1, []uint64{2}},
		},
		AnnouncedBlocks:     []announcedBlock{{time.Second, "completed", 0, []uint64{9}}, {time.Second, "canceled", chunkSize, []uint64{6}}},
		UnauthorizedFetches: []unauthorizedFetch{{Interface: "cache"}},
		Changes:             []change{{Op: "create", Path: "completed", Size: 2 * chunkSize}},
		Receivers:           []string{"m"},
		CacheMarkerCounts:   []int{0},
	}
	r.Splits = []splitRecord{{Namespace: "n", Group: 2}, {Namespace: "p", Group: 3}}
	r.SiteOutages = []interval{{0, 5 * time.Second}}
	r.Restore = restoreRecord{
		Kind: metadataBackup, BackupStart: 2500 * time.Millisecond,
		Journals:    map[string][]journalEntry{"n": {r.Journals["n"][0]}},
		Reads:       []readRecord{r.Reads[1]},
		CursorCodes: []string{"history_mismatch"}, RevokedStatuses: []int{401},
		Trees: []restoredTree{{"root", map[string]string{"f": "b"}, map[string]string{"f": "b"}, map[string]string{"f": "b"}}},
	}
	return r
}

func TestCheckerDetectsDoctoredFeatureRecords(t *testing.T) {
	require.Empty(t, checkRecord(buildValidFeatureRecord(), 5*time.Second).violations)
	for _, test := range []struct {
		name, promise string
		modify        func(*record)
	}{
		{"wrong bytes from a drive", "P2", func(r *record) { r.Media.Reads[0].Seeds[1] = 0 }},
		{"draft header in a committed render", "P2", func(r *record) { r.Media.Reads[0].Seeds[0] = 9 }},
		{"empty read from a cache", "P2", func(r *record) { r.Media.Reads[1].Seeds = nil }},
		{"failed read through a cache", "P2", func(r *record) { r.Media.Reads[1].Error = "unexpected EOF" }},
		{"immediate read error of a running drive", "I10", func(r *record) { r.Directories.Stops = nil }},
		{"read error of a stopped sync client", "I10", func(r *record) { r.Interfaces["m"] = "sync" }},
		{"failed write to a running drive", "local write", func(r *record) { r.Directories.Saves[1].Error = "EIO" }},
		{"render visible before its close", "visibility", func(r *record) { r.Media.Renders[0].CloseTime = time.Minute }},
		{"canceled render visible", "visibility", func(r *record) { r.Media.Reads[1].Path = "canceled" }},
		{"ignored render committed", "visibility", func(r *record) { r.Media.Changes = append(r.Media.Changes, change{Path: "ignored"}) }},
		{"partial render committed", "visibility", func(r *record) { r.Media.Changes[0].Size = chunkSize }},
		{"render not committed", "visibility", func(r *record) { r.Media.Changes = nil }},
		{"render not received", "convergence", func(r *record) { r.Media.Receivers[0] = "other" }},
		{"ignored render announced", "announcements", func(r *record) { r.Media.AnnouncedBlocks[0].Path = "ignored" }},
		{"block announced at a wrong offset", "announcements", func(r *record) { r.Media.AnnouncedBlocks[1].Offset = 0 }},
		{"block served without a membership", "access", func(r *record) { r.Media.UnauthorizedFetches[0].ByteCount = 1 }},
		{"plaintext in a cache", "encryption", func(r *record) { r.Media.CacheMarkerCounts[0] = 1 }},
		{"two splits into one group", "splits", func(r *record) { r.Splits[1].Group = 2 }},
		{"one namespace in two groups", "splits", func(r *record) { r.Splits[1].Namespace = "n" }},
		{"all copies in one site", "P1", func(r *record) { r.DiskScans[0].SiteCounts[1] = 1 }},
		{"no save without a site", "sites", func(r *record) { r.SiteOutages[0].End = time.Second }},
		{"backup without an earlier save", "restore", func(r *record) { r.Restore.BackupStart = time.Minute }},
		{"changed entry after a restore", "restore", func(r *record) { r.Restore.Journals["n"][0].Device = "other" }},
		{"wrong bytes after a restore", "restore", func(r *record) { r.Restore.Reads[0].Hash = "second" }},
		{"revision unavailable after a restore", "restore", func(r *record) { r.Restore.Reads = nil }},
		{"former cursor accepted", "restore", func(r *record) { r.Restore.CursorCodes[0] = "" }},
		{"revocation undone", "restore", func(r *record) { r.Restore.RevokedStatuses[0] = 200 }},
		{"local file renamed after a restore", "restore", func(r *record) { r.Restore.Trees[0].After = map[string]string{"copy": "b"} }},
		{"local file deleted after a restore", "P4", func(r *record) { r.Restore.Trees[0].After = nil }},
		{"save not resubmitted", "restore", func(r *record) { r.Restore.Trees[0].Server["f"] = "a" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			doctored := buildValidFeatureRecord()
			test.modify(doctored)
			requireViolation(t, doctored, test.promise)
		})
	}
}

func TestDecodeSeedsRejectsAChangedOrPartialChunk(t *testing.T) {
	data := content{[]uint64{1, 2, 3}, 3 * chunkSize}.generateBytes()
	require.Equal(t, []uint64{1, 2, 3}, decodeSeeds(data))
	data[2*chunkSize-1] ^= 1
	require.Equal(t, []uint64{1, 0, 0}, decodeSeeds(data[:len(data)-1]))
}
