package syncer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dustin/go-humanize/english"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/importer"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// GetLedgerDirectory returns the importer.Config.LedgerDirectory of this user, or "" if the user has no cache directory.
func GetLedgerDirectory() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "tessera", "imports")
}

func isReadOnlyError(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)
}

// checkStateWritable names the import command if the existing state directory has become read-only. The user has to
// choose that: an import ignores the state, so it uploads again what other devices have since changed, moved or deleted.
func (s *supervisor) checkStateWritable() error {
	file, err := os.OpenFile(s.directory.getStatePath(processLockName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		return file.Close()
	}
	if isReadOnlyError(err) {
		return fmt.Errorf("the sync state is read-only: %w; make the directory writable, or upload its files with \"tessera import DIRECTORY NAMESPACE:PATH\"", err)
	}
	return err
}

// importDirectory serves --once in a directory that cannot hold a state, for the reason stateError.
func (s *supervisor) importDirectory(ctx context.Context, stateError error) error {
	if !s.config.IsOnce {
		return fmt.Errorf("%w; \"tessera import\" uploads a read-only directory", stateError)
	}
	s.logger.Info("the directory is read-only, so it is imported and nothing is downloaded")
	remotePath, err := s.directory.FindRemoteRoot(ctx, s.config.Client)
	if err != nil {
		return err
	}
	source, err := localfs.OpenRootForReading(s.directory.Path)
	if err != nil {
		return err
	}
	result, err := importer.Run(ctx, importer.Config{
		Client: s.config.Client, Namespace: s.directory.Namespace, RemotePath: remotePath, Source: source,
		ExcludedPaths: s.directory.ExcludedPaths, OnlyPaths: s.directory.OnlyPaths, LedgerDirectory: GetLedgerDirectory(),
	})
	var namespace api.Namespace
	if err = errors.Join(err, source.Close()); err == nil {
		namespace, err = s.config.Client.GetNamespace(ctx, s.directory.Namespace)
	}
	report := status.Report{
		Namespace: namespace.ID, Cursor: namespace.Seq, State: status.Synced, EntryCount: result.CreatedCount + result.UnchangedCount, UploadedBytes: result.WrittenBytes,
		Blocked: result.Failed, BlockedCount: result.FailedCount, Conflicts: result.Conflicts, ConflictCount: result.ConflictCount, ConflictCopyCount: result.ConflictCount,
		ExcludedPaths: s.directory.ExcludedPaths, OnlyPaths: s.directory.OnlyPaths,
	}
	if result.FailedCount > 0 {
		report.State, report.Reason = status.Blocked, english.Plural(result.FailedCount, "entry", "entries")+" cannot be synced"
	}
	s.lastReport.Store(&report)
	return err
}
