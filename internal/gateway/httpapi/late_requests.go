package httpapi

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/gateway/webdav"
)

// A request can arrive long after its client has given up and made the opposite change. A save names its base revision. Every
// other change costs a round trip to its client, between the read of the command's base and the command. See journal/late-requests.md.
const (
	// confirmationLifetime spares the commands that follow each other at once a round trip each.
	confirmationLifetime = 500 * time.Millisecond
	// maxHTTPConfirmationCount is the number of probes that httpstream.ConfirmPeer can send before one response.
	maxHTTPConfirmationCount = 3
)

var errClientNotConfirmed = api.NewProblem(api.CodeUnavailable, "the client did not confirm that it waits for the response, so the request was ended")

// clientConfirmation is the state of confirmClientIsWaiting.
type clientConfirmation struct {
	// isRequired is set before the handler runs.
	isRequired bool
	mutex      sync.Mutex
	endTime    time.Time
	count      int
}

// isOnSavePath reports whether the endpoint's commands name their base or only stage content, or are WebDAV's, which confirms its client itself.
func (e *endpoint) isOnSavePath() bool {
	return e.isCommit || e.writesBlocks || e.access == accessUploadLink || strings.HasSuffix(e.pattern, "/pages") || strings.Contains(e.pattern, " "+webdav.Prefix)
}

// confirmClientIsWaiting is checkClientIsWaiting that also detects a client whose close is still on its way.
func (c *call) confirmClientIsWaiting(ctx context.Context) error {
	confirmation := &c.confirmation
	if err := c.checkClientIsWaiting(); err != nil || !confirmation.isRequired {
		return err
	}
	confirmation.mutex.Lock()
	defer confirmation.mutex.Unlock()
	stream, isOnChannel := c.writer.(*channel.Stream)
	switch {
	case time.Since(confirmation.endTime) < confirmationLifetime || !isOnChannel && confirmation.count == maxHTTPConfirmationCount:
		return nil
	case isOnChannel && !stream.ConfirmPeer(ctx), !isOnChannel && !httpstream.ConfirmPeer(ctx, c.request):
		return errClientNotConfirmed
	}
	confirmation.endTime, confirmation.count = time.Now(), confirmation.count+1
	return c.checkClientIsWaiting()
}

// checkRequester precedes each attempt of a command of the control group, which may wait long for a leader.
func (c *call) checkRequester() error {
	if time.Since(c.startTime) < accessCheckInterval {
		return c.confirmClientIsWaiting(c.ctx)
	}
	return c.CheckCredential(c.ctx)
}
