// Package api defines version 1 of the public HTTP interface: its JSON types,
// binary framing, limits and problem codes. openapi.yaml is the full reference.
//
// The types map to requests as follows, where NS is /v1/namespaces/{id}:
//
//	GET    /v1/me                                             Identity
//	GET    /v1/namespaces                                     NamespaceList
//	POST   /v1/namespaces          CreateNamespaceRequest     Namespace
//	GET    NS                                                 Namespace
//	GET    NS/members                                         MemberList
//	PUT    NS/members/{user}       Member
//	DELETE NS/members/{user}
//	PUT    NS/files/{path}?conflict_of  bytes                 FileResult
//	DELETE NS/files/{path}                                    FileResult
//	GET    NS/files/{path}?revision                           bytes
//	POST   NS/commits              CommitRequest              CommitResult
//	POST   NS/blocks               block frames               UploadResult
//	POST   NS/blocks/missing       BlockQuery                 MissingBlocks
//	POST   NS/blocks/fetch         BlockQuery                 block frames, in request order
//	POST   NS/pages                StagePageRequest           StagePageResult
//	GET    NS/block-list?file_id&revision&offset              BlockListPage
//	GET    NS/stat?path|file_id&revision                      FileInfo
//	GET    NS/children?path&seq&page_token&limit              Listing of one directory, by name
//	GET    NS/tree?seq&page_token&limit                       Listing of everything, parents first
//	GET    NS/deleted?page_token&limit                        Listing of deleted entries, newest first
//	GET    NS/history?path|file_id&page_token&limit           Listing of one file's revisions, newest first
//	GET    NS/seq?time                                        SeqResult
//	GET    NS/journal?after&limit&history_id                  JournalPage
//	GET    NS/forks                                           ForkList
//	GET    NS/locks                                           LockList
//	PUT    NS/locks/{path}                                    Lock
//	DELETE NS/locks/{path}?force
//	GET    NS/conflicts?include                               ConflictList
//	POST   NS/resolution-plans     ResolutionRequest          ResolutionPlan
//	POST   NS/purge                PurgeRequest               FileResult
//	GET    /v1/watch?cursor                                   server-sent events, or watch frames
//
// An omitted or zero revision or seq parameter means the current state.
package api

// Media types and headers.
const (
	// MediaTypeJSON is the type of every body that is not listed below.
	MediaTypeJSON = "application/json"
	// MediaTypeProblem is the type of error responses.
	MediaTypeProblem = "application/problem+json"
	// MediaTypeBlocks is a sequence of block frames: a packed block.Ref followed by the block's bytes.
	MediaTypeBlocks = "application/vnd.tessera.blocks.v1"
	// MediaTypeCommit is a big-endian uint32 length, a CommitRequest as JSON of
	// that length, and then block frames. It makes a small save one request.
	MediaTypeCommit = "application/vnd.tessera.commit.v1"
	// MediaTypeWatch in an Accept header selects the compact watch stream described in package wire.
	MediaTypeWatch = "application/vnd.tessera.watch.v1"
	// MediaTypeListing in an Accept header selects a wire.Listing from the children and tree endpoints.
	MediaTypeListing = "application/vnd.tessera.listing.v1"
	// MediaTypeZIP is the archive of a directory.
	MediaTypeZIP = "application/zip"

	// HeaderIdempotencyKey makes a retried request return the original result.
	HeaderIdempotencyKey = "Idempotency-Key"
	// HeaderHistoryID on the response of a watch stream names the history of its entries. On a PUT or
	// DELETE of a file it names the history of the base revision, which must be the current one.
	HeaderHistoryID = "Tessera-History-Id"
	// HeaderRequestID is a client's unique value for one attempt. A gateway copies it to the response.
	HeaderRequestID = "Tessera-Request-Id"
	// HeaderAllGatewaysEcho on the response for an unknown path states that no gateway of the cluster predates HeaderRequestID.
	HeaderAllGatewaysEcho = "Tessera-All-Gateways-Echo"
	// HeaderBodyLength repeats Content-Length where the encoding does not reveal a truncation.
	HeaderBodyLength = "Tessera-Body-Length"
	// HeaderVerifiesHashes is "true" in a request for blocks whose client verifies their hashes. The gateway may then verify only checksums.
	HeaderVerifiesHashes = "Tessera-Verifies-Hashes"
	// HeaderReadableVersion is the highest cluster version whose metadata a backup host can read. A host without it reads version 4.
	HeaderReadableVersion = "Tessera-Readable-Version"
)

// UnknownPathDetail begins the detail of the problem for an unknown path. The quoted path follows, and clients rely on both.
const UnknownPathDetail = "no endpoint has the path"

// Limits. A request that exceeds one is refused and changes nothing.
const (
	MaxNameBytes           = 255      // One path component, or the name of a namespace, user or device.
	MaxPathBytes           = 4096     // A path or a symlink target.
	MaxPathDepth           = 256      // Components in a path.
	MaxOperationsPerCommit = 4096     // Operations in one commit.
	MaxRefsPerCommit       = 32768    // Block references plus page hashes in one commit.
	MaxPagesPerFile        = 32768    // 2 TiB with 64 KiB blocks, 128 TiB with 4 MiB blocks.
	MaxBlocksPerRequest    = 4096     // Block frames in a request, or references in a BlockQuery.
	MaxBlockBytesPerBatch  = 32 << 20 // Sum of the block sizes in an upload, commit or fetch.
	MaxJSONBytes           = 16 << 20 // A JSON request body.
	MaxIdempotencyKeyBytes = 255      // The value of HeaderIdempotencyKey.
	MaxRequestIDBytes      = 255      // The value of HeaderRequestID. A longer one is not copied.
	MaxCursorsPerWatch     = 1024     // Namespaces on one watch stream.
	MaxListLimit           = 10000    // A larger limit parameter is reduced to this.
	DefaultListLimit       = 1000     // The limit parameter when omitted.
)
