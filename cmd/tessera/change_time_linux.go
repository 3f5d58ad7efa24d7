package main

import (
	"os"
	"syscall"
)

// getChangeTime returns the ctime of info in Unix nanoseconds.
func getChangeTime(info os.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
