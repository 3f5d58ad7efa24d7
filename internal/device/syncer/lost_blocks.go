package syncer

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	// lossPollInterval applies to the whole process, however many namespaces it syncs.
	lossPollInterval  = 20 * time.Second
	lossCheckInterval = time.Second
	// lossUploadBytes of blocks share one request.
	lossUploadBytes = 1 << 20
)

// lossPoller caches the version of the cluster's set of lost blocks.
type lossPoller struct {
	mutex    sync.Mutex
	pollTime time.Time
	version  uint64
}

// getVersion keeps the previous version while the server does not answer.
func (p *lossPoller) getVersion(ctx context.Context, server *client.Client) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current, isKnown := server.GetWatchedLossStatus(); isKnown {
		p.version, p.pollTime = current.Version, time.Now()
	} else if time.Since(p.pollTime) >= lossPollInterval {
		if current, err := server.GetLossStatus(ctx); err == nil {
			p.version = current.Version
		}
		p.pollTime = time.Now()
	}
	return p.version
}

// lossState replaces the state `synced` while the server lacks bytes that this device holds.
type lossState struct {
	state  status.State
	reason string
}

// restoreLostBlocks uploads the blocks that the server has lost and filesystem holds, until ctx
// ends or, for --once, one time.
func (s *supervisor) restoreLostBlocks(ctx context.Context, filesystem localfs.Filesystem) {
	for restoredVersion, delay := uint64(0), time.Duration(0); wait.Sleep(ctx, alignDelay(delay)) == nil; {
		var err error
		version := s.losses.getVersion(ctx, s.config.Client)
		if version != 0 && version != restoredVersion {
			err = s.uploadLostBlocks(ctx, filesystem)
		}
		if err == nil {
			restoredVersion, delay = version, lossCheckInterval
			s.lossState.Store(nil)
		} else if delay = lossPollInterval; s.lossState.Load() != nil {
			s.lossState.Store(&lossState{status.Blocked, fmt.Sprintf("the server has lost blocks that this device holds, and uploading them failed: %v", err)})
		}
		if s.config.IsOnce {
			return
		}
	}
}

func (s *supervisor) uploadLostBlocks(ctx context.Context, filesystem localfs.Filesystem) error {
	binding, err := ReadBinding(s.directory.Path) // The session changes s.directory.Binding meanwhile.
	if err != nil {
		return err
	}
	rootPath, err := binding.FindRemoteRoot(ctx, s.config.Client)
	if err != nil {
		return err
	}
	var batch []block.Block
	batchBytes := 0
	uploadBatch := func() error {
		if len(batch) == 0 {
			return nil
		}
		s.lossState.Store(&lossState{status.Pending, "uploading blocks that the server has lost"})
		_, err := s.config.Client.UploadBlocks(ctx, s.directory.Namespace, batch)
		if err == nil {
			s.logger.Warn("uploaded blocks that the server had lost", "block_count", len(batch))
		}
		batch, batchBytes = nil, 0
		return err
	}
	for next := new(api.FilePosition); next != nil; {
		page, err := s.config.Client.ListLostRanges(ctx, s.directory.Namespace, *next)
		if err != nil {
			return err
		}
		for _, lost := range page.Ranges {
			if batchBytes+int(lost.Size) > lossUploadBytes || len(batch) == api.MaxBlocksPerRequest {
				if err := uploadBatch(); err != nil {
					return err
				}
			}
			lost.Path = strings.TrimPrefix(lost.Path, rootPath+"/") // The hash decides whether a file has the block.
			if data := readLostRange(filesystem, lost); data != nil {
				batch, batchBytes = append(batch, block.Block{Ref: lost.Ref(), Data: data}), batchBytes+len(data)
			}
		}
		next = page.Next
	}
	return uploadBatch()
}

// readLostRange returns nil unless the local file has the bytes of the lost block.
func readLostRange(filesystem localfs.Filesystem, lost api.LostRange) []byte {
	if api.ValidatePath(lost.Path) != nil || lost.Ref().Validate() != nil {
		return nil
	}
	file, err := filesystem.Open(lost.Path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, lost.Size)
	if readat.ReadFull(file, data, int64(lost.Offset)) != nil || block.Sum(data) != lost.Hash {
		return nil
	}
	return data
}
