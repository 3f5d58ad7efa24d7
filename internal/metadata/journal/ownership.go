package journal

import "github.com/tessera-drive/tessera/api"

// These refusals change nothing, are not recorded under an idempotency key, and never reach a device.
const (
	// CodeWrongOwner refuses a request for a namespace that a split has moved. The caller follows Refusal.Children.
	CodeWrongOwner api.Code = "wrong_owner"
	// CodeFrozen refuses a request during the last steps of a split. The caller repeats it in the same shard.
	CodeFrozen api.Code = "frozen"
	// CodeStaleCoverage refuses a shard-wide request whose Coverage is not the shard's. The caller
	// refreshes its map, and starts again with the first shard.
	CodeStaleCoverage api.Code = "stale_coverage"
)
