package drive

import (
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const nameHistoryFormatVersion = 1

// nameHistory has the namespaces to which each name of the top directory has led. An application may load a path from one and save it to another.
type nameHistory struct {
	path string

	mutex     sync.Mutex
	stored    storedNames
	isUnsaved bool
	// rivals holds, for each namespace, the others that have had one of its names.
	rivals map[api.NamespaceID][]api.NamespaceID
}

type storedNames struct {
	FormatVersion int                          `json:"format_version"`
	Namespaces    map[string][]api.NamespaceID `json:"namespaces"`
}

func loadNameHistory(path string) *nameHistory {
	history := &nameHistory{path: path}
	if atomicfile.ReadVersionedJSON(path, nameHistoryFormatVersion, &history.stored) != nil || history.stored.Namespaces == nil { // The next change replaces a damaged file.
		history.stored = storedNames{nameHistoryFormatVersion, map[string][]api.NamespaceID{}}
	}
	history.indexRivalsLocked()
	return history
}

func (h *nameHistory) indexRivalsLocked() {
	h.rivals = map[api.NamespaceID][]api.NamespaceID{}
	for _, ids := range h.stored.Namespaces {
		for index, id := range ids {
			h.rivals[id] = slices.Concat(h.rivals[id], ids[:index], ids[index+1:])
		}
	}
}

// addNames precedes the use of the names.
func (h *nameHistory) addNames(ids map[string]api.NamespaceID) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for name, id := range ids {
		if !slices.Contains(h.stored.Namespaces[name], id) {
			h.stored.Namespaces[name], h.isUnsaved = append(h.stored.Namespaces[name], id), true
		}
	}
	if h.isUnsaved {
		h.indexRivalsLocked()
		err = atomicfile.WriteJSON(h.path, h.stored)
		h.isUnsaved = err != nil
	}
	return err
}

func (h *nameHistory) listRivals(id api.NamespaceID) []api.NamespaceID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.rivals[id]
}
