package drive

import (
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// assignNames returns the name of each namespace in the top directory. Of several with one name, the one that the
// name means in commands keeps it. The others, and names from before they were validated, have their ID appended.
func assignNames(namespaces []api.Namespace) map[api.NamespaceID]string {
	rivals := map[string][]api.Namespace{}
	for _, info := range namespaces {
		rivals[info.Name] = append(rivals[info.Name], info)
	}
	names, isReserved := map[api.NamespaceID]string{}, map[string]bool{}
	for _, info := range namespaces {
		names[info.ID] = formatUniqueName(info)
		isReserved[names[info.ID]] = true
	}
	for name, group := range rivals {
		if selected, err := (api.NamespaceList{Namespaces: group}).SelectByName(name); err == nil && api.ValidateName(name) == nil && !isReserved[name] {
			names[selected.ID] = name
		}
	}
	return names
}

func formatUniqueName(info api.Namespace) string {
	return fmt.Sprintf("%.55s (%s)", strings.NewReplacer("/", "_", "\x00", "_").Replace(info.Name), info.ID)
}
