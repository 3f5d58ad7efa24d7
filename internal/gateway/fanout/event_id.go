package fanout

import (
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// An EventSource reconnects to its original URL with the ID of its last event. That ID is the history ID and
// the seq of each cursor, separated by commas. Beyond maxResumableCursors it is only the history ID.
const maxResumableCursors = 64

// EnableEventIDs gives each server-sent event with entries an ID. Call it before Start.
func (s *Stream) EnableEventIDs(historyID string) { s.historyID = historyID }

// appendEventEnd requires that the subscriptions have advanced past the event's entries.
func (s *Stream) appendEventEnd(buffer []byte) []byte {
	if buffer = append(buffer, "]}\n"...); s.historyID == "" {
		return append(buffer, '\n')
	}
	buffer = append(append(buffer, "id: "...), s.historyID...)
	if len(s.subscriptions) <= maxResumableCursors {
		for _, subscription := range s.subscriptions {
			buffer = strconv.AppendUint(append(buffer, ','), subscription.seq, 10)
		}
	}
	return append(buffer, "\n\n"...)
}

// ResumeCursors advances cursors, in place, to the event with lastEventID.
func ResumeCursors(cursors []api.Cursor, lastEventID string) error {
	fields := strings.Split(lastEventID, ",")
	isValid := len(fields) == 1+len(cursors) && fields[0] != ""
	for index := 0; isValid && index < len(cursors); index++ {
		seq, err := strconv.ParseUint(fields[1+index], 10, 63)
		cursors[index].Seq, cursors[index].HistoryID, isValid = max(cursors[index].Seq, api.Seq(seq)), fields[0], err == nil
	}
	if !isValid {
		return api.NewProblem(api.CodeInvalidRequest, "Last-Event-ID %.100q does not resume these %d cursors; it needs the same URL and at most %d cursors",
			lastEventID, len(cursors), maxResumableCursors)
	}
	return nil
}
