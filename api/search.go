package api

// The limits of GET /v1/search.
const (
	MaxSearchQueryBytes = 1024
	MaxSearchLimit      = 1000 // The default of the limit parameter. A larger value is reduced to this.
)

// SearchMatch is a current entry whose name contains every word of a query.
type SearchMatch struct {
	Namespace     NamespaceID `json:"namespace"`
	NamespaceName string      `json:"namespace_name"`
	FileInfo
}

// SearchPage is one page of matches, ordered by namespace ID and then from the newest entry to the oldest.
// A page may be short or empty; the search is complete only when NextPageToken is empty.
type SearchPage struct {
	Matches       []SearchMatch `json:"matches"`
	NextPageToken string        `json:"next_page_token,omitempty"`
}
