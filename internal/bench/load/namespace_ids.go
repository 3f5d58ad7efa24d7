package load

import "github.com/tessera-drive/tessera/api"

// ListNamespaceIDs returns the namespaces that SetUp has created.
func (g *Generator) ListNamespaceIDs() (ids []api.NamespaceID) {
	for _, space := range g.namespaces {
		ids = append(ids, space.id)
	}
	return ids
}
