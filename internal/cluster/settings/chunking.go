package settings

import "github.com/tessera-drive/tessera/block"

var (
	// BlockSize is the size into which new files are split.
	BlockSize = Declare("block.size", 4<<20, "Size of the blocks into which new files are split.", parseBlockSize)
	// Chunker is the method that chooses the block boundaries of new files.
	// Content-defined blocks survive insertions, but cost a scan of every byte;
	// enable them for large files that shift. See journal/sync-performance.md.
	Chunker = Enum("block.chunker", "Block boundaries of new files: fixed or content-defined.", block.Fixed, block.ContentDefined)
)

func parseBlockSize(text string) (int, error) {
	size, err := parseBytes(text)
	if err != nil {
		return 0, err
	}
	return int(size), block.Chunking{Chunker: block.Fixed, BlockSize: int(size)}.Validate()
}

// GetChunking returns the cluster's rule for splitting new files.
func GetChunking(store *Store) block.Chunking {
	return block.Chunking{Chunker: Chunker.Get(store), BlockSize: BlockSize.Get(store)}
}
