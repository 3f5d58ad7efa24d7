// Package importer copies a local tree into a namespace, one way. It never writes to its source, and
// deletes nothing on the server. It keeps no state but a ledger of its own commits: a repeated import
// compares the bytes of the source with the server's, because camera cards reuse names, sizes and times.
//
//	walk.go      lists both sides of a directory, and groups its entries into documents
//	plan.go      decides for a document: stored, new, update or conflict copy
//	content.go   reads, compares and uploads one file
//	losses.go    uploads the blocks that the server has lost
//	batch.go     collects documents into batches
//	commit.go    commits a batch, and each document atomically
//	ledger.go    the revisions that Config.IsUpdate may replace
//
// A document that must wait for another, or that a concurrent commit has outdated, is planned again in the next pass.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	parallelBatchCount   = 8
	parallelListingCount = 8
	// parallelLargeFileCount keeps a hard disk or a card near its sequential rate. One file has many blocks in flight.
	parallelLargeFileCount = 3
	// maxRefusalCount bounds how often concurrent commits can make a document start again.
	maxRefusalCount = 4
)

// Config describes one import.
type Config struct {
	Client    *client.Client
	Namespace api.NamespaceID
	// RemotePath receives the entries of Source. It is empty for the root, and is created if it is absent.
	RemotePath string
	Source     localfs.Filesystem
	// ExcludedPaths and OnlyPaths select entries, as in sync.
	ExcludedPaths, OnlyPaths []string
	// IsUpdate replaces the revisions that an earlier import by this device wrote, instead of making conflict copies.
	IsUpdate bool
	// IsDryRun changes nothing, and returns what an import would do.
	IsDryRun bool
	// LedgerDirectory holds the ledgers of this user's imports. If it is empty, IsUpdate replaces nothing.
	LedgerDirectory string
	// Manifest, if set, receives a line in the format of sha256sum for each stored file.
	Manifest io.Writer
	// OnProgress, if set, is called concurrently with each count of bytes that were uploaded or found on the server.
	OnProgress func(byteCount int64)
}

// Result counts files and symlinks, and the directories that failed or were ignored. Each list has at most status.MaxItemCount items.
type Result struct {
	CreatedCount   int `json:"created_count"`
	UpdatedCount   int `json:"updated_count"`
	UnchangedCount int `json:"unchanged_count"`
	// ConflictCount counts conflict copies. Their files are in CreatedCount.
	ConflictCount int `json:"conflict_count"`
	IgnoredCount  int `json:"ignored_count"`
	FailedCount   int `json:"failed_count"`
	// WrittenBytes is the size of the created and updated files.
	WrittenBytes int64 `json:"written_bytes"`

	Conflicts []status.Item `json:"conflicts,omitempty"`
	Ignored   []status.Item `json:"ignored,omitempty"`
	Failed    []status.Item `json:"failed,omitempty"`
}

// run is the state of one import.
type run struct {
	Config
	identity  api.Identity
	historyID string
	// startSeq precedes every listing of the current pass.
	startSeq api.Seq
	rules    ignore.Rules
	ledger   *ledger
	// hasLosses is the result of findLosses at the start.
	hasLosses bool
	// largeFileSlots has an element for each large file that is being read.
	largeFileSlots chan struct{}

	mutex         sync.Mutex // Guards the fields below, and Manifest.
	result        Result
	manifestError error
	// postponed has the names that the next pass plans, by the directory that has them.
	postponed     map[directoryPaths][]string
	refusalCounts map[string]int
}

// Run imports config.Source. An entry that cannot be imported is in the result, and the others are imported.
// An error means that the import ended early; repeating it resumes it.
func Run(ctx context.Context, config Config) (Result, error) {
	r := &run{Config: config, largeFileSlots: make(chan struct{}, parallelLargeFileCount), refusalCounts: map[string]int{}}
	if r.OnProgress == nil {
		r.OnProgress = func(int64) {}
	}
	if err := r.prepare(ctx); err != nil {
		return Result{}, err
	}
	defer r.ledger.close()
	seed := maphash.MakeSeed()
	initialDigest := r.digestTree(ctx, seed, ".")
	err := r.runPasses(ctx)
	if err == nil && r.digestTree(ctx, seed, ".") != initialDigest {
		r.addFailure(".", errSourceChanged)
		err = ctx.Err()
	}
	for _, items := range [][]status.Item{r.result.Conflicts, r.result.Ignored, r.result.Failed} {
		slices.SortFunc(items, func(left, right status.Item) int { return cmp.Compare(left.Path, right.Path) })
	}
	return r.result, errors.Join(err, r.manifestError)
}

