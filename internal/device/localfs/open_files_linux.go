package localfs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	minDescriptorIndexLifetime = 100 * time.Millisecond
	// descriptorIdleFactor bounds the share of time spent on listing descriptors.
	descriptorIdleFactor = 10
)

// descriptorIndex finds open files where a lease cannot. It covers the processes on this machine that this user may inspect.
type descriptorIndex struct {
	mutex      sync.Mutex
	links      map[string][]string // In /proc/PID/fd, by target.
	expiryTime time.Time
}

var openDescriptors descriptorIndex

func (d *descriptorIndex) listLinks(target string) []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if startTime := time.Now(); startTime.After(d.expiryTime) {
		links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
		ownPrefix := fmt.Sprintf("/proc/%d/", os.Getpid())
		d.links = map[string][]string{}
		for _, link := range links {
			if linked, _ := os.Readlink(link); filepath.IsAbs(linked) && !strings.HasPrefix(link, ownPrefix) {
				d.links[linked] = append(d.links[linked], link)
			}
		}
		d.expiryTime = time.Now().Add(max(minDescriptorIndexLifetime, descriptorIdleFactor*time.Since(startTime)))
	}
	return d.links[target]
}

// isOpenElsewhere reports whether another process has the file of descriptor open with at least usage. It can miss a very recent open.
func (d *descriptorIndex) isOpenElsewhere(descriptor int, usage Usage) bool {
	target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	return err == nil && slices.ContainsFunc(d.listLinks(target), func(link string) bool {
		current, _ := os.Readlink(link)
		info, err := os.Lstat(link) // Its permissions are the access mode.
		return current == target && err == nil && (usage == OpenForReading || info.Mode()&0o200 != 0)
	})
}
