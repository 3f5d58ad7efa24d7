package load

import "github.com/tessera-drive/tessera/block"

// ListRetainedBlocks returns the blocks of every committed revision that is not purged, with repetitions.
// It may be called during Generate.
func (g *Generator) ListRetainedBlocks() block.List {
	var refs block.List
	for _, space := range g.namespaces {
		space.mutex.Lock()
		for _, stored := range space.files {
			for _, retained := range stored.versions {
				if retained.body != nil && !stored.isPurged {
					refs = append(refs, retained.body.blocks...)
				}
			}
		}
		space.mutex.Unlock()
	}
	return refs
}
