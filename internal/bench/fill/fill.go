// Package fill ages a cluster: it commits many revisions of small unique files through the public API.
package fill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

const (
	// MinFileSize makes equal random contents improbable.
	MinFileSize = 16
	// A directory gets commitsPerDirectory commits, which also write each of its files revisionsPerFile times.
	commitsPerDirectory = 8
	revisionsPerFile    = 2
	// sampleCountPerWriter revisions of each writer are read back at the end.
	sampleCountPerWriter = 64
)

// Options configures Run.
type Options struct {
	RevisionCount int64
	// WriterCount is the number of commits in flight. Each writer has its own user and namespace.
	WriterCount    int
	FilesPerCommit int
	FileSize       int
	// HashPrefixBits is the number of leading hash bits that the blocks of one commit share.
	HashPrefixBits int
	// Connect returns a client that acts with token.
	Connect func(token string) (*client.Client, error)
	// CommittedCount is increased after each acknowledgement.
	CommittedCount *atomic.Int64
}

// Run commits exactly options.RevisionCount revisions, closed loop, and returns how many it has read back.
// Its memory depends only on WriterCount, FilesPerCommit and HashPrefixBits.
func Run(ctx context.Context, administrator *client.Client, options Options) (verifiedCount int64, err error) {
	var unclaimedCount, readCount atomic.Int64
	unclaimedCount.Store(options.RevisionCount)
	source := newContentSource(rand.Uint64(), options)
	group, ctx := errgroup.WithContext(ctx)
	for index := range options.WriterCount {
		group.Go(func() error {
			w := &writer{Options: options, source: source, index: index}
			if err := w.createNamespace(ctx, administrator); err != nil {
				return fmt.Errorf("set up writer %d: %w", index, err)
			}
			defer w.client.Close()
			for {
				batchLength := int64(options.FilesPerCommit)
				if batchLength += min(unclaimedCount.Add(-batchLength), 0); batchLength <= 0 {
					readCount.Add(int64(len(w.samples)))
					return w.verifySamples(ctx)
				}
				if err := w.commitBatch(ctx, int(batchLength)); err != nil {
					return fmt.Errorf("commit to namespace %s: %w", w.namespace, err)
				}
				options.CommittedCount.Add(batchLength)
			}
		})
	}
	err = group.Wait()
	return readCount.Load(), err
}

type writer struct {
	Options
	source    *contentSource
	index     int
	client    *client.Client
	namespace api.NamespaceID

	commitCount uint64
	// baseSeq is the last commit, whose files the next one may overwrite.
	baseSeq api.Seq
	// samples is a uniform sample of the commits' first files.
	samples []sample
}

type sample struct {
	path     string
	revision api.Seq
	counter  uint64
}

func (w *writer) createNamespace(ctx context.Context, administrator *client.Client) error {
	name := fmt.Sprintf("fill-%x-%d", w.source.seed, w.index)
	if _, err := administrator.CreateUser(ctx, name); err != nil {
		return err
	}
	device, err := administrator.CreateDevice(ctx, name, "fill")
	if err == nil {
		w.client, err = w.Connect(device.Token)
	}
	if err != nil {
		return err
	}
	namespace, err := w.client.CreateNamespace(ctx, "archive")
	w.namespace = namespace.ID
	return err
}

func (w *writer) commitBatch(ctx context.Context, length int) error {
	directoryIndex, fileSetIndex := w.commitCount/commitsPerDirectory, w.commitCount%commitsPerDirectory/revisionsPerFile
	prefix := fmt.Sprintf("job-%d/reel-%d/frame-%d-", directoryIndex/1000, directoryIndex%1000, fileSetIndex)
	if w.commitCount%revisionsPerFile == 0 {
		w.baseSeq = 0
	}
	commit := client.Commit{IdempotencyKey: client.NewIdempotencyKey()}
	counters := w.source.takeGroup()[:length]
	for index, counter := range counters {
		attached := block.New(w.source.generateContent(counter))
		commit.Blocks = append(commit.Blocks, attached)
		commit.Operations = append(commit.Operations, api.Operation{
			Op: api.OpPut, Path: prefix + strconv.Itoa(index) + ".exr", BaseRevision: w.baseSeq, Blocks: []api.BlockClaim{{Ref: attached.Ref}},
		})
	}
	result, err := w.client.Commit(ctx, w.namespace, commit)
	// A cluster above its capacity refuses requests for longer than the SDK retries them.
	for ctx.Err() == nil && (api.GetCode(err) == api.CodeOverloaded || api.GetCode(err) == api.CodeUnavailable) {
		result, err = w.client.Commit(ctx, w.namespace, commit)
	}
	if err != nil {
		return err
	}
	committed := sample{commit.Operations[0].Path, result.Seq, counters[0]}
	w.baseSeq, w.commitCount = result.Seq, w.commitCount+1
	if len(w.samples) < sampleCountPerWriter {
		w.samples = append(w.samples, committed)
	} else if index := rand.N(w.commitCount); index < sampleCountPerWriter {
		w.samples[index] = committed
	}
	return nil
}

func (w *writer) verifySamples(ctx context.Context) error {
	for _, expected := range w.samples {
		ref := block.New(w.source.generateContent(expected.counter)).Ref
		info, err := w.client.Stat(ctx, w.namespace, client.Query{Path: expected.path, Seq: expected.revision})
		if err == nil && info.ContentID != (block.List{ref}).ContentID() {
			err = errors.New("it has another content ID")
		}
		if err == nil {
			// FetchBlocks checks the bytes against the hash.
			err = w.client.FetchBlocks(ctx, w.namespace, block.List{ref}, func(int, []byte) error { return nil })
		}
		if err != nil {
			return fmt.Errorf("read back %q at revision %d of namespace %s: %w", expected.path, expected.revision, w.namespace, err)
		}
	}
	return nil
}
