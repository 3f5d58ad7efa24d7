//go:build unix

package syncer

import (
	"os"
	"syscall"
)

func isOwnedByUser(info os.FileInfo) bool {
	return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
