package api

// UndeletionPage is one page of the plan that returns a deleted tree. All pages describe the same Seq.
type UndeletionPage struct {
	Seq           Seq    `json:"seq"`
	NextPageToken string `json:"next_page_token,omitempty"`
	// Steps are committed in order. They replace and delete nothing.
	Steps []UndeletionStep `json:"steps"`
	// OmittedPaths stay deleted, because their name is in use, their version is purged, or another version of their database or package exists.
	OmittedPaths []string `json:"omitted_paths,omitempty"`
	// EarlierDeletionCount is the number of entries that were already deleted from the directories of this page, and stay deleted.
	EarlierDeletionCount int `json:"earlier_deletion_count,omitempty"`
}

// UndeletionStep returns one entry to Path.
type UndeletionStep struct {
	Path      string    `json:"path"`
	Kind      Kind      `json:"kind"`
	Operation Operation `json:"operation"`
}
