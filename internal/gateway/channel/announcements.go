package channel

import "github.com/tessera-drive/tessera/internal/base/devicewire"

// SendAnnouncements implements announcements.Sink. It drops payload unless the channel is idle, so that no entry waits for it.
func (s *subscription) SendAnnouncements(payload []byte) bool {
	c := s.stream.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.stream.isOpenLocked() || s.source.GetCloseReason() != nil || !c.socket.IsWritable() || !c.queue.IsEmpty() {
		return false
	}
	c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindAnnouncements, s.stream.message.StreamID, payload)
	c.flushLocked()
	return true
}
