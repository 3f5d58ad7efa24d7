//go:build unix

package localfs

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	lsofTimeout = time.Minute
	// lsofIdleFactor bounds the share of time during which lsof runs.
	lsofIdleFactor = 10
)

// lsofIndex lists the open files of one directory with lsof(8), which needs no cgo.
type lsofIndex struct {
	command []string // The program and its leading arguments.

	mutex        sync.Mutex
	directory    string
	inodeNumbers map[string]bool // Nil if lsof has failed.
	startTime    time.Time
	expiryTime   time.Time
}

// seemsClosed reports whether lsof lists no descriptor or mapping of the file at absolutePath.
func (l *lsofIndex) seemsClosed(absolutePath string) bool {
	info, err := os.Lstat(absolutePath)
	if err != nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var entry Info
	addPlatformInfo(&entry, nil, "", info)
	// A listing does not cover a file that was renamed into the directory after it started.
	if directory := filepath.Dir(absolutePath); directory != l.directory || time.Now().After(l.expiryTime) || entry.ChangeTime >= l.startTime.UnixNano() {
		l.directory, l.startTime = directory, time.Now()
		l.inodeNumbers = l.listOpenInodes(directory)
		l.expiryTime = time.Now().Add(lsofIdleFactor * time.Since(l.startTime))
	}
	return l.inodeNumbers != nil && !l.inodeNumbers[strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10)]
}

func (l *lsofIndex) listOpenInodes(directory string) map[string]bool {
	ctx, cancel := context.WithTimeout(context.Background(), lsofTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, l.command[0], slices.Concat(l.command[1:], []string{"-w", "-n", "-P", "-F", "i", "+d", directory})...).Output()
	// The exit status is also 1 if any file of directory is not open.
	if exit, hasExited := errors.AsType[*exec.ExitError](err); err != nil && (!hasExited || exit.ExitCode() != 1 || len(exit.Stderr) > 0) {
		return nil
	}
	inodeNumbers := map[string]bool{}
	for field := range strings.FieldsSeq(string(output)) {
		if inodeNumber, isInode := strings.CutPrefix(field, "i"); isInode {
			inodeNumbers[inodeNumber] = true
		}
	}
	return inodeNumbers
}
