package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/netio"
)

var (
	requestProtocols = []string{"http/1.1"}
	watchProtocols   = []string{"http/1.1", api.ProtocolHintWatch}
	defaultPorts     = map[string]string{"http": "80", "https": "443"}

	errNotResumed = errors.New("gateway did not resume the TLS session")
)

// dialOptions configures the TLS handshake of one dial.
type dialOptions struct {
	protocols []string
	// beforeHandshake, if set, is called after each TCP handshake and delays the TLS handshake until it returns.
	beforeHandshake func()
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

// dial resumes the client's session if it has one, and otherwise or after a refusal makes a full handshake.
func (g *gateway) dial(ctx context.Context, options dialOptions) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	if g.baseURL.Scheme != "https" {
		return g.openConnection(ctx, nil, nil)
	}
	config := cmp.Or(g.client.tlsConfig, &tls.Config{}).Clone()
	config.ServerName = cmp.Or(config.ServerName, g.baseURL.Hostname())
	config.NextProtos, config.ClientSessionCache, config.DynamicRecordSizingDisabled = options.protocols, &g.client.session, true
	if session := g.client.session.latest.Load(); session != nil {
		resumed, err := g.openConnection(ctx, newResumptionConfig(config), options.beforeHandshake)
		operationError, _ := errors.AsType[*net.OpError](err)
		if isAlert := operationError != nil && operationError.Op == "remote error"; !isAlert && !errors.Is(err, errNotResumed) {
			return resumed, err
		}
		g.client.session.latest.CompareAndSwap(session, nil)
	}
	return g.openConnection(ctx, config, options.beforeHandshake)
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
		if !state.DidResume {
			return errNotResumed
		}
		if full.VerifyConnection != nil {
			return full.VerifyConnection(state)
		}
		return nil
	}
	return config
}

func (g *gateway) openConnection(ctx context.Context, config *tls.Config, beforeHandshake func()) (*connection, error) {
	conn, err := g.client.dialContext(ctx, "tcp", net.JoinHostPort(g.baseURL.Hostname(), cmp.Or(g.baseURL.Port(), defaultPorts[g.baseURL.Scheme])))
	if err != nil {
		return nil, err
	}
	g.hasConnected.Store(true)
	socket := netio.NewConn(conn)
	dialed := &connection{gateway: g, socket: socket, stream: socket}
	defer dialed.progress.record()
	if config == nil {
		return dialed, nil
	}
	if beforeHandshake != nil {
		beforeHandshake()
	}
	stream := tls.Client(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		dialed.close()
		return nil, err
	}
	dialed.stream = stream
	return dialed, nil
}
