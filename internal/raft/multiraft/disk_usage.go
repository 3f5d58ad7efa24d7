package multiraft

// EstimateDiskBytes returns the approximate size of the local replica's flushed state, or 0 if it has none.
func (g *Group) EstimateDiskBytes() uint64 {
	current := g.host.driver.Load()
	if current == nil {
		return 0
	}
	return current.store.EstimateSize(g.id)
}
