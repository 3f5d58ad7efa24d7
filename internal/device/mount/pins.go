package mount

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/mount/content"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	pinBatchSize      = 64 << 20
	parallelListCount = 16
	// pinDistance puts the downloads of pins behind those of readers.
	pinDistance = 1 << 30
)

// Pin is an entry that is kept whole and current on this device. It follows FileID, and falls back to Path.
type Pin struct {
	Namespace api.NamespaceID `json:"namespace"`
	FileID    api.FileID      `json:"file_id,omitzero"`
	Path      string          `json:"path"`
}

// resolvePath returns the entry at entryPath in the view.
func (t *transaction) resolvePath(ns *namespace, entryPath string) (found child, err error) {
	found.entry = listings.Entry{FileID: api.RootID, Kind: api.KindDirectory}
	for name := range strings.FieldsFuncSeq(entryPath, func(character rune) bool { return character == '/' }) {
		if found.getKind() != api.KindDirectory {
			return found, syscall.ENOENT
		} else if found, err = t.findChild(ns, found.getKey(), name); err != nil {
			return found, err
		} else if !found.exists() {
			return found, syscall.ENOENT
		}
	}
	return found, nil
}

// SetPinned pins or unpins mountPath, which starts with the name of a namespace. Unpinning also removes the pins beneath it.
func (f *Filesystem) SetPinned(mountPath string, isPinned bool) error {
	name, entryPath, _ := strings.Cut(mountPath, "/")
	err := f.runOperation(func(t *transaction) error {
		ns := f.namespacesByName[name]
		if ns == nil {
			return fmt.Errorf("%q is not within a current namespace", mountPath)
		}
		others := slices.DeleteFunc(slices.Clone(f.account.Pins), func(pin Pin) bool { return pin.Namespace == ns.Info.ID && isPathWithin(pin.Path, entryPath) })
		if isPinned {
			if _, err := t.resolvePath(ns, entryPath); err != nil {
				return fmt.Errorf("%s: %w", mountPath, err)
			}
			others = append(others, Pin{Namespace: ns.Info.ID, Path: entryPath})
		} else if index := slices.IndexFunc(others, func(pin Pin) bool { return pin.Namespace == ns.Info.ID && isPathWithin(entryPath, pin.Path) }); index >= 0 {
			return fmt.Errorf("%q is pinned as part of %q", mountPath, path.Join(name, others[index].Path))
		}
		f.account.Pins, f.isAccountUnsaved = others, true
		clear(f.pinStates)
		f.pinSignal.notify()
		return nil
	})
	if err != nil {
		return err
	}
	return f.saveCheckpoint()
}

func isPathWithin(entryPath, directoryPath string) bool {
	return directoryPath == "" || strings.HasPrefix(entryPath+"/", directoryPath+"/")
}

func (f *Filesystem) wakePinsIfAffected(ns *namespace, entry api.JournalEntry) {
	for _, pin := range f.account.Pins {
		if pin.Namespace == ns.Info.ID && slices.ContainsFunc(entry.Changes, func(change api.Change) bool {
			return isPathWithin(change.Path, pin.Path) || isPathWithin(pin.Path, change.Path) ||
				change.OldPath != "" && (isPathWithin(change.OldPath, pin.Path) || isPathWithin(pin.Path, change.OldPath))
		}) {
			state := f.pinStates[pin]
			state.IsComplete = false
			f.pinStates[pin] = state
			f.pinSignal.notify()
		}
	}
}

func (f *Filesystem) forgetPinnedIDs(ns *namespace) {
	f.account.Pins, f.isAccountUnsaved = slices.Clone(f.account.Pins), true // A checkpoint may be reading the slice.
	for index := range f.account.Pins {
		if f.account.Pins[index].Namespace == ns.Info.ID {
			f.account.Pins[index].FileID = 0
		}
	}
}