func (r *run) prepare(ctx context.Context) (err error) {
	if names.IsInPackage(r.RemotePath) {
		return fmt.Errorf("the destination %q is or is in a package, whose versions must not be mixed; import the directory that contains the package", r.RemotePath)
	}
	if r.rules, err = r.loadRules(); err != nil {
		return fmt.Errorf("%s: %w", ignore.FileName, err)
	}
	if r.identity, err = r.Client.GetIdentity(ctx); err != nil {
		return err
	}
	namespace, err := r.Client.GetNamespace(ctx, r.Namespace)
	if err != nil {
		return err
	}
	r.historyID = namespace.HistoryID
	if r.RemotePath != "" {
		destination, err := r.Client.Stat(ctx, r.Namespace, client.Query{Path: r.RemotePath})
		if err == nil && destination.Kind != api.KindDirectory {
			return fmt.Errorf("%q is a %s, expected a directory", r.RemotePath, destination.Kind)
		} else if isAbsent(err) && !r.IsDryRun {
			_, err = r.Client.Apply(ctx, r.Namespace, api.Operation{Op: api.OpMkdir, Path: r.RemotePath})
		}
		if err != nil && !isAbsent(err) {
			return err
		}
	}
	if r.hasLosses, err = r.findLosses(ctx); err != nil {
		return err
	}
	r.ledger, err = openLedger(r.LedgerDirectory, r.historyID, r.Namespace, r.IsUpdate)
	return err
}

func isAbsent(err error) bool {
	return api.GetCode(err) == api.CodeNotFound || api.GetCode(err) == api.CodePurged
}

func (r *run) loadRules() (ignore.Rules, error) {
	var patterns []byte
	if info, err := r.Source.Stat(ignore.FileName); err != nil && !localfs.IsAbsent(err) {
		return ignore.Rules{}, err
	} else if err == nil && info.Kind == localfs.KindFile {
		if info.Size > ignore.MaxFileBytes {
			return ignore.Rules{}, fmt.Errorf("has %d bytes, and the limit is %d", info.Size, ignore.MaxFileBytes)
		}
		if patterns, err = r.readPrefix(ignore.FileName, ignore.MaxFileBytes); err != nil {
			return ignore.Rules{}, err
		}
	}
	rules := ignore.ParseRules(patterns, r.ExcludedPaths).WithOnlyPaths(r.OnlyPaths)
	return rules, rules.Problem
}

func (r *run) runPasses(ctx context.Context) error {
	for pending := map[directoryPaths][]string{{".", r.RemotePath}: nil}; len(pending) > 0; pending = r.postponed {
		namespace, err := r.Client.GetNamespace(ctx, r.Namespace)
		if err != nil {
			return err
		}
		r.startSeq, r.postponed = namespace.Seq, map[directoryPaths][]string{}
		workers, workerContext := errgroup.WithContext(ctx)
		workers.SetLimit(parallelBatchCount)
		listings, listingContext := errgroup.WithContext(workerContext)
		listings.SetLimit(parallelListingCount)
		current := &pass{run: r, listings: listings}
		current.batcher.submit = func(documents []*document) {
			workers.Go(func() error { return r.importBatch(workerContext, documents) })
		}
		for paths, selectedNames := range pending {
			listings.Go(func() error { return current.walkDirectory(listingContext, paths, selectedNames, false) })
		}
		listingError := listings.Wait()
		current.batcher.flush()
		if err := cmp.Or(workers.Wait(), listingError, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) addItem(items *[]status.Item, count *int, localPath, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if *count++; len(*items) < status.MaxItemCount {
		*items = append(*items, status.Item{Path: localPath, Reason: reason})
	}
}

func (r *run) addFailure(localPath string, err error) {
	r.addItem(&r.result.Failed, &r.result.FailedCount, localPath, err.Error())
}

// postpone makes the next pass plan the document again.
func (r *run) postpone(current *document) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.postponed[current.parent.directoryPaths] = append(r.postponed[current.parent.directoryPaths], current.name)
}

// entryError is a failure of the source that concerns one entry.
type entryError struct{ error }

func (e entryError) Unwrap() error { return e.error }

// isEntryError reports whether the import can continue with other entries after err.
func isEntryError(err error) bool {
	if _, isSourceError := errors.AsType[entryError](err); isSourceError {
		return true
	}
	switch api.GetCode(err) {
	case api.CodeConflict, api.CodeAlreadyExists, api.CodeNotFound, api.CodePurged, api.CodeLocked, api.CodeInvalidPath,
		api.CodeInvalidState, api.CodeInvalidRequest, api.CodeInvalidBlock, api.CodeMissingBlocks, api.CodeTooLarge:
		return true
	}
	return false
}

// handleFailure returns err if it ends the import. Otherwise the document has failed, or is planned again.
func (r *run) handleFailure(current *document, err error) error {
	if !isEntryError(err) {
		return err
	}
	r.mutex.Lock()
	r.refusalCounts[current.getLocalPath()]++
	mayRetry := r.refusalCounts[current.getLocalPath()] <= maxRefusalCount
	r.mutex.Unlock()
	if code := api.GetCode(err); mayRetry && (code == api.CodeConflict || code == api.CodeAlreadyExists || code == api.CodeNotFound) {
		r.postpone(current)
	} else {
		r.addFailure(current.getLocalPath(), err)
	}
	return nil
}
