package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// recordingPublisher records the number of blocks of each call.
type recordingPublisher struct{ stagedCounts, announcedCounts []int }

func (p *recordingPublisher) StagePage(_ context.Context, _ api.NamespaceID, claims []api.BlockClaim) (block.Hash, error) {
	p.stagedCounts = append(p.stagedCounts, len(claims))
	return block.Hash{}, nil
}

func (p *recordingPublisher) AnnounceBlocks(_ context.Context, _ api.NamespaceID, announcement api.Announcement) error {
	p.announcedCounts = append(p.announcedCounts, len(announcement.Blocks))
	return nil
}

func newUploadedBlock(index int) api.AnnouncedBlock {
	return api.AnnouncedBlock{BlockClaim: api.BlockClaim{Ref: block.New([]byte{byte(index)}).Ref, Token: "token"}, Offset: int64(index)}
}

func TestPendingUploadPublishesAtIntervals(t *testing.T) {
	for name, test := range map[string]struct {
		path      string
		isFlushed bool
		expected  recordingPublisher
	}{
		"before a commit":  {path: "clip", expected: recordingPublisher{announcedCounts: []int{3, 2, 0}}},
		"flushed":          {path: "clip", isFlushed: true, expected: recordingPublisher{announcedCounts: []int{3, 2, 1, 0}}},
		"without any path": {isFlushed: true, expected: recordingPublisher{stagedCounts: []int{6}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			pending, actual := NewPendingUpload("id"), new(recordingPublisher)
			pending.SetPath(0, test.path)
			stop := pending.StartPublishing(t.Context(), actual, 1)
			for index := range 6 {
				pending.AddBlocks([]api.AnnouncedBlock{newUploadedBlock(index)})
				time.Sleep(45 * time.Millisecond)
			}
			stop(test.isFlushed)
			pending.Abandon(t.Context(), actual, 1)
			require.Equal(t, test.expected, *actual, name)
		})
	}
}

func TestABlockOfAFailedRequestIsUnsentAgain(t *testing.T) {
	pending, sent, failed, other := NewPendingUpload("id"), newUploadedBlock(0), newUploadedBlock(1), newUploadedBlock(2)
	refs := block.List{sent.Ref, failed.Ref, other.Ref}
	end := pending.BeginRequest(refs[:2])
	unsent, requests := pending.listUnsent(refs)
	require.Equal(t, refs[2:], unsent)
	require.Len(t, requests, 2)
	pending.AddBlocks([]api.AnnouncedBlock{sent})
	end()
	<-requests[0]
	unsent, requests = pending.listUnsent(refs)
	require.Equal(t, refs[1:], unsent)
	require.Empty(t, requests)
}
