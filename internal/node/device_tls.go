package node

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/pki"
)

func newDeviceTLSConfig(config *Config, credentials *pki.Credentials) (*tls.Config, error) {
	if config.Role != RoleGateway || config.IsPlaintext {
		return nil, nil
	}
	certificate, ticketKey := credentials.TLSCertificate(), credentials.TicketKey
	if config.HTTPCertificateFile != "" {
		var err error
		if certificate, err = tls.LoadX509KeyPair(config.HTTPCertificateFile, config.HTTPKeyFile); err != nil {
			return nil, fmt.Errorf("load --http-certificate and --http-key: %w", err)
		}
		// Every node has TicketKey, but only a holder of --http-key may resume the sessions of its certificate.
		privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
		if err != nil {
			return nil, fmt.Errorf("encode --http-key: %w", err)
		}
		ticketKey = slices.Concat(ticketKey, privateKey)
	}
	server := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	if len(credentials.TicketKey) > 0 {
		shareSessions(server, ticketKey)
	}
	return server, nil
}

// shareSessions makes TLS 1.3 sessions resumable at every gateway. A TLS 1.2 ticket
// holds the traffic secret, so it keeps this process's own rotating keys.
func shareSessions(server *tls.Config, ticketKey []byte) {
	shared, local := new(tls.Config), new(tls.Config)
	shared.SetSessionTicketKeys([][sha256.Size]byte{sha256.Sum256(ticketKey)})
	selectKeys := func(state tls.ConnectionState) *tls.Config {
		if state.Version >= tls.VersionTLS13 {
			return shared
		}
		return local
	}
	server.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return selectKeys(state).EncryptTicket(state, session)
	}
	server.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return selectKeys(state).DecryptTicket(ticket, state)
	}
}
