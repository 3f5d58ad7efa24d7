package api

// MaxForkCount is the number of former histories that a ForkList holds at most.
const MaxForkCount = 256

// Fork names a history that a restore or a forced recovery has ended.
type Fork struct {
	HistoryID string `json:"history_id"`
	// Seq is the last entry of that history that the current one also has. It is 0 if there is none.
	Seq Seq `json:"seq"`
}

// ForkList holds the histories from which the current journal of a namespace descends.
type ForkList struct {
	HistoryID string `json:"history_id"`
	// Forks is ordered newest first. It omits the histories that ended before cluster version 4.
	Forks []Fork `json:"forks"`
	// PurgedFileIDs is set after a restore or a forced recovery. It includes the files that only a former
	// history had, of whose purge the journal has no entry. A device must not resubmit them.
	PurgedFileIDs []FileID `json:"purged_file_ids,omitempty"`
}

// FindForkSeq returns the seq up to which the journal of l equals that of former, an earlier ForkList
// of the same namespace. isFound is false if the two have the same HistoryID, or name no common history.
func (l ForkList) FindForkSeq(former ForkList) (seq Seq, isFound bool) {
	if l.HistoryID == former.HistoryID {
		return 0, false
	}
	for _, fork := range l.Forks {
		if fork.HistoryID == former.HistoryID {
			return fork.Seq, true
		}
		// The restored backup is older than the history of former, which is then a sibling of the current one.
		for _, formerFork := range former.Forks {
			if formerFork.HistoryID == fork.HistoryID {
				return min(fork.Seq, formerFork.Seq), true
			}
		}
	}
	return 0, false
}
