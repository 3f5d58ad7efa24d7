package devicewire

// GoAway is the payload of KindGoAway.
type GoAway struct {
	// IsUrgent asks the device to repeat its unanswered requests at the next gateway, instead of waiting for them.
	IsUrgent bool
	// URL is the gateway to try first, if the device knows it. It may be empty.
	URL string
}

// AppendFrame appends the frame of g. It omits a URL that does not fit.
func (g GoAway) AppendFrame(buffer []byte) []byte {
	payload := []byte{0}
	if g.IsUrgent {
		payload[0] = 1
	}
	if len(g.URL) < MaxPayloadSize {
		payload = append(payload, g.URL...)
	}
	return AppendFrame(buffer, KindGoAway, 0, payload)
}

// ParseGoAway accepts any payload.
func ParseGoAway(payload []byte) GoAway {
	if len(payload) == 0 {
		return GoAway{}
	}
	return GoAway{IsUrgent: payload[0] == 1, URL: string(payload[1:])}
}
