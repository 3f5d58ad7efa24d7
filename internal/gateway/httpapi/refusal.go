package httpapi

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// maxDiscardBytes bounds the part of a refused body that is read before the response is sent.
const maxDiscardBytes = 64 << 20

// writeRefusal answers with problem. Over HTTP/1 it also reads the rest of the request body. Many clients read the response
// only after they have sent it all, and a proxy takes the reset of a connection with unread input for a failure of the gateway.
func (c *call) writeRefusal(problem *api.Problem) {
	if problem.Status == http.StatusUnauthorized && isWebDAVRequest(c.request) {
		c.writer.Header().Set("WWW-Authenticate", basicChallenge)
	}
	isAwaitingContinue := !c.hasReadBody && c.request.Header.Get("Expect") != ""
	hasRemainder := c.request.ProtoMajor == 1 && c.request.ContentLength != 0 && !isAwaitingContinue
	if hasRemainder && c.request.ContentLength <= maxDiscardBytes {
		_, err := io.CopyN(io.Discard, c, maxDiscardBytes)
		hasRemainder = err == nil || c.bodyError != nil
	}
	if c.bodyError == nil {
		setBodyDeadline(c.writer, c.request, time.Now().Add(smallBodyTimeout)) // net/http reads part of the remainder.
	}
	controller := http.NewResponseController(c.writer)
	if !hasRemainder || errors.Is(c.bodyError, errNoProgress) || controller.EnableFullDuplex() != nil {
		writeProblem(c.writer, problem)
		return
	}
	// A client that reads the response early can stop sending.
	c.writer.Header().Set("Connection", "close")
	writeProblem(c.writer, problem)
	if controller.Flush() == nil {
		c.drainBody()
	}
}

// drainBody reads while a device makes progress, and for smallBodyTimeout from any other caller.
func (c *call) drainBody() {
	deadline := time.Now().Add(smallBodyTimeout)
	for buffer := make([]byte, progressChunkSize); ; c.watchdog.RecordProgress() {
		if c.identity.User != "" && c.bodyError == nil {
			deadline = time.Now().Add(progressTimeout)
		}
		setBodyDeadline(c.writer, c.request, deadline)
		if _, err := c.request.Body.Read(buffer); err != nil {
			return
		}
	}
}
