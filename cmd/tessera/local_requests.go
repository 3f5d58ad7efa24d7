package main

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// findRequestSender returns a function that sends requests to the drive or the sync client of path.
func findRequestSender(ctx context.Context, path string) (func(ipc.Request) (status.Report, error), error) {
	if location, isOnDrive := drive.FindLocation(path); isOnDrive {
		return location.SendRequest, nil
	}
	root, err := syncer.FindRoot(path)
	return func(request ipc.Request) (status.Report, error) {
		if request == ipc.GetStatus {
			return syncer.GetStatus(ctx, root)
		}
		return ipc.Send(root, request)
	}, err
}
