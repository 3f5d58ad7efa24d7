package retention

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// groupID is shared by a primary file and its companions, such as a database and its log. Any other file is a group by itself.
type groupID struct {
	volumePath string
	parentID   api.FileID
	groupKey   uint32
	// displacementTime is 0 unless groupKey is.
	displacementTime int64
}

func (f File) getGroupID() groupID {
	if f.GroupKey == 0 {
		return groupID{volumePath: f.VolumePath, displacementTime: f.displacementTime}
	}
	return groupID{volumePath: f.VolumePath, parentID: f.ParentID, groupKey: f.GroupKey}
}

// selectLane returns the lane for the total size of the group of current.
func (s *Store) selectLane(current *entry) *lane {
	var byteCount int64
	for _, member := range s.groups[current.getGroupID()] {
		byteCount += member.size
	}
	if byteCount > maxSmallFileSize {
		return &s.largeFiles
	}
	return &s.smallFiles
}

// takeDueGroup removes the next due entry of current, and the rest of its group, from their lanes. It returns nil if none is due.
func (s *Store) takeDueGroup(current *lane) []*entry {
	for now := s.config.Now(); ; {
		due := current.takeDueEntry(now)
		if due == nil {
			return nil
		}
		members := s.groups[due.getGroupID()]
		if selected := s.selectLane(due); selected != current {
			selected.scheduleEntry(due, due.dueTime)
		} else if slices.ContainsFunc(members, func(member *entry) bool { return member != due && member.lane == nil }) {
			current.scheduleEntry(due, now.Add(MinAge)) // It has joined a group that a job is examining.
		} else {
			for _, member := range members {
				if member != due {
					member.lane.removeEntry(member)
				}
			}
			return slices.Clone(members)
		}
	}
}

// recoverGroup passes one version of each file of members to recoverFiles: a changed one, or else the newest.
// An interrupted replacement can leave several. Those that are still in the store afterwards are examined again.
func (s *Store) recoverGroup(members []*entry, recoverFiles func([]File) error) {
	selected := map[string]*entry{} // By companion suffix, which is "" for the primary file.
	for _, member := range members {
		suffix := companions.RenameCompanion(member.Name, "")
		if other := selected[suffix]; other == nil || !other.isChanged && (member.isChanged || member.displacementTime > other.displacementTime) {
			selected[suffix] = member
		}
	}
	var leadingFiles, changedCompanions []File
	for _, suffix := range slices.Sorted(maps.Keys(selected)) {
		if member := selected[suffix]; member.isChanged && suffix != "" {
			changedCompanions = append(changedCompanions, member.File)
		} else {
			leadingFiles = append(leadingFiles, member.File)
		}
	}
	recoveryErr := recoverFiles(append(leadingFiles, changedCompanions...))
	for _, member := range members {
		member.outcome, member.err = retained, recoveryErr
		if _, err := s.config.Filesystem.Stat(member.GetPath()); localfs.IsAbsent(err) {
			s.removeEntry(member)
		} else {
			s.scheduleEntry(member)
		}
	}
}
