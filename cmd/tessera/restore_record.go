package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const restoreRecordFormatVersion = 1

// restoreRecord is in the user's cache directory while a restore to a duration ago is incomplete. Repeating that duration would select a later seq.
type restoreRecord struct {
	FormatVersion int     `json:"format_version"`
	TimeText      string  `json:"time"`
	Seq           api.Seq `json:"seq"`
}

func getRestoreRecordPath(target remote) (string, error) {
	cache, err := os.UserCacheDir()
	hash := block.Sum(fmt.Appendf(nil, "%s/%s/%s", target.namespace.HistoryID, target.namespace.ID, api.FoldName(target.path)))
	return filepath.Join(cache, "tessera", "restores", fmt.Sprintf("%x.json", hash[:12])), err
}

// hasRestoreRecord reports whether an earlier restore of target is incomplete.
func hasRestoreRecord(target remote) bool {
	recordPath, _ := getRestoreRecordPath(target) // Without a cache directory, nothing is recorded.
	_, err := os.Stat(recordPath)
	return err == nil
}

// isRefusal reports whether err shows that the server has not applied the request.
func isRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Status < http.StatusInternalServerError
}

// recordRestore precedes the first commit of a restore to seq. It fails if an incomplete restore has taken timeText for another seq.
func recordRestore(target remote, timeText string, seq api.Seq) error {
	recordPath, err := getRestoreRecordPath(target)
	var record restoreRecord
	if err == nil && atomicfile.ReadVersionedJSON(recordPath, restoreRecordFormatVersion, &record) == nil && record.TimeText == timeText && record.Seq != seq {
		return fmt.Errorf("an earlier restore with --time %s is incomplete, and that was seq %d; pass --revision %[2]d to continue it, or --revision %d for the later state",
			timeText, record.Seq, seq)
	}
	if err == nil && atomicfile.CreateDirectory(filepath.Dir(recordPath), 0o700) == nil {
		_ = atomicfile.WriteJSON(recordPath, restoreRecord{restoreRecordFormatVersion, timeText, seq}) // A full disk must not prevent a restore.
	}
	fmt.Fprintf(os.Stderr, "--time %s is seq %d. If the restore is interrupted, continue it with --revision %[2]d.\n", timeText, seq)
	return nil
}

func removeRestoreRecord(target remote) {
	if recordPath, err := getRestoreRecordPath(target); err == nil {
		_ = os.Remove(recordPath) // It is usually absent.
	}
}
