package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

func init() {
	var isInBackground bool
	pinCommand := &cobra.Command{
		Use: "pin PATH", Short: "Keep a file or directory of a mount whole and current on this device", GroupID: groupSync, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			mountPoint, path, report, err := sendPathToMount(ipc.Pin, arguments[0])
			for ; err == nil && !isInBackground; report, err = sendToMount(mountPoint, ipc.GetProgress) {
				index := slices.IndexFunc(report.Mount.Pins, func(pin status.Pin) bool { return pin.Path == path })
				if index < 0 {
					return fmt.Errorf("%s was unpinned or moved", path)
				} else if pin := report.Mount.Pins[index]; pin.Error != "" {
					return fmt.Errorf("%s is pinned, but is not yet on this device: %s", path, pin.Error)
				} else if pin.IsComplete {
					return printResult(pin, "Pinned %s (%s)", path, humanize.IBytes(uint64(pin.Size)))
				} else if err := wait.Sleep(command.Context(), waitInterval); err != nil {
					return err
				}
			}
			return err
		},
	}
	pinCommand.Flags().BoolVar(&isInBackground, "background", false, "do not wait for the download")
	rootCommand.AddCommand(pinCommand, &cobra.Command{
		Use: "unpin PATH", Short: "Let a mount evict a pinned file or directory", GroupID: groupSync, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			_, _, _, err := sendPathToMount(ipc.Unpin, arguments[0])
			return err
		},
	})
}

// getMountSocketKey differs from the key of a synced directory at the same path.
func getMountSocketKey(mountPoint string) string { return "mount:" + mountPoint }

// findMount returns the running mount that contains path, and the path within it.
func findMount(path string) (mountPoint, relativePath string, isMounted bool) {
	path, err := syncer.ResolvePath(path)
	for mountPoint = path; err == nil && mountPoint != filepath.Dir(mountPoint); mountPoint = filepath.Dir(mountPoint) {
		if _, err := ipc.Send(getMountSocketKey(mountPoint), ipc.GetProgress); !errors.Is(err, ipc.ErrNotRunning) {
			return mountPoint, strings.TrimPrefix(filepath.ToSlash(path[len(mountPoint):]), "/"), true
		}
	}
	return "", "", false
}

// namespaceSuffix is the ID that a mount appends to the name of a namespace if that is ambiguous.
var namespaceSuffix = regexp.MustCompile(` \(([0-9a-f]{16})\)$`)

// convertMountPath returns NAMESPACE:PATH for an existing path in a mount. A symlink stands for itself, not its target.
func convertMountPath(localPath string) (remotePath string, isMounted bool) {
	info, err := os.Lstat(localPath)
	if err != nil {
		return "", false
	}
	directory, name := localPath, ""
	if !info.IsDir() {
		directory, name = filepath.Split(localPath)
	}
	_, relativePath, isMounted := findMount(directory)
	namespace, entryPath, _ := strings.Cut(filepath.ToSlash(filepath.Join(relativePath, name)), "/")
	if match := namespaceSuffix.FindStringSubmatch(namespace); match != nil {
		namespace = match[1]
	}
	return namespace + ":" + entryPath, isMounted && namespace != ""
}

// sendToMount returns a report whose Mount is never nil.
func sendToMount(mountPoint string, request ipc.Request) (status.Report, error) {
	report, err := ipc.Send(getMountSocketKey(mountPoint), request)
	if err != nil || report.Mount == nil {
		return status.Report{Mount: &status.Mount{}}, fmt.Errorf("the mount at %s no longer answers", mountPoint)
	} else if report.Mount.RequestError != "" {
		return report, errors.New(report.Mount.RequestError)
	}
	return report, nil
}

func sendPathToMount(request ipc.Request, path string) (mountPoint, relativePath string, report status.Report, err error) {
	mountPoint, relativePath, isMounted := findMount(path)
	if !isMounted {
		return "", "", report, fmt.Errorf("%s is not in a running \"tessera mount\"", path)
	}
	report, err = sendToMount(mountPoint, request.WithPath(relativePath))
	return mountPoint, relativePath, report, err
}

func writeMountStatus(output io.Writer, report *status.Mount) {
	formatSize := func(size int64) string { return humanize.IBytes(uint64(size)) }
	writeRow(output, fmt.Sprintf("%s of %s cached, %s pinned; cache and unsent changes are in %s",
		formatSize(report.CachedBytes), formatSize(report.CacheLimit), formatSize(report.PinnedBytes), report.CacheDirectory))
	if report.RequestedBytes > 0 {
		writeRow(output, "download", formatSize(report.RequestedBytes)+" requested")
	}
	for _, upload := range report.Uploads {
		writeRow(output, "upload", fmt.Sprintf("%s: %s of %s", upload.Path, formatSize(upload.SentBytes), formatSize(upload.Size)))
	}
	for _, pin := range report.Pins {
		writeRow(output, "pin", strings.TrimSpace(fmt.Sprintf("%s: %s of %s %s", pin.Path, formatSize(pin.StoredBytes), formatSize(pin.Size), pin.Error)))
	}
}
