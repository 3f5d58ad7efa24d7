package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
)

func newDeviceTLSConfig(config *Config, certificate *deviceCertificate) (*tls.Config, *ticketkey.Keyring, error) {
	if config.Role != RoleGateway || config.IsPlaintext {
		return nil, nil, nil
	}
	var certificateSecret []byte
	if config.HTTPCertificateFile != "" {
		err := certificate.reload()
		if err != nil {
			return nil, nil, err
		}
		// Every gateway receives the ticket keys, but only a holder of --http-key may resume the sessions of its certificate.
		if certificateSecret, err = x509.MarshalPKCS8PrivateKey(certificate.current.Load().PrivateKey); err != nil {
			return nil, nil, fmt.Errorf("encode --http-key: %w", err)
		}
	}
	server := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificate.getCertificate}
	keyring := ticketkey.NewKeyring(certificateSecret)
	keyring.ConfigureServer(server)
	return server, keyring, nil
}
