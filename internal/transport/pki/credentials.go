package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	// AuthorityFileName is the public certificate that devices trust.
	AuthorityFileName = "ca.pem"
	// SecretFileName holds the PEM blocks named by partTypes, and then their checksum.
	SecretFileName = "credentials.pem"

	joinTokenPrefix = "tessera-join-1."
	checksumType    = "TESSERA CHECKSUM"
)

// partTypes are the parts of encoded Credentials: Certificate, Authority and Key.
var partTypes = [...]string{"CERTIFICATE", "CERTIFICATE", "EC PRIVATE KEY"}

// Credentials are a private key, its certificate and the cluster's authority.
type Credentials struct {
	Authority   *x509.Certificate
	Certificate *x509.Certificate
	Key         *ecdsa.PrivateKey
}

// DeriveKey returns a symmetric key for purpose that only a holder of c.Key can compute.
func (c *Credentials) DeriveKey(purpose string) ([sha256.Size]byte, error) {
	secret, err := c.Key.Bytes()
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(purpose))
	return [sha256.Size]byte(mac.Sum(nil)), err
}

// ClusterID returns the ID of the cluster that issued c.
func (c *Credentials) ClusterID() string { return c.Authority.Subject.CommonName }

// TLSCertificate returns c in the form that crypto/tls presents.
func (c *Credentials) TLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{c.Certificate.Raw}, PrivateKey: c.Key, Leaf: c.Certificate}
}

// maxPeerSessionCount exceeds the number of nodes of the largest cluster.
const maxPeerSessionCount = 4096

// NewPeerTLSConfig returns the mutual TLS configuration for both sides of a connection between nodes.
func (c *Credentials) NewPeerTLSConfig() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(c.Authority)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.TLSCertificate()},
		RootCAs:      roots, ServerName: nodeDNSName,
		ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true,
		// Ticket keys are random and end with the process, so only the node that issued a ticket can resume its session.
		ClientSessionCache: tls.NewLRUClientSessionCache(maxPeerSessionCount),
	}
}

func (c *Credentials) encodeParts() ([][]byte, error) {
	key, err := x509.MarshalECPrivateKey(c.Key)
	return [][]byte{c.Certificate.Raw, c.Authority.Raw, key}, err
}

func decodeParts(parts [][]byte) (*Credentials, error) {
	if len(parts) != len(partTypes) {
		return nil, fmt.Errorf("found %d parts, expected two certificates and a key", len(parts))
	}
	certificate, certificateError := x509.ParseCertificate(parts[0])
	authority, authorityError := x509.ParseCertificate(parts[1])
	key, keyError := x509.ParseECPrivateKey(parts[2])
	if err := errors.Join(certificateError, authorityError, keyError); err != nil {
		return nil, err
	}
	return &Credentials{Authority: authority, Certificate: certificate, Key: key}, nil
}

func computeChecksum(parts [][]byte) []byte {
	checksum := sha256.Sum256(slices.Concat(parts...))
	return checksum[:]
}

// Save writes c to directory, which it creates if necessary.
func (c *Credentials) Save(directory string) error {
	parts, err := c.encodeParts()
	if err := errors.Join(err, atomicfile.CreateDirectory(directory, 0o700)); err != nil {
		return err
	}
	checksum := pem.EncodeToMemory(&pem.Block{Type: checksumType, Bytes: computeChecksum(parts)})
	for index, part := range parts {
		parts[index] = pem.EncodeToMemory(&pem.Block{Type: partTypes[index], Bytes: part})
	}
	if err := atomicfile.WriteBytes(filepath.Join(directory, AuthorityFileName), 0o644, parts[1]); err != nil {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(directory, SecretFileName), 0o600, append(slices.Concat(parts...), checksum...))
}

// Load reads the credentials in directory. The error wraps os.ErrNotExist if there are none.
func Load(directory string) (*Credentials, error) {
	path := filepath.Join(directory, SecretFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var parts [][]byte
	for part, remainder := pem.Decode(data); part != nil; part, remainder = pem.Decode(remainder) {
		if version, hasVersion := part.Headers["Format-Version"]; hasVersion && version != "1" {
			return nil, fmt.Errorf("%w: %s has format version %s, and this release reads version 1", atomicfile.ErrUnsupportedFormat, path, version)
		}
		parts = append(parts, part.Bytes)
	}
	checksumIndex := len(parts) - 1
	if checksumIndex < 0 || !bytes.Equal(parts[checksumIndex], computeChecksum(parts[:checksumIndex])) {
		return nil, fmt.Errorf("%s is truncated or corrupt: it fails its checksum", path)
	}
	credentials, err := decodeParts(parts[:checksumIndex])
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return credentials, nil
}

// CreateAuthority saves a new authority in directory. The error wraps os.ErrExist if it already holds credentials.
func CreateAuthority(directory string) error { return CreateAuthorityForCluster(directory, "") }

// CreateAuthorityForCluster is CreateAuthority with a new key for the cluster with clusterID, or for a new cluster if that is empty.
func CreateAuthorityForCluster(directory, clusterID string) error {
	if _, err := os.Stat(filepath.Join(directory, SecretFileName)); err == nil {
		return fmt.Errorf("%s already holds the credentials of a cluster: %w", directory, os.ErrExist)
	}
	authority, err := newAuthority(clusterID)
	if err != nil {
		return err
	}
	return authority.Save(directory)
}

// LoadAuthority is Load for a directory that must hold the authority's key.
func LoadAuthority(directory string) (*Credentials, error) {
	credentials, err := Load(directory)
	if err == nil && !credentials.IsAuthority() {
		return nil, fmt.Errorf("%s holds the credentials of a node, expected those created by \"tessera init\"", directory)
	}
	return credentials, err
}

func (c *Credentials) encodeJoinToken() (string, error) {
	parts, err := c.encodeParts()
	texts := make([]string, len(parts))
	for index, part := range parts {
		texts[index] = base64.RawURLEncoding.EncodeToString(part)
	}
	return joinTokenPrefix + strings.Join(texts, "."), err
}

// ParseJoinToken decodes the result of IssueJoinToken.
func ParseJoinToken(token string) (*Credentials, error) {
	payload, hasPrefix := strings.CutPrefix(strings.TrimSpace(token), joinTokenPrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("join token does not start with %q", joinTokenPrefix)
	}
	var parts [][]byte
	for text := range strings.SplitSeq(payload, ".") {
		part, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("join token is not valid base64: %w", err)
		}
		parts = append(parts, part)
	}
	credentials, err := decodeParts(parts)
	if err != nil {
		return nil, fmt.Errorf("join token is truncated or corrupt: %w", err)
	}
	return credentials, nil
}
