package httpapi

import (
	"context"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/announcements", handle: bindHandler(fileEndpoints.announceBlocks)})
}

// announceBlocks stages the blocks, so that members fetch them like any others, and a purge or garbage collection ends that.
func (h fileEndpoints) announceBlocks(ctx context.Context, call *call) error {
	if err := api.CheckClusterVersion(h.control.Map().GetClusterVersion(), api.AnnouncementClusterVersion, "an announcement"); err != nil {
		return err
	}
	var announcement api.Announcement
	if err := call.readJSON(&announcement); err != nil {
		return err
	}
	if err := announcement.Validate(); err != nil {
		return err
	}
	claims := announcement.ListClaims()
	if err := h.checkUploads(ctx, call, claims); err != nil {
		return err
	}
	if !announcement.IsAbandoned() {
		request := call.newFileRequest()
		request.IsAnnouncement = true
		if _, err := h.files.StagePage(ctx, request, claims); err != nil {
			return err
		}
	}
	h.announcements.Publish(call.scope.Namespace, call.identity.User, announcement)
	return call.writeNoContent()
}
