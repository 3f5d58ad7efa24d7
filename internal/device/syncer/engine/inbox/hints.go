package inbox

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// maxBufferedBytes bounds the memory of the announcements in an inbox, which no engine may be reading. Further ones are dropped.
const maxBufferedBytes, bytesPerBlock = 256 << 10, 64

// Hints is what the watch stream has reported about uncommitted uploads since the last step.
type Hints struct {
	Announcements []api.Announcement
	// HasPurge means that a file was purged, whose blocks a prefetch may have.
	HasPurge bool
	size     int
}

// DeliverAnnouncement passes an announcement from the watch stream.
func (i *Inbox) DeliverAnnouncement(announcement api.Announcement) {
	i.postEvent(func() {
		if i.hints.size < maxBufferedBytes {
			i.hints.size += len(announcement.Path) + (1+len(announcement.Blocks))*bytesPerBlock
			i.hints.Announcements = append(i.hints.Announcements, announcement)
		}
	})
}

func (h *Hints) recordEntry(entry api.JournalEntry) {
	h.HasPurge = h.HasPurge || slices.ContainsFunc(entry.Changes, func(change api.Change) bool { return change.Op == api.ChangePurge })
}

// TakeHints returns and clears the hints.
func (i *Inbox) TakeHints() Hints { return takeField(i, &i.hints) }
