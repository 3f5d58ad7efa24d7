package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// maxUnreadAnnouncements bounds the announcements that wait for the handler of one subscription.
const maxUnreadAnnouncements = 256

// AnnounceBlocks stages the uploaded blocks of announcement, and tells the devices that watch the namespace about them.
// Before api.AnnouncementClusterVersion it only stages them.
func (c *Client) AnnounceBlocks(ctx context.Context, namespace api.NamespaceID, announcement api.Announcement) error {
	version, err := c.GetClusterVersion(ctx)
	switch {
	case err != nil:
	case version >= api.AnnouncementClusterVersion:
		_, err = callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodPost, namespace, "/announcements", nil), announcement)
	case !announcement.IsAbandoned():
		_, err = c.StagePage(ctx, namespace, announcement.ListClaims())
	}
	return err
}

// receiveAnnouncements takes the payload of a frame, under the channel's mutex.
func (s *channelStream) receiveAnnouncements(payload []byte) error {
	announcements, err := wire.ParseAnnouncements(payload)
	if s.isSubscribed && len(s.announcements) < maxUnreadAnnouncements {
		s.announcements = append(s.announcements, announcements...)
		s.onUpdate()
	}
	return err
}

func (c *channel) takeAnnouncements(stream *channelStream) (announcements []api.Announcement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	announcements, stream.announcements = stream.announcements, nil
	return announcements
}
