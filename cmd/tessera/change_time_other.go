//go:build !linux && !darwin

package main

import "os"

// getChangeTime returns 0, because os.FileInfo has no ctime on this platform.
func getChangeTime(os.FileInfo) int64 { return 0 }
