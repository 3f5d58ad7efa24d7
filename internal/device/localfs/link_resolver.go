package localfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	linkResolutionTimeout = 5 * time.Second
	// maxExternalEntryCount bounds the search for further symlinks in external directories, which also ends after a fifth of the timeout.
	maxExternalEntryCount = 10_000
)

// maxSymlinkCount is the limit of Linux for one path.
const maxSymlinkCount = 40

var errResolutionTimeout = fmt.Errorf("a symlink target did not respond within %v", linkResolutionTimeout)

// LinkResolver follows symlinks out of a directory. Another user may have chosen their targets, and a system call on such a
// volume may never return. So at most one resolution runs, and a call fails at once while an abandoned one is still blocked.
type LinkResolver struct{ isRunning atomic.Bool }

// PathMapper returns where this process reads the absolute path, which has no symlink before its last component. A process must not use a mount
// that it serves: a thread that waits for its reply cannot be killed, and keeps that mount and the process from ending.
type PathMapper func(path string) string

// ResolveLinks returns the paths beneath rootPath to which the symlinks linkPaths lead, also through symlinks in the external directories that they name.
// linkPaths and the results are relative to rootPath, with slashes. After an error, the symlinks may lead anywhere. mapPath may be nil.
func (r *LinkResolver) ResolveLinks(ctx context.Context, rootPath string, linkPaths []string, mapPath PathMapper) ([]string, error) {
	return r.runResolution(ctx, func() ([]string, error) { return resolveLinks(rootPath, linkPaths, mapPath) })
}

func (r *LinkResolver) runResolution(ctx context.Context, resolve func() ([]string, error)) ([]string, error) {
	if r.isRunning.Swap(true) {
		return nil, errResolutionTimeout
	}
	ctx, cancel := context.WithTimeoutCause(ctx, linkResolutionTimeout, errResolutionTimeout)
	defer cancel()
	var targetPaths []string
	result := make(chan error, 1)
	go func() { // Nobody can wait for it, because it may block forever.
		var err error
		targetPaths, err = resolve()
		r.isRunning.Store(false)
		result <- err
	}()
	select {
	case err := <-result:
		return targetPaths, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// linkSearch visits the external directories in breadth-first order.
type linkSearch struct {
	mapPath        PathMapper
	root           fs.FileInfo
	targetPaths    []string
	directoryPaths []string
	isQueued       map[string]bool
}

func resolveLinks(rootPath string, linkPaths []string, mapPath PathMapper) ([]string, error) {
	root, err := os.Stat(mapPath.getPath(rootPath))
	if err != nil {
		return nil, err
	}
	for _, linkPath := range linkPaths {
		// Windows would send the user's credentials to the host of a UNC path.
		if target, _ := os.Readlink(mapPath.getPath(filepath.Join(rootPath, linkPath))); len(filepath.VolumeName(target)) > len("C:") {
			return nil, fmt.Errorf("the symlink %q has the network or device path %q as its target", linkPath, target)
		}
	}
	search := linkSearch{mapPath: mapPath, root: root, isQueued: map[string]bool{}}
	for _, linkPath := range linkPaths {
		if err := search.addTarget(filepath.Join(rootPath, linkPath)); err != nil {
			return nil, err
		}
	}
	deadline := time.Now().Add(linkResolutionTimeout / 5)
	for index, entryCount := 0, 0; index < len(search.directoryPaths) && entryCount < maxExternalEntryCount; index++ {
		directory, err := os.Open(mapPath.getPath(search.directoryPaths[index]))
		if err != nil {
			continue
		}
		entries, _ := directory.ReadDir(maxExternalEntryCount - entryCount)
		_ = directory.Close()
		entryCount += len(entries)
		for _, entry := range entries {
			if time.Now().After(deadline) {
				return search.targetPaths, nil
			}
			if entry.IsDir() || entry.Type()&fs.ModeSymlink != 0 {
				_ = search.addTarget(filepath.Join(search.directoryPaths[index], entry.Name())) // A broken volume that no synced symlink names causes no marks.
			}
		}
	}
	return search.targetPaths, nil
}

// addTarget ignores an entryPath that no application can open either.
func (s *linkSearch) addTarget(entryPath string) error {
	resolvedPath, target, err := s.mapPath.resolvePath(entryPath)
	if IsAbsent(err) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	for ancestorPath := resolvedPath; ; ancestorPath = filepath.Dir(ancestorPath) {
		if ancestor, err := os.Stat(s.mapPath.getPath(ancestorPath)); err == nil && os.SameFile(ancestor, s.root) {
			relativePath, err := filepath.Rel(ancestorPath, resolvedPath)
			if relativePath != "." || entryPath != resolvedPath { // A path through the parent of the root names the same file as before.
				s.targetPaths = append(s.targetPaths, filepath.ToSlash(relativePath))
			}
			return err
		}
		if ancestorPath == filepath.Dir(ancestorPath) {
			break
		}
	}
	if target.IsDir() && !s.isQueued[resolvedPath] {
		s.isQueued[resolvedPath], s.directoryPaths = true, append(s.directoryPaths, resolvedPath)
	}
	return nil
}

func (m PathMapper) getPath(path string) string {
	if m == nil {
		return path
	}
	return m(path)
}

// resolvePath returns the absolute entryPath without symlinks, and its metadata. Only Linux has a mapper, so that case takes slashes.
func (m PathMapper) resolvePath(entryPath string) (resolvedPath string, target fs.FileInfo, err error) {
	if m == nil {
		if target, err = os.Stat(entryPath); err == nil {
			resolvedPath, err = filepath.EvalSymlinks(entryPath)
		}
		return resolvedPath, target, err
	}
	resolvedPath = "/"
	for remainder, linkCount := entryPath, 0; remainder != ""; {
		var name string
		name, remainder, _ = strings.Cut(remainder, "/")
		nextPath := filepath.Join(resolvedPath, name)
		if target, err = os.Lstat(m(nextPath)); err != nil {
			return "", nil, err
		} else if target.Mode()&fs.ModeSymlink == 0 {
			resolvedPath = nextPath
			continue
		}
		linkTarget, err := os.Readlink(m(nextPath))
		if linkCount++; err != nil || linkCount > maxSymlinkCount {
			return "", nil, cmp.Or(err, error(syscall.ELOOP))
		}
		if remainder = linkTarget + "/" + remainder; filepath.IsAbs(linkTarget) {
			resolvedPath = "/"
		}
	}
	return resolvedPath, target, nil
}
