package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const joinedFileName = "groups.joined"

// checkpointFilePattern matches the files of a checkpoint other than its plan.
var checkpointFilePattern = regexp.MustCompile(`^([0-9a-f]+-\d+\.group|\.tessera-\w+\.tmp|` + regexp.QuoteMeta(joinedFileName) + `)$`)

// Source is the part of *client.Client that a Download uses.
type Source interface {
	PlanBackup(ctx context.Context) (api.BackupPlan, error)
	DownloadBackupGroup(ctx context.Context, historyID string, group int, save func(io.Reader) error) error
}

// Download writes a backup file. Its checkpoint is a directory beside the file, with the plan and the finished groups.
type Download struct {
	Source Source
	Path   string

	// The counters may be read during Run. ReceivedBytes includes failed attempts.
	DoneGroupCount, GroupCount, ReceivedBytes atomic.Int64
}

// checkpoint is stored as JSON.
type checkpoint struct {
	FormatVersion int `json:"format_version"`
	api.BackupPlan
}

// GetCheckpointDirectory returns the directory that a failed Run leaves.
func (d *Download) GetCheckpointDirectory() string { return d.Path + ".partial" }

func (d *Download) getPlanPath() string {
	return filepath.Join(d.GetCheckpointDirectory(), "plan.json")
}

// getGroupPath includes the backup's ID, so the groups of two backups never mix.
func (d *Download) getGroupPath(plan api.BackupPlan, group int) string {
	return filepath.Join(d.GetCheckpointDirectory(), fmt.Sprintf("%x-%d.group", plan.BackupID, group))
}

// Run replaces the file by a complete, verified backup. With isResumed it continues the backup of
// an earlier Run, if there is one of the current history and splits. Otherwise it discards that.
func (d *Download) Run(ctx context.Context, isResumed bool) (Summary, error) {
	if err := d.resolvePath(); err != nil {
		return Summary{}, err
	}
	unlock, err := d.lockCheckpoint()
	if err != nil {
		return Summary{}, err
	}
	defer unlock()
	first, err := d.Source.PlanBackup(ctx)
	if err != nil {
		return Summary{}, err
	}
	var summary Summary
	err = RunWithPlan(ctx, d.Source, first, func(current api.BackupPlan) error {
		plan, err := d.loadPlan(current, isResumed)
		if err == nil {
			summary, err = d.writeFile(ctx, plan)
		}
		return err
	})
	return summary, err
}

// resolvePath follows a symlink at Path, and refuses anything but a regular file, because the final rename would replace either.
func (d *Download) resolvePath() error {
	if info, err := os.Stat(d.Path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; a backup cannot be written to a directory, a pipe or a device", d.Path)
	}
	if info, err := os.Lstat(d.Path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return nil // The lock reports any error other than an absent file.
	}
	target, err := filepath.EvalSymlinks(d.Path)
	if err != nil {
		return fmt.Errorf("%s is a symlink without a target; pass the path of the file itself: %w", d.Path, err)
	}
	d.Path = target
	return nil
}

func (d *Download) writeFile(ctx context.Context, plan api.BackupPlan) (Summary, error) {
	d.DoneGroupCount.Store(0)
	d.GroupCount.Store(int64(plan.GroupCount))
	var stateBytes atomic.Uint64
	if err := ForEachGroup(ctx, plan, func(ctx context.Context, group int) error {
		byteCount, err := d.saveGroup(ctx, plan, group)
		if err == nil {
			stateBytes.Add(byteCount)
			d.DoneGroupCount.Add(1)
		}
		return err
	}); err != nil {
		return Summary{}, err
	}
	// A crash during the join leaves its temporary file in the checkpoint, which the next Run deletes.
	joinedPath := filepath.Join(d.GetCheckpointDirectory(), joinedFileName)
	if err := atomicfile.Write(joinedPath, 0o600, func(file *os.File) error { return d.joinGroups(file, plan) }); err != nil {
		return Summary{}, err
	}
	if err := errors.Join(os.Rename(joinedPath, d.Path), atomicfile.SyncDirectory(filepath.Dir(d.Path))); err != nil {
		return Summary{}, err
	}
	summary := summarizeHeader(makeHeader(plan))
	summary.StateBytes = stateBytes.Load()
	return summary, os.RemoveAll(d.GetCheckpointDirectory())
}

// loadPlan returns the plan of the checkpoint if that continues, and otherwise stores current.
func (d *Download) loadPlan(current api.BackupPlan, isResumed bool) (api.BackupPlan, error) {
	var stored checkpoint
	switch err := atomicfile.ReadVersionedJSON(d.getPlanPath(), formatVersion, &stored); {
	case errors.Is(err, fs.ErrNotExist):
		// A crash may have preceded the plan, or interrupted the deletion of the directory.
		entries, _ := os.ReadDir(d.GetCheckpointDirectory())
		if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !checkpointFilePattern.MatchString(entry.Name()) }) {
			return current, fmt.Errorf("%s holds other files; move it away", d.GetCheckpointDirectory())
		}
		for _, entry := range entries {
			if err := os.Remove(filepath.Join(d.GetCheckpointDirectory(), entry.Name())); err != nil {
				return current, err
			}
		}
	case err != nil:
		return current, fmt.Errorf("%w; delete %s to begin a new backup", err, d.GetCheckpointDirectory())
	case isResumed && stored.ClusterID == current.ClusterID && stored.HistoryID == current.HistoryID:
		stored.ParallelCount = current.ParallelCount
		return stored.BackupPlan, nil
	default:
		if err := os.RemoveAll(d.GetCheckpointDirectory()); err != nil {
			return current, err
		}
	}
	if err := os.Mkdir(d.GetCheckpointDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return current, err
	}
	return current, atomicfile.WriteJSON(d.getPlanPath(), checkpoint{formatVersion, current})
}

// saveGroup downloads group unless it has an intact file, and returns the size of its state.
func (d *Download) saveGroup(ctx context.Context, plan api.BackupPlan, group int) (stateBytes uint64, err error) {
	path := d.getGroupPath(plan, group)
	if file, err := os.Open(path); err == nil {
		stateBytes, err = verifyGroup(file, uint32(group))
		if errors.Join(err, file.Close()) == nil {
			return stateBytes, nil
		}
	}
	// The control group must be later than every shard.
	if err := os.Remove(d.getGroupPath(plan, 0)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	err = DownloadGroup(ctx, d.Source, plan, group, func(body io.Reader) error {
		return atomicfile.Write(path, 0o600, func(file *os.File) (err error) {
			stateBytes, err = verifyGroup(io.TeeReader(body, countingWriter{file, &d.ReceivedBytes}), uint32(group))
			return err
		})
	})
	return stateBytes, err
}

func (d *Download) joinGroups(output *os.File, plan api.BackupPlan) error {
	return writeFile(output, makeHeader(plan), func(group uint32) error {
		file, err := os.Open(d.getGroupPath(plan, int(group)))
		if err != nil {
			return err
		}
		_, err = io.Copy(output, file)
		return errors.Join(err, file.Close())
	})
}

type countingWriter struct {
	output io.Writer
	count  *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.count.Add(int64(len(data)))
	return w.output.Write(data)
}
