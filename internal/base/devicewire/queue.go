package devicewire

import "slices"

// BatchSize is the capacity that Queue.AppendBatch needs.
const BatchSize = 64 << 10

// Message is a part of one stream. A stream has at most one message in a Queue.
type Message struct {
	StreamID uint32
	// Head, if set, is sent first in a frame of KindOpen. It is nil afterwards.
	Head []byte
	// Parts are the bytes that remain to be sent. The queue modifies the list, but not the bytes.
	Parts [][]byte
	// IsFinal appends a frame of KindEnd.
	IsFinal bool
	// IsUrgent messages precede all others.
	IsUrgent bool
	// OnSent, if set, is called from AppendBatch after the last frame.
	OnSent func()

	isQueued bool
}

// IsQueued reports whether the queue still reads the message.
func (m *Message) IsQueued() bool { return m.isQueued }

// Queue orders the frames of one direction: control frames, urgent messages, and then the
// others. Messages of equal urgency take turns by frame. It is not safe for concurrent use.
type Queue struct {
	// Control holds encoded frames.
	Control        []byte
	urgent, normal []*Message
}

func (q *Queue) getList(message *Message) *[]*Message {
	if message.IsUrgent {
		return &q.urgent
	}
	return &q.normal
}

// Push adds message.
func (q *Queue) Push(message *Message) {
	list := q.getList(message)
	*list, message.isQueued = append(*list, message), true
}

// Remove drops what remains of message, if it is queued.
func (q *Queue) Remove(message *Message) {
	if list := q.getList(message); message.isQueued {
		*list, message.isQueued = slices.DeleteFunc(*list, func(other *Message) bool { return other == message }), false
	}
}

// IsEmpty reports whether AppendBatch would append nothing.
func (q *Queue) IsEmpty() bool { return len(q.Control)+len(q.urgent)+len(q.normal) == 0 }

// AppendBatch appends the control frames, and then other frames up to about BatchSize.
func (q *Queue) AppendBatch(batch []byte) []byte {
	batch, q.Control = append(batch, q.Control...), nil
	for len(q.urgent)+len(q.normal) > 0 && len(batch) < BatchSize-MaxPayloadSize-64 {
		list := q.normal
		if len(q.urgent) > 0 {
			list = q.urgent
		}
		message := list[0]
		if batch = message.appendFrames(batch); len(message.Parts) > 0 {
			list[copy(list, list[1:])] = message
			continue
		}
		if q.Remove(message); message.OnSent != nil {
			message.OnSent()
		}
	}
	return batch
}

// appendFrames appends the head, at most one frame of data, and the end.
func (m *Message) appendFrames(batch []byte) []byte {
	if m.Head != nil {
		batch, m.Head = AppendFrame(batch, KindOpen, m.StreamID, m.Head), nil
	}
	start, length := len(batch), 0
	batch = appendHeader(batch, Header{})
	for len(m.Parts) > 0 && length < MaxPayloadSize {
		count := min(len(m.Parts[0]), MaxPayloadSize-length)
		batch, length = append(batch, m.Parts[0][:count]...), length+count
		if m.Parts[0] = m.Parts[0][count:]; len(m.Parts[0]) == 0 {
			m.Parts = m.Parts[1:]
		}
	}
	kind := KindData
	if m.IsFinal && len(m.Parts) == 0 {
		kind = KindEnd
	} else if length == 0 {
		return batch[:start]
	}
	appendHeader(batch[:start], Header{kind, m.StreamID, length})
	return batch
}
