package extract

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/repository"
)

// maxListedNamespaceCount bounds the candidates that an error names.
const maxListedNamespaceCount = 20

var errEndOfHeads = errors.New("the remaining keys describe no namespace")

// storedNamespace is a namespace with the group that holds it.
type storedNamespace struct {
	journal.ExportedNamespace
	group int
}

func listNamespaces(ctx context.Context, point *repository.Point) (namespaces []storedNamespace, err error) {
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(repository.DefaultParallelCount)
	for group := 1; group < point.GetGroupCount(); group++ {
		tasks.Go(func() error {
			state := kv.NewMemory()
			if err := point.ReadGroup(ctx, group, func(key, value []byte) error {
				if !journal.IsNamespaceListKey(key) {
					return errEndOfHeads
				}
				state.Set(key, value)
				return nil
			}); err != nil && !errors.Is(err, errEndOfHeads) {
				return err
			}
			found, err := journal.ListExportedNamespaces(state)
			mutex.Lock()
			defer mutex.Unlock()
			for _, namespace := range found {
				namespaces = append(namespaces, storedNamespace{namespace, group})
			}
			return err
		})
	}
	err = tasks.Wait()
	return namespaces, err
}

// findNamespace prefers an ID to a name. Names are not unique.
func findNamespace(ctx context.Context, point *repository.Point, selector string) (storedNamespace, error) {
	namespaces, err := listNamespaces(ctx, point)
	if err != nil {
		return storedNamespace{}, err
	}
	if index := slices.IndexFunc(namespaces, func(namespace storedNamespace) bool { return namespace.ID.String() == selector }); index >= 0 {
		return namespaces[index], nil
	}
	matches := slices.DeleteFunc(slices.Clone(namespaces), func(namespace storedNamespace) bool {
		return api.FoldName(namespace.Name) != api.FoldName(selector)
	})
	if len(matches) == 1 {
		return matches[0], nil
	} else if len(matches) == 0 {
		return storedNamespace{}, fmt.Errorf("restore point %s has no namespace %q; its namespaces are: %s", point.ID, selector, describeNamespaces(namespaces))
	}
	return storedNamespace{}, fmt.Errorf("%d namespaces are named %q; pass the ID of one: %s", len(matches), selector, describeNamespaces(matches))
}

func describeNamespaces(namespaces []storedNamespace) string {
	var descriptions []string
	for _, namespace := range namespaces {
		descriptions = append(descriptions, fmt.Sprintf("%q (%s, owner %q)", namespace.Name, namespace.ID, namespace.Owner))
	}
	if slices.Sort(descriptions); len(descriptions) > maxListedNamespaceCount {
		descriptions = append(descriptions[:maxListedNamespaceCount], fmt.Sprintf("and %d more", len(namespaces)-maxListedNamespaceCount))
	}
	return strings.Join(descriptions, ", ")
}
