package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

type syncFlags struct {
	config       syncer.Config
	isBackground bool
	selectionFlags
	bandwidthFlags
	// abort ends the command with an error.
	abort context.CancelCauseFunc
}

func init() {
	flags := syncFlags{config: syncer.Config{Options: engine.NewDefaultOptions(), Logger: slog.Default()}}
	command := &cobra.Command{
		Use:   "sync NAMESPACE[:PATH] DIRECTORY [NAMESPACE[:PATH] DIRECTORY]...",
		Short: "Keep local directories and namespaces identical",
		Long: "Keep local directories and namespaces identical, in both directions, until interrupted.\n" +
			"An edit that conflicts with another becomes a conflict copy. State is kept in DIRECTORY/.tessera,\n" +
			"and DIRECTORY/.tesseraignore lists what is not synced, in gitignore syntax.",
		GroupID: groupSync,
		Args:    cobra.MinimumNArgs(2),
		RunE:    func(command *cobra.Command, arguments []string) error { return flags.runSync(command, arguments) },
	}
	set, config := command.Flags(), &flags.config
	set.BoolVar(&config.IsOnce, "once", false, "exit when done: 0 if synced, 3 after making a conflict copy, otherwise 1")
	flags.registerFlags(command)
	flags.addFlags(set)
	set.BoolVar(&config.IsConfirmed, "confirm", false, "commit the mass changes and reverts that were made while sync was stopped, and accept another volume")
	set.IntVar(&config.MaxDeletionCount, "max-deletes", config.MaxDeletionCount, "ask before deleting more than this `number` of files on the server")
	set.DurationVar(&config.SettleDelay, "settle-delay", config.SettleDelay, "how long a file must be unchanged before it is uploaded")
	set.DurationVar(&config.RemovalDelay, "delete-delay", config.RemovalDelay, "how long a deletion or rename waits in case it is part of a save; 0 with --once")
	set.DurationVar(&config.OpenFileTimeout, "open-file-timeout", config.OpenFileTimeout, "upload a file that is open for writing once it is unchanged for this long")
	set.BoolVar(&config.IsPolling, "poll", false, "scan periodically instead of watching, as network volumes require")
	set.BoolVar(&config.AllowsUnsafeRenames, "allow-unsafe-renames", false, "download to a volume such as exFAT through FUSE, where that can destroy a file that is saved at the same moment")
	set.BoolVar(&config.HasWindowsNames, "windows-names", false, "block the names that Windows forbids, as on an exFAT or SMB volume")
	set.BoolVar(&flags.isBackground, "background", false, "add the directory to the background service and exit; the limits then apply to the whole service")
	command.MarkFlagsMutuallyExclusive("background", "once")
	command.MarkFlagsMutuallyExclusive("background", "confirm")
	rootCommand.AddCommand(command)
}

func (f *syncFlags) runSync(command *cobra.Command, arguments []string) (err error) {
	config := &f.config
	ctx, stop := notifyOnHangup(command.Context())
	defer stop()
	ctx, f.abort = context.WithCancelCause(ctx)
	defer f.abort(nil)
	if len(arguments)%2 != 0 {
		return newUsageError("namespace %q has no directory", arguments[len(arguments)-1])
	}
	if len(arguments)/2 > syncer.MaxDirectoryCount {
		return newUsageError("%d directories are given, and one process syncs at most %d; start several processes", len(arguments)/2, syncer.MaxDirectoryCount)
	}
	if slices.Contains(arguments, "") {
		return newUsageError("NAMESPACE and DIRECTORY must not be empty")
	}
	if config.SettleDelay < saves.MinSettleDelay || min(config.RemovalDelay, config.OpenFileTimeout) < 0 || config.MaxDeletionCount < 0 {
		return newUsageError("--settle-delay must be at least %v, and the other delays and --max-deletes must not be negative", saves.MinSettleDelay)
	}
	config.KeepsLocalNames = config.IsOnce
	if config.IsOnce && !command.Flags().Changed("delete-delay") {
		config.RemovalDelay = 0
	}
	config.LoadLogin = loadLogin
	if config.Client, err = f.newLimitedClient(&config.Login); err != nil {
		return err
	}
	defer config.Client.Close()
	for pair := range slices.Chunk(arguments, 2) {
		if err := f.addDirectory(ctx, pair[0], pair[1]); err != nil {
			return err
		}
	}
	if f.isBackground {
		return f.addToService(command)
	}
	go syncer.LimitMemory(ctx)
	reports, err := syncer.Run(ctx, *config)
	if cause := context.Cause(ctx); errors.Is(cause, errReusedName) {
		return cause
	}
	if err != nil || !config.IsOnce {
		return err
	}
	return printFinalReports(reports)
}

