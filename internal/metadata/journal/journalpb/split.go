package journalpb

import "slices"

// ContainsID reports whether the range of r includes namespace. It is false for a nil r.
func (r *ChildRecord) ContainsID(namespace uint64) bool {
	return r != nil && r.FirstId <= namespace && namespace <= r.LastId
}

// FindChild returns the record among children that applies to namespace, or nil if there is none.
func FindChild(children []*ChildRecord, namespace uint64) *ChildRecord {
	for _, child := range children {
		if child.ContainsID(namespace) {
			return child
		}
	}
	return nil
}

// IsCut reports whether the child of splitID owns its range.
func (s *SplitStatus) IsCut(splitID uint64) bool {
	return slices.ContainsFunc(s.GetChildren(), func(child *ChildRecord) bool { return child.SplitId == splitID })
}

// FindSplit returns the unfinished split with splitID, or nil if there is none.
func (s *SplitStatus) FindSplit(splitID uint64) *Split {
	for _, split := range s.GetSplits() {
		if split.Child.SplitId == splitID {
			return split
		}
	}
	return nil
}

// IsImporting reports whether the shard is a child that is not active yet.
func (s *SplitStatus) IsImporting() bool { return s.GetOrigin() != nil && !s.Origin.IsActive }

// GetCoverage returns what a shard-wide request must state. It is nil for an initial shard without children.
func (s *SplitStatus) GetCoverage() *Coverage {
	return NewCoverage(len(s.GetChildren()), s.GetOrigin().GetRecord().GetSplitId())
}

// NewCoverage returns nil if both arguments are 0, so that requests to such a shard are valid in version 3.
func NewCoverage(childCount int, splitID uint64) *Coverage {
	if childCount == 0 && splitID == 0 {
		return nil
	}
	return &Coverage{ChildCount: uint32(childCount), SplitId: splitID}
}

// HasAllChanges reports whether a child at p has the state of a parent that has logged changeCount changes.
func (p *ImportPosition) HasAllChanges(changeCount uint64) bool {
	return p.GetIsScanComplete() && p.ChangeNumber == changeCount
}
