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

// GatherRecords is netio.Conn.GatherRecords for a write of the response to request. HTTP/2 writes on its own goroutine, and gathers nothing.
func GatherRecords(request *http.Request, byteCount int, write func() error) error {
	connection := findHTTP1Connection(request)
	if connection == nil {
		return write()
	}
	err := connection.GatherRecords(byteCount, write)
	if err != nil {
		connection.hasFailedWrite.Store(true)
	}
	return err
}
