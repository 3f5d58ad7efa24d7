package placement

// Group is the desired membership of one Raft group, by node ID.
type Group struct {
	Voters          []string
	PreferredLeader string
}
