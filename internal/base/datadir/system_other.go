//go:build !linux

package datadir

import "os"

// getHeldPath returns the ordinary path. The check after each fsync still detects a moved directory.
func getHeldPath(directory *os.File) string { return directory.Name() }

func isMountRoot(string) (bool, error) { return false, nil }
