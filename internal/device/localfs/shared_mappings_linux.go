package localfs

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// sharedMapping is a line of /proc/PID/maps.
type sharedMapping struct{ inodeNumber, filePath string }

// readSharedMappings returns nil for a process that has ended, or that this user may not inspect.
func readSharedMappings(mapsPath string) (mappings []sharedMapping) {
	content, _ := os.ReadFile(mapsPath)
	for line := range strings.SplitSeq(string(content), "\n") {
		// The fields are the addresses, permissions, offset, device, inode number and path.
		if fields := strings.SplitN(line, " ", 6); len(fields) == 6 && strings.HasSuffix(fields[1], "s") {
			mappings = append(mappings, sharedMapping{fields[4], strings.TrimLeft(fields[5], " ")})
		}
	}
	return mappings
}

// mappingIndex finds the processes that may have mapped a file. It has the lifetime of a descriptorIndex.
type mappingIndex struct {
	mutex      sync.Mutex
	mapsPaths  map[string][]string // By file name.
	expiryTime time.Time
}

var sharedMappings mappingIndex

func (m *mappingIndex) listMapsPaths(fileName string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if startTime := time.Now(); startTime.After(m.expiryTime) {
		mapsPaths, _ := filepath.Glob("/proc/[0-9]*/maps") // The pattern is valid.
		m.mapsPaths = map[string][]string{}
		for _, mapsPath := range mapsPaths {
			for _, mapping := range readSharedMappings(mapsPath) {
				if name := path.Base(mapping.filePath); !slices.Contains(m.mapsPaths[name], mapsPath) {
					m.mapsPaths[name] = append(m.mapsPaths[name], mapsPath)
				}
			}
		}
		m.expiryTime = time.Now().Add(max(minDescriptorIndexLifetime, descriptorIdleFactor*time.Since(startTime)))
	}
	return m.mapsPaths[fileName]
}

// isMappedOnOverlay reports whether the file of descriptor is on overlayfs and has a shared mapping.
// That holds only the upper file, so it does not prevent a lease. It can miss a very recent mapping.
func isMappedOnOverlay(descriptor int) bool {
	var volume unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(descriptor, &volume) != nil || volume.Type != unix.OVERLAYFS_SUPER_MAGIC || unix.Fstat(descriptor, &stat) != nil {
		return false
	}
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK) // A lease would block opens during the search.
	filePath, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	isSameFile := func(mapping sharedMapping) bool { // Another mount namespace has other paths.
		return mapping.filePath == filePath || mapping.inodeNumber == strconv.FormatUint(stat.Ino, 10) && path.Base(mapping.filePath) == path.Base(filePath)
	}
	return err == nil && slices.ContainsFunc(sharedMappings.listMapsPaths(path.Base(filePath)), func(mapsPath string) bool {
		return slices.ContainsFunc(readSharedMappings(mapsPath), isSameFile)
	})
}
