package httpstream

import "net/http"

// CountAcknowledgedBytes returns netio.Conn.CountAcknowledgedBytes of the connection of request.
// It is 0 for HTTP/2, whose connection says nothing about one stream.
func CountAcknowledgedBytes(request *http.Request) uint64 {
	if connection := findHTTP1Connection(request); connection != nil {
		return connection.CountAcknowledgedBytes()
	}
	return 0
}
