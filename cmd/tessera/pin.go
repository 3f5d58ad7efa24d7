package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/ipc"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "pin PATH...",
		Short: "Keep files or directories of the drive on this device, for offline work",
		Long: "Download each PATH of a mounted drive, and keep it and its later revisions on this device. A pinned directory includes\n" +
			"what is added to it later. The download continues in the background; \"tessera status PATH --wait\" waits for it.",
		GroupID: groupSync,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			return sendPinRequests(paths, drive.Pin, "Pinned %s; \"tessera status --wait\" there waits until it is downloaded.")
		},
	}, &cobra.Command{
		Use:     "unpin PATH...",
		Short:   "Let the drive free the space of pinned files or directories",
		GroupID: groupSync,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			return sendPinRequests(paths, drive.Unpin, "Unpinned %s.")
		},
	})
}

func sendPinRequests(paths []string, request ipc.Request, messageFormat string) error {
	var locations []drive.Location
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil { // The lookup also lists the directories above path.
			return err
		}
		location, isOnDrive := drive.FindLocation(path)
		if !isOnDrive {
			return newUsageError("%s is not on a drive; \"tessera mount\" starts one", path)
		}
		locations = append(locations, location)
	}
	for index, location := range locations {
		report, err := location.SendRequest(request)
		if err == nil {
			err = printResult(report, messageFormat, paths[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
