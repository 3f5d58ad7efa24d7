package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/tessera-drive/tessera/internal/pki"
	"github.com/tessera-drive/tessera/internal/ticketkey"
)

func newDeviceTLSConfig(config *Config, credentials *pki.Credentials) (*tls.Config, *ticketkey.Keyring, error) {
	if config.Role != RoleGateway || config.IsPlaintext {
		return nil, nil, nil
	}
	certificate := credentials.TLSCertificate()
	var certificateSecret []byte
	if config.HTTPCertificateFile != "" {
		var err error
		if certificate, err = tls.LoadX509KeyPair(config.HTTPCertificateFile, config.HTTPKeyFile); err != nil {
			return nil, nil, fmt.Errorf("load --http-certificate and --http-key: %w", err)
		}
		// Every gateway receives the ticket keys, but only a holder of --http-key may resume the sessions of its certificate.
		if certificateSecret, err = x509.MarshalPKCS8PrivateKey(certificate.PrivateKey); err != nil {
			return nil, nil, fmt.Errorf("encode --http-key: %w", err)
		}
	}
	server := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	keyring := ticketkey.NewKeyring(certificateSecret)
	keyring.ConfigureServer(server)
	return server, keyring, nil
}
