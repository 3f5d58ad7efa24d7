//go:build !linux

package drive

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// Run returns ErrUnsupported.
func Run(context.Context, *syncer.Manager, Config) error { return ErrUnsupported }

func listMountpoints() ([]string, error) { return nil, nil }

// ResolveConfig returns ErrUnsupported.
func ResolveConfig(config Config) (Config, error) { return config, ErrUnsupported }

// RemoveStaleMount does nothing.
func RemoveStaleMount(string) error { return nil }

// RecordRemoval does nothing.
func RecordRemoval(Config) error { return nil }
