package devicewire

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// RequestHead describes a request of the HTTP API. Its credential is that of the channel.
type RequestHead struct {
	BodySize int
	// Path is not escaped, and Query is.
	Method, Path, Query                 string
	ContentType, Accept, IdempotencyKey string
}

// GetCost returns the credit that the request takes until its response has been sent.
func (h *RequestHead) GetCost() int { return RequestOverhead + h.BodySize }

// AppendTo appends the payload of a frame of KindOpen.
func (h *RequestHead) AppendTo(buffer []byte) []byte {
	return appendFields(buffer, h.BodySize, h.Method, h.Path, h.Query, h.ContentType, h.Accept, h.IdempotencyKey)
}

// ParseRequestHead keeps no reference to payload.
func ParseRequestHead(payload []byte) (head RequestHead, err error) {
	head.BodySize, err = parseFields(payload, &head.Method, &head.Path, &head.Query, &head.ContentType, &head.Accept, &head.IdempotencyKey)
	if err == nil && head.BodySize > MaxBodySize {
		err = fmt.Errorf("channel request has a body of %d bytes, the limit is %d", head.BodySize, MaxBodySize)
	}
	return head, err
}

// ResponseHead holds the status and the header fields that the SDK reads.
type ResponseHead struct {
	Status                             int
	ContentType, RetryAfter, HistoryID string
}

// AppendTo appends the payload of a frame of KindOpen.
func (h *ResponseHead) AppendTo(buffer []byte) []byte {
	return appendFields(buffer, h.Status, h.ContentType, h.RetryAfter, h.HistoryID)
}

// ParseResponseHead keeps no reference to payload.
func ParseResponseHead(payload []byte) (head ResponseHead, err error) {
	head.Status, err = parseFields(payload, &head.ContentType, &head.RetryAfter, &head.HistoryID)
	if err == nil && (head.Status < 200 || head.Status > 599) {
		err = fmt.Errorf("channel response has status %d, expected 200 to 599", head.Status)
	}
	return head, err
}

// appendFields appends number in 3 bytes, and then each field with a terminating zero byte.
func appendFields(buffer []byte, number int, fields ...string) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(number>>16)), uint16(number))
	for _, field := range fields {
		buffer = append(append(buffer, field...), 0)
	}
	return buffer
}

func parseFields(payload []byte, fields ...*string) (number int, err error) {
	const numberSize = 3
	text := string(payload[min(numberSize, len(payload)):])
	if strings.Count(text, "\x00") != len(fields) || text[len(text)-1] != 0 {
		return 0, fmt.Errorf("channel head of %d bytes does not consist of a number and %d fields", len(payload), len(fields))
	}
	for _, field := range fields {
		*field, text, _ = strings.Cut(text, "\x00")
	}
	return int(payload[0])<<16 | int(binary.BigEndian.Uint16(payload[1:])), nil
}
