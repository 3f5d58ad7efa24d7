package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/netio"
)

const (
	maxIdleConnections = 32
	// idleTimeout closes an unused channel or HTTP connection. It is below the 60 s of common proxies.
	idleTimeout = 20 * time.Second
)

var (
	defaultPorts = map[string]string{"http": "80", "https": "443"}

	errNotResumed = errors.New("gateway did not resume the TLS session")
)

func getHostPort(target *url.URL) string {
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPorts[target.Scheme]))
}

// dialTarget is a context value, through which a dial of http.Transport learns its purpose.
type dialTarget struct {
	baseURL *url.URL
	// socket is the last connection that was dialed.
	socket atomic.Pointer[netio.Conn]
	// endProxyTurn is set by forwardProxy.waitForTurn.
	endProxyTurn atomic.Pointer[func()]
}

type dialTargetKey struct{}

// newTransport returns a transport that uses the proxy that HTTPS_PROXY and NO_PROXY select. It speaks only
// HTTP/1.1, because parallel transfers need their own congestion windows, and the channel needs Upgrade.
func (c *Client) newTransport(tlsConfig *tls.Config) *http.Transport {
	transport := &http.Transport{
		Proxy: c.forwardProxy.selectForRequest, OnProxyConnectResponse: c.forwardProxy.handleConnectResponse,
		DialContext: c.dialSocket, DialTLSContext: c.dialFirstHop,
		TLSClientConfig: tlsConfig.Clone(), TLSHandshakeTimeout: progressTimeout, Protocols: new(http.Protocols),
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}
	transport.Protocols.SetHTTP1(true)
	return transport
}

func (c *Client) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := c.dialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// After a close or the end of the process, the kernel would go on retransmitting an abandoned request, which could undo a later one.
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcpConn.SetLinger(0) // It fails only on a closed connection.
	}
	socket, target := netio.NewConn(conn), ctx.Value(dialTargetKey{}).(*dialTarget)
	if err := c.forwardProxy.waitForTurn(ctx, target); err != nil {
		conn.Close()
		return nil, err
	}
	target.socket.Store(socket)
	return socket, nil
}

// sessionCache holds a client's latest TLS session. The gateways of a cluster
// share their ticket key, so it serves all of them.
type sessionCache struct {
	latest atomic.Pointer[tls.ClientSessionState]
}

func (c *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.latest.Load()
	return session, session != nil
}

// Put ignores the removal that crypto/tls requests after any failed handshake, which is usually a failed gateway.
func (c *sessionCache) Put(_ string, session *tls.ClientSessionState) {
	if session != nil {
		c.latest.Store(session)
	}
}

// dialFirstHop makes a TLS connection to a proxy or a gateway. With a gateway, it resumes the
// client's session if it has one, and otherwise or after a refusal makes a full handshake.
func (c *Client) dialFirstHop(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	baseURL := ctx.Value(dialTargetKey{}).(*dialTarget).baseURL
	if proxyURL, _ := c.forwardProxy.selectURL(baseURL); proxyURL != nil { // The transport has checked the error.
		return c.dialTLS(ctx, address, &tls.Config{ServerName: proxyURL.Hostname()})
	}
	config := cmp.Or(c.login.Load().tlsConfig, &tls.Config{}).Clone()
	config.ServerName = cmp.Or(config.ServerName, baseURL.Hostname())
	config.NextProtos, config.ClientSessionCache, config.DynamicRecordSizingDisabled = []string{"http/1.1"}, &c.session, true
	if session := c.session.latest.Load(); session != nil {
		resumed, err := c.dialTLS(ctx, address, newResumptionConfig(config))
		operationError, _ := errors.AsType[*net.OpError](err)
		if isAlert := operationError != nil && operationError.Op == "remote error"; !isAlert && !errors.Is(err, errNotResumed) {
			return resumed, err
		}
		c.session.latest.CompareAndSwap(session, nil)
	}
	return c.dialTLS(ctx, address, config)
}

// newResumptionConfig returns a configuration whose handshake fails unless it resumes a session.
//
// The session's secret descends from a full handshake with one of the client's gateways. It
// authenticates the peer, whichever gateway's name that certificate had, and carries over the
// post-quantum key exchange. The cheapest curve then suffices for forward secrecy.
func newResumptionConfig(full *tls.Config) *tls.Config {
	config := full.Clone()
	config.InsecureSkipVerify = true   // No certificate is ever accepted; see VerifyConnection.
	config.VerifyPeerCertificate = nil // It would receive no verified chain, and its error would prevent the full handshake.
	if config.CurvePreferences == nil {
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// crypto/tls checks only the expiry of the leaf. The full handshake decides whether it needs an expired issuer.
		isExpired := func(certificate *x509.Certificate) bool { return time.Now().After(certificate.NotAfter) }
		if !state.DidResume || slices.ContainsFunc(state.PeerCertificates, isExpired) {
			return errNotResumed
		}
		if full.VerifyConnection != nil {
			return full.VerifyConnection(state)
		}
		return nil
	}
	return config
}

func (c *Client) dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	socket, err := c.dialSocket(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	stream := tls.Client(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return stream, nil
}