func (f *syncFlags) addDirectory(ctx context.Context, namespace, path string) error {
	givenPath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	var directory syncer.Directory
	switch missing := syncer.FindMissingVolume(givenPath); {
	// With --once, another volume at the same mount point is usually the next camera card.
	case missing == nil || f.config.IsConfirmed || f.config.IsOnce && missing.IsReplaced:
		directory, err = f.openDirectory(ctx, namespace, givenPath)
	case f.config.IsOnce || f.isBackground:
		err = missing
	default:
		directory = syncer.Directory{Path: missing.Path, GivenPath: givenPath, Binding: syncer.Binding{Namespace: missing.Namespace}}
		directory.Reopen = func(ctx context.Context) (syncer.Directory, error) { return f.openDirectory(ctx, namespace, givenPath) }
		err = f.checkOverlap(directory.Path, directory.Namespace, "")
	}
	f.config.Directories = append(f.config.Directories, directory)
	return err
}

// openDirectory needs the server only for a directory that is not yet bound to namespace, so sync can start offline.
func (f *syncFlags) openDirectory(ctx context.Context, namespace, givenPath string) (directory syncer.Directory, err error) {
	path, err := syncer.ResolvePath(givenPath)
	if err != nil {
		return directory, err
	}
	if mountpoint := drive.FindOverlappingDrive(path); mountpoint != "" {
		return directory, newUsageError("%s overlaps the drive at %s, which is synced already", path, mountpoint)
	}
	binding, err := syncer.ReadBinding(path)
	isBound := err == nil
	if err != nil && !errors.Is(err, syncer.ErrNotSynced) {
		return directory, err
	}
	var remotePath string
	if !isBound {
		var resolved api.Namespace
		if resolved, remotePath, err = splitRemote(ctx, f.config.Client, namespace); err != nil {
			return directory, err
		}
		namespace = resolved.ID.String()
	} else if suffix, hasName := strings.CutPrefix(namespace, binding.NamespaceName+":"); hasName {
		namespace, remotePath = binding.NamespaceName, suffix
	} else if namespace != binding.NamespaceName {
		namespace, remotePath, _ = strings.Cut(namespace, ":")
	}
	if !isBound {
		if otherRoot := syncer.FindOverlappingRoot(path); otherRoot != "" {
			return directory, newUsageError("%s overlaps the synced directory %s, and synced directories cannot be nested; if that one is no longer synced, delete its .tessera", path, otherRoot)
		}
	}
	if !isBound || namespace != binding.NamespaceName && namespace != binding.Namespace.String() {
		resolved, err := f.config.Client.ResolveNamespace(ctx, namespace)
		if err != nil {
			return directory, err
		}
		if isBound && resolved.ID != binding.Namespace {
			return directory, fmt.Errorf("%s is synced with namespace %s (%s), not %s", path, cmp.Or(binding.LatestName, binding.NamespaceName), binding.Namespace, resolved.ID)
		}
		binding.Namespace, binding.NamespaceName, binding.LatestName = resolved.ID, resolved.Name, ""
	}
	if err := f.checkOverlap(path, binding.Namespace, givenPath); err != nil {
		return directory, err
	}
	if err := bindSubdirectory(ctx, f.config.Client, &binding, isBound, remotePath); err != nil {
		return directory, err
	}
	if isBound && f.isBackground { // The service does not get the argument.
		if err := checkTarget(ctx, f.config.Client, path, binding, namespace); err != nil {
			return directory, err
		}
	}
	binding.Selection, err = f.updateSelection(ctx, f.config.Client, path, path, binding)
	directory = syncer.Directory{Path: path, GivenPath: givenPath, Binding: binding}
	if isBound {
		directory.CheckTarget = func(ctx context.Context, current syncer.Binding) error {
			err := checkTarget(ctx, f.config.Client, path, current, namespace)
			if errors.Is(err, errReusedName) {
				f.abort(err)
			}
			return err
		}
	}
	return directory, err
}

// checkOverlap skips the directory that is given as givenPath while it waits for its volume.
func (f *syncFlags) checkOverlap(path string, namespace api.NamespaceID, givenPath string) error {
	for _, other := range f.config.Directories {
		isSame := other.Reopen != nil && other.GivenPath == givenPath
		if !isSame && (other.Namespace == namespace || syncer.ContainsPath(other.Path, path) || syncer.ContainsPath(path, other.Path)) {
			return newUsageError("%s and %s overlap or have the same namespace", other.Path, path)
		}
	}
	return nil
}

// printFinalReports prints the results of --once and returns the error that sets its exit status.
func printFinalReports(reports []status.Report) error {
	var failure error
	var conflictCopyCount int
	for _, report := range reports {
		if err := printSyncStatus(report); err != nil {
			return err
		}
		if conflictCopyCount += report.ConflictCopyCount; report.State != status.Synced {
			failure = errors.Join(failure, fmt.Errorf("%s is not synced: %s", report.Directory, describeSyncState(report)))
		}
	}
	if conflictCopyCount > 0 {
		return exitError{errors.Join(failure, fmt.Errorf("conflict copies made: %d; see \"tessera conflicts\"", conflictCopyCount)), exitConflict}
	}
	return failure
}
