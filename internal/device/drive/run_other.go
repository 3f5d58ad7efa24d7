//go:build !linux

package drive

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// Run returns ErrUnsupported.
func Run(context.Context, *syncer.Manager, Config) error { return ErrUnsupported }

func listMountpoints() ([]string, error) { return nil, nil }
