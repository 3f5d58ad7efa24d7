package api

// The size of a thumbnail is the length of its longer edge in pixels. A request is rounded up to a power of two.
const (
	MinThumbnailSize     = 128
	DefaultThumbnailSize = 256
	MaxThumbnailSize     = 1024
)
