package httpstream

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"time"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

// maxHandshakeWait is half of the time after which the SDK abandons a connection attempt.
const maxHandshakeWait = 5 * time.Second

var errHandshakeShed = errors.New("the TLS handshake was shed under load")

// admitHandshake is the tls.Config.GetConfigForClient of a Listener. It holds its credit
// until the connection's next write, so credit never waits for a client. Client addresses take turns.
func admitHandshake(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	accepted := hello.Conn.(*connection)
	if controller := accepted.listener.Admission; controller != nil {
		request := admission.Request{Tenant: admission.Tenant{Namespace: string(accepted.RemoteAddr().(*net.TCPAddr).IP)}, MaxWait: maxHandshakeWait}
		accepted.handshakeCredit, err = controller.Reserve(hello.Context(), request, admission.PriorityHandshake)
	}
	// A woken goroutine runs next, so a chain of handshakes would starve those that the network has woken.
	runtime.Gosched()
	if err != nil || accepted.hasPeerClosed() {
		return nil, errHandshakeShed
	}
	return nil, nil
}

func (c *connection) releaseHandshakeCredit() {
	if credit := c.handshakeCredit; credit != (admission.Credit{}) {
		c.handshakeCredit = admission.Credit{}
		credit.Release()
	}
}

// runHandshake has its own goroutine, whose large stack ends with the key exchange.
func (l *Listener) runHandshake(accepted *connection) {
	ctx, cancel := context.WithTimeout(l.ctx, headerTimeout)
	defer cancel()
	secured := tls.Server(accepted, l.tlsConfig)
	l.storm.startHandshake(time.Now())
	err := secured.HandshakeContext(ctx)
	l.storm.finishHandshake(time.Now())
	accepted.releaseHandshakeCredit()
	if headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && headerError.Conn != nil {
		_, _ = io.WriteString(accepted, "HTTP/1.0 400 Bad Request\r\n\r\nThis gateway requires HTTPS.\n") // best effort
	}
	if err != nil {
		_ = accepted.Close()
		return
	}
	if secured.ConnectionState().DidResume {
		l.ResumedHandshakeCount.Add(1)
	} else {
		l.FullHandshakeCount.Add(1)
	}
	l.submitConnection(secured)
}
