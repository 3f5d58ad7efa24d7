package independent

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"
)

// record holds what the devices sent and received. All times are offsets from
// StartTime on the monotonic clock of the one client process.
type record struct {
	StartTime  time.Time
	Interfaces map[string]string // By device: channel, sync or drive. Other devices use HTTP.
	Writes     []*writeRecord
	Reads      []readRecord
	Deliveries map[string][]delivery     `json:"-"` // By watching device, in order of arrival. Gigabytes as JSON.
	Journals   map[string][]journalEntry // By namespace, read after the last fault.
	DiskScans  []diskScan
	// ReadBackStart is the time after which every revision was read once more.
	ReadBackStart time.Duration
	// QuorumOutages are exempt from the time bound of P7.
	QuorumOutages []interval
	// StorageOutages had live storage nodes in only two failure domains.
	StorageOutages []interval
	// DoubleFailures had two dead storage nodes and no other fault.
	DoubleFailures []interval
	// CompleteGCCycles reported no deferred partition and no skipped node.
	CompleteGCCycles []interval
	// StorageRollbacks are the times at which old disks, which may hold purged content, had been restored.
	StorageRollbacks []time.Duration
	Purges           []purgeRecord
	// PurgeNamespace is watched but not replayed, because purges rewrite its entries.
	PurgeNamespace string
	// PurgeNamespaceTimes holds the time of the acknowledgement of each of its entries, by seq-1.
	PurgeNamespaceTimes []time.Duration
	AuditedActions      []auditedAction
	AuditLog            []auditEvent // The events since StartTime, read after the last fault.
	// Stalls are the times for which the test machine delayed this process, in order. No time bound counts them.
	Stalls []interval
	// Subscriptions last from the later of a commit and a concurrent first subscription until the delivery.
	Subscriptions []interval
	Directories   directoryRecord
	Media         mediaRecord
	Splits        []splitRecord
	// SiteOutages had one site stopped or partitioned, and no other fault.
	SiteOutages []interval
	Upgrade     interval // It ends with the finalization.
	Restore     restoreRecord
}

func (r *record) getInterface(device string) string { return cmp.Or(r.Interfaces[device], "http") }

// purgeRecord holds the chunk seed of a purged file and the time of the purge's acknowledgement.
type purgeRecord struct {
	Seed uint64
	Time time.Duration
}

type interval struct{ Start, End time.Duration }

func (i interval) overlapsAny(others []interval) bool {
	return slices.ContainsFunc(others, func(other interval) bool { return i.Start < other.End && i.End > other.Start })
}

// writeRecord is one logical write. All its attempts share Key.
type writeRecord struct {
	Namespace, Device, Key string
	Operation              string // put, commit (upload, then commit), delete, move or copy.
	Path, Destination      string
	Base                   int64
	Source                 string
	SourceRevision         int64
	Content                content
	Hash                   string
	IsRetryDeferred        bool // The second attempt follows the load.
	Attempts               []attempt
}

type attempt struct {
	interval
	Gateway string
	Status  int
	Code    string
	// Revision is the new revision after a success, and current_revision after a conflict.
	Revision int64
}

// isFinal reports whether the server records this result under the idempotency key.
func (a attempt) isFinal() bool { return !isRetryable(a.Status) && a.Code != "missing_blocks" }

// getOutcome returns the first final attempt, or the zero value.
func (w *writeRecord) getOutcome() attempt {
	for _, candidate := range w.Attempts {
		if candidate.isFinal() {
			return candidate
		}
	}
	return attempt{}
}

type readRecord struct {
	interval
	Namespace, Path string
	AsOf            int64 // 0 reads the current revision.
	Status          int
	Revision        int64
	Hash            string
	Device          string
}

type delivery struct {
	Namespace string
	Seq       int64
	Digest    uint64
	Time      time.Duration
}

// diskScan counts, by chunk seed, the failure domains whose files held the chunk's marker at Time.
type diskScan struct {
	Time         time.Duration
	DomainCounts map[uint64]int
	SiteCounts   map[uint64]int // The same by site. It is nil in a cluster without sites.
}

type journalEntry struct {
	Seq                int64
	User, Device, Time string
	Changes            []change
}

type change struct {
	Op, Path string
	FileID   string `json:"file_id"`
	OldPath  string `json:"old_path"`
	Size     int
}

func (e journalEntry) computeDigest() uint64 {
	digest := fnv.New64a()
	fmt.Fprint(digest, e)
	return digest.Sum64()
}

const (
	chunkSize    = 64 << 10
	markerPrefix = "independent:"
	markerSize   = len(markerPrefix) + 8
)

// content describes a file by one seed per chunk, so that the record needs no file bytes.
type content struct {
	Seeds []uint64
	Size  int
}

// generateBytes starts each chunk with markerPrefix and its seed. The rest is incompressible.
func (c content) generateBytes() []byte {
	data := make([]byte, c.Size)
	for index, seed := range c.Seeds {
		chunk := data[index*chunkSize : min(c.Size, (index+1)*chunkSize)]
		var key [32]byte
		binary.BigEndian.PutUint64(key[:], seed)
		_, _ = rand.NewChaCha8(key).Read(chunk)
		copy(chunk, markerPrefix+string(key[:8]))
	}
	return data
}

func computeHash(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

const blocksMediaType = "application/vnd.tessera.blocks.v1"

func encodeBlockFrame(data []byte) []byte {
	hash := sha256.Sum256(data)
	return append(binary.BigEndian.AppendUint32(hash[:], uint32(len(data))), data...)
}