// maintainPins walks the pins after each change to them, and downloads what is missing.
func (f *Filesystem) maintainPins() {
	var pinned map[block.Hash]bool
	for timeout := time.Duration(0); f.waitForSignal(f.pinSignal, timeout); {
		f.mutex.Lock()
		pins := slices.Clone(f.account.Pins)
		f.mutex.Unlock()
		startTime, hashes, lists, errs := time.Now(), map[block.Hash]bool{}, make([]block.List, len(pins)), make([]error, len(pins))
		for index := range pins {
			lists[index], errs[index] = f.listPinnedBlocks(&pins[index])
			for _, ref := range lists[index] {
				hashes[ref.Hash] = true
			}
		}
		// An incomplete walk unpins nothing. Before the first complete one, the cache evicts nothing.
		if errors.Join(errs...) == nil || pinned != nil {
			if errors.Join(errs...) != nil {
				maps.Copy(hashes, pinned)
			}
			pinned = hashes
			f.cache.SetPinned(pinned)
		}
		f.treeSignal.notify() // For the block lists.
		pause := time.Since(startTime)
		for index, pin := range pins {
			errs[index] = f.storePinnedBlocks(pin, lists[index], errs[index])
		}
		if timeout = time.Hour; errors.Join(errs...) != nil {
			timeout = f.config.RetryDelay * blockedRetryFactor
		}
		f.waitForSignal(nil, min(pause, f.config.RetryDelay))
	}
}

// findPinnedEntry returns the server's entry of pin, which is zero if there is none, and updates pin.
func (f *Filesystem) findPinnedEntry(pin *Pin) (ns *namespace, entry listings.Entry, err error) {
	err = f.runOperation(func(t *transaction) error {
		if ns = f.namespaces[pin.Namespace]; ns == nil || ns.IsRemoved {
			return nil
		}
		updated := *pin
		entryPath, isKnown := ns.getPath(pin.FileID)
		if isKnown {
			updated.Path = entryPath
		}
		found, err := t.resolvePath(ns, updated.Path)
		if entry = found.entry; err != nil {
			return err
		} else if found.change != nil {
			entry = found.change.Remote
		}
		if updated.FileID = entry.FileID; updated != *pin {
			if index := slices.Index(f.account.Pins, *pin); index >= 0 {
				f.account.Pins = slices.Clone(f.account.Pins)
				f.account.Pins[index], f.isAccountUnsaved = updated, true
				f.checkpointSignal.notify()
			}
			*pin = updated
		}
		return nil
	})
	if errors.Is(err, syscall.ENOENT) {
		return ns, listings.Entry{}, nil
	}
	return ns, entry, err
}

func (f *Filesystem) listPinnedBlocks(pin *Pin) (refs block.List, err error) {
	ns, root, err := f.findPinnedEntry(pin)
	var requests errgroup.Group
	var refsMutex sync.Mutex
	requests.SetLimit(parallelListCount)
	for entries := []listings.Entry{root}; len(entries) > 0 && err == nil; {
		entry := entries[len(entries)-1]
		if entries = entries[:len(entries)-1]; entry.Kind == api.KindFile {
			requests.Go(func() error {
				list, err := f.store.GetBlockList(content.NewSource(pin.Namespace, entry))
				refsMutex.Lock()
				defer refsMutex.Unlock()
				refs = append(refs, list...)
				return err
			})
		} else if entry.Kind == api.KindDirectory {
			err = f.runOperation(func(*transaction) error {
				children := ns.tree.ListChildren(entry.FileID, -1)
				if !ns.isListed(entry.FileID) {
					return missingListing{ns: ns, directoryID: entry.FileID}
				}
				entries = append(entries, children...)
				return nil
			})
		}
	}
	err = errors.Join(err, requests.Wait())
	return refs, err
}

// storePinnedBlocks stops early if the pins must be walked again.
func (f *Filesystem) storePinnedBlocks(pin Pin, refs block.List, err error) error {
	state := status.Pin{Size: refs.Size()}
	publishState := func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		state.IsComplete = state.IsComplete && len(f.pinSignal) == 0
		f.pinStates[pin] = state
	}
	missing := slices.DeleteFunc(refs, func(ref block.Ref) bool { return f.cache.Contains(ref.Hash) })
	state.StoredBytes = state.Size - missing.Size()
	for batch := range missing.SplitBySize(pinBatchSize) {
		publishState()
		if storeErr := f.store.StoreBlocks(pin.Namespace, batch, pinDistance); storeErr != nil {
			err = storeErr
			break
		}
		if state.StoredBytes += batch.Size(); len(f.pinSignal) > 0 {
			break
		}
	}
	if state.IsComplete = err == nil && state.StoredBytes == state.Size; err != nil {
		state.Error = err.Error()
	}
	publishState()
	return err
}
