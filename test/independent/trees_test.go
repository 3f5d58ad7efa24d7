package independent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	treeNamespaceName = "trees"
	maxTreeEntryCount = 30
	directoryMarker   = "<directory>"
)

// treeModel maps each path to its bytes, or to directoryMarker.
type treeModel map[string]string

func loadTreeModel(root string) (treeModel, error) {
	tree := treeModel{}
	return tree, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if tree[name] = directoryMarker; err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(root, name))
		tree[name] = string(data)
		return err
	})
}

// listDifferences describes each path at which m and actual differ.
func (m treeModel) listDifferences(actual treeModel) (differences []string) {
	union := maps.Clone(m)
	maps.Copy(union, actual)
	for name := range union {
		expectedData, isExpected := m[name]
		if actualData, exists := actual[name]; isExpected != exists || expectedData != actualData {
			differences = append(differences, fmt.Sprintf("%s: expected %t with %d bytes, actual %t with %d", name, isExpected, len(expectedData), exists, len(actualData)))
		}
	}
	return differences
}

// treeOperation is one change.
type treeOperation struct {
	description string
	after       treeModel
	editedPath  string // Empty unless the operation writes to a file.
	apply       func(root string) error
}

func (m treeModel) chooseOperation(random *rand.Rand) treeOperation {
	names := slices.Sorted(maps.Keys(m))
	name, other := names[random.IntN(len(names))], names[random.IntN(len(names))]
	if m[other] == directoryMarker {
		other = path.Join(other, fmt.Sprint("entry-", random.IntN(6))) // Few names, so that they are reused.
	}
	_, isOtherTaken := m[other]
	isDirectory, isWithin := m[name] == directoryMarker, func(child string) bool { return strings.HasPrefix(child+"/", name+"/") }
	operation := treeOperation{after: maps.Clone(m)}
	switch choice := random.IntN(10); {
	case choice < 2 && name != "." && !slices.ContainsFunc(names, func(child string) bool { return child != name && isWithin(child) }):
		delete(operation.after, name)
		operation.description, operation.apply = "remove "+name, func(root string) error { return os.Remove(filepath.Join(root, name)) }
	case choice < 4 && name != "." && !isWithin(other) && (!isOtherTaken || !isDirectory && m[other] != directoryMarker):
		for _, child := range names {
			if isWithin(child) {
				delete(operation.after, child)
				operation.after[other+child[len(name):]] = m[child]
			}
		}
		operation.description = "rename " + name + " to " + other
		operation.apply = func(root string) error { return os.Rename(filepath.Join(root, name), filepath.Join(root, other)) }
	case choice == 4 && !isOtherTaken && len(m) < maxTreeEntryCount && strings.Count(other, "/") < 3:
		operation.after[other] = directoryMarker
		operation.description, operation.apply = "mkdir "+other, func(root string) error { return os.Mkdir(filepath.Join(root, other), 0o755) }
	case m[other] != directoryMarker && (isOtherTaken || len(m) < maxTreeEntryCount):
		return m.chooseEdit(random, other)
	default:
		return m.chooseOperation(random)
	}
	return operation
}

// chooseEdit writes at a random offset, which may be beyond the end, and sometimes truncates first.
func (m treeModel) chooseEdit(random *rand.Rand, name string) treeOperation {
	scale := []int{100, 8 << 10, 8 << 10, 300 << 10}[random.IntN(4)]
	size, patch := len(m[name]), make([]byte, 1+random.IntN(scale))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}).Read(patch)
	isTruncated := random.IntN(3) == 0
	if isTruncated {
		size = random.IntN(size + scale)
	}
	offset := []int{0, size, random.IntN(size + scale)}[random.IntN(3)]
	data := make([]byte, max(size, offset+len(patch)))
	copy(data[:size], m[name])
	copy(data[offset:], patch)
	after := maps.Clone(m)
	after[name] = string(data)
	description := fmt.Sprintf("write %d bytes at %d of %s with size %d", len(patch), offset, name, size)
	return treeOperation{description, after, name, func(root string) error {
		file, err := os.OpenFile(filepath.Join(root, name), os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		if isTruncated {
			err = file.Truncate(int64(size))
		}
		_, writeErr := file.WriteAt(patch, int64(offset))
		return errors.Join(err, writeErr, file.Sync(), file.Close())
	}}
}

func syncDirectory(name string) error {
	directory, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// loadOwnTree reads the tree of probeTree. It repeats a read of a drive that failed or overlapped a restart.
func (c *directoryClient) loadOwnTree(t *testing.T) (tree treeModel) {
	waitUntil(t, "the tree of "+c.id+" was readable", func() bool {
		var err error
		generation, start := c.generation.Load(), time.Now()
		if tree, err = loadTreeModel(filepath.Join(c.treeRoot, c.id)); c.wasUnmountedSince(generation) {
			return false
		}
		require.True(t, err == nil || c.isDrive && time.Since(start) >= driveErrorDelay, "%v", err)
		return err == nil
	})
	return tree
}

// probeTree changes a tree of which member is the only writer, so its content is known at all times.
// After the load, every client must show that content.
func (d *directoryWorkload) probeTree(ctx context.Context, t *testing.T, member *directoryClient, random *rand.Rand) {
	root, model, history := filepath.Join(member.treeRoot, member.id), treeModel{".": directoryMarker}, []string{}
	describeHistory := func() string { return strings.Join(history[max(0, len(history)-40):], "\n") }
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(2**writeInterval) + 1))) {
		operation := model.chooseOperation(random)
		history = append(history, fmt.Sprintf("%.2fs: %s", d.getTime().Seconds(), operation.description))
		generation, start := member.generation.Load(), time.Now()
		if err := errors.Join(operation.apply(root), syncDirectory(root)); err != nil {
			require.True(t, member.wasUnmountedSince(generation) || member.isDrive && time.Since(start) >= driveErrorDelay, "%v after:\n%s", err, describeHistory())
			history = append(history, "failed: "+err.Error())
			actual := member.loadOwnTree(t)
			if operation.editedPath != "" && actual[operation.editedPath] != model[operation.editedPath] {
				operation.after[operation.editedPath] = actual[operation.editedPath] // An edit is not atomic.
			}
			if len(model.listDifferences(actual)) > 0 {
				require.Empty(t, operation.after.listDifferences(actual), describeHistory())
			}
			model = actual
		} else if model = operation.after; random.IntN(10) == 0 {
			require.Empty(t, model.listDifferences(member.loadOwnTree(t)), describeHistory())
		}
	}
	err := member.waitUntilAcknowledged(member.treeRoot, recoveryTimeout)
	if err != nil && strings.Contains(err.Error(), "--confirm-deletes") { // A long run deletes more than 64 MiB in 10 minutes.
		_, err = member.runCLI("resolve", member.treeRoot, "--confirm-deletes")
		err = errors.Join(err, member.waitUntilAcknowledged(member.treeRoot, recoveryTimeout))
	}
	require.NoError(t, err, describeHistory())
	for _, observer := range d.clients {
		var differences []string
		for deadline := time.Now().Add(requestTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
			actual, _ := loadTreeModel(filepath.Join(observer.treeRoot, member.id)) // An error leaves a difference.
			if differences = model.listDifferences(actual); len(differences) == 0 {
				break
			}
		}
		require.Empty(t, differences, "in %s after:\n%s", observer.treeRoot, describeHistory())
	}
	t.Logf("%d operations on the tree of %s", len(history), member.command[1])
}
