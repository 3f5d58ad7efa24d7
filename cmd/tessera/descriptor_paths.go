//go:build unix

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// descriptorPath captures the process ID, if there is one, and the descriptor.
var descriptorPath = regexp.MustCompile(`^/(?:dev|proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// openDescriptorPath returns nil unless localPath names a descriptor, as /dev/stdout does. The result writes after the earlier output.
func openDescriptorPath(localPath string) (*os.File, error) {
	const maxSymlinkCount = 40
	for range maxSymlinkCount {
		directory, name := filepath.Split(localPath)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return nil, err
		}
		if match := descriptorPath.FindStringSubmatch(filepath.Join(directory, name)); match != nil {
			if match[1] != "" && match[1] != strconv.Itoa(os.Getpid()) {
				return os.OpenFile(localPath, os.O_WRONLY|os.O_APPEND, 0)
			}
			descriptor, _ := strconv.Atoi(match[2]) // Dup refuses a number that is out of range.
			duplicate, err := syscall.Dup(descriptor)
			if err != nil {
				return nil, err
			}
			return os.NewFile(uintptr(duplicate), localPath), nil
		}
		if localPath, err = os.Readlink(localPath); err != nil {
			break
		} else if !filepath.IsAbs(localPath) {
			localPath = directory + "/" + localPath
		}
	}
	return nil, nil
}
