package status

// Mount is the part of a Report that only a mount has.
type Mount struct {
	CacheDirectory string `json:"cache_directory"`
	CacheLimit     int64  `json:"cache_limit"`
	CachedBytes    int64  `json:"cached_bytes"`
	PinnedBytes    int64  `json:"pinned_bytes"`
	// RequestedBytes are being downloaded.
	RequestedBytes int64    `json:"requested_bytes"`
	Uploads        []Upload `json:"uploads,omitempty"`
	Pins           []Pin    `json:"pins,omitempty"`

	// LastChangeNumber counts local operations. All up to AcknowledgedNumber are acknowledged, and all up to SettledNumber are acknowledged or blocked.
	LastChangeNumber   uint64 `json:"last_change_number"`
	AcknowledgedNumber uint64 `json:"acknowledged_number"`
	SettledNumber      uint64 `json:"settled_number"`
	// RequestError is why the request was not carried out.
	RequestError string `json:"request_error,omitempty"`
}

// Upload is the progress of one file.
type Upload struct {
	Path      string `json:"path"`
	SentBytes int64  `json:"sent_bytes"`
	Size      int64  `json:"size"`
}

// Pin is the progress of a path that is kept on this device.
type Pin struct {
	Path        string `json:"path"`
	IsComplete  bool   `json:"complete"`
	StoredBytes int64  `json:"stored_bytes"`
	Size        int64  `json:"size"`
	Error       string `json:"error,omitempty"`
}
