package inbox

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// maxBufferedAnnouncements bounds the announcements in an inbox. Further ones are dropped.
const maxBufferedAnnouncements = 1024

// Hints is what the watch stream has reported about uncommitted uploads since the last step.
type Hints struct {
	Announcements []api.Announcement
	// HasPurge means that a file was purged, whose blocks a prefetch may have.
	HasPurge bool
}

// DeliverAnnouncement passes an announcement from the watch stream.
func (i *Inbox) DeliverAnnouncement(announcement api.Announcement) {
	i.postEvent(func() {
		if len(i.hints.Announcements) < maxBufferedAnnouncements {
			i.hints.Announcements = append(i.hints.Announcements, announcement)
		}
	})
}

func (h *Hints) recordEntry(entry api.JournalEntry) {
	h.HasPurge = h.HasPurge || slices.ContainsFunc(entry.Changes, func(change api.Change) bool { return change.Op == api.ChangePurge })
}

// TakeHints returns and clears the hints.
func (i *Inbox) TakeHints() Hints { return takeField(i, &i.hints) }
