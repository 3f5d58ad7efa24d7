// Package pki creates and stores a cluster's certificate authority, node
// certificates and join tokens. The authority's common name is the cluster ID.
package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	// nodeDNSName is in every node certificate, so peers verify cluster membership and not an address.
	nodeDNSName = "node.tessera.internal"
	joinUnit    = "join"
)

// Certificates must stay valid under arbitrary clock skew, so only join tokens expire.
var (
	validFrom  = time.Unix(0, 0)
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// GenerateKey returns a new P-256 key, which browsers accept too.
func GenerateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewAuthority returns the credentials of a new cluster's certificate authority.
func NewAuthority() (*Credentials, error) { return newAuthority("") }

// newAuthority generates the cluster ID if clusterID is empty.
func newAuthority(clusterID string) (*Credentials, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{Organization: []string{"Tessera Drive"}, CommonName: cmp.Or(clusterID, strings.ToLower(rand.Text()))},
		NotAfter: validUntil, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := (&Credentials{Authority: template, Key: key}).sign(template, key.Public())
	return &Credentials{Authority: certificate, Certificate: certificate, Key: key}, err
}

// IsAuthority reports whether c can issue certificates.
func (c *Credentials) IsAuthority() bool { return c.Certificate.IsCA }

func (c *Credentials) sign(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	template.NotBefore = validFrom
	encoded, err := x509.CreateCertificate(rand.Reader, template, c.Authority, publicKey, c.Key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

func (c *Credentials) issue(template *x509.Certificate) (*Credentials, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificate, err := c.sign(template, key.Public())
	return &Credentials{Authority: c.Authority, Certificate: certificate, Key: key}, err
}

func newNodeTemplate(nodeID, role string, hostnames []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: nodeID}, NotAfter: validUntil, DNSNames: []string{nodeDNSName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if role != "" {
		template.Subject.OrganizationalUnit = []string{role}
	}
	return addHostnames(template, hostnames)
}

func addHostnames(template *x509.Certificate, hostnames []string) *x509.Certificate {
	for _, hostname := range hostnames {
		if address := net.ParseIP(hostname); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, hostname)
		}
	}
	return template
}

// IssueNodeCredentials returns a new key and certificate for a node that devices reach at hostnames.
func (c *Credentials) IssueNodeCredentials(nodeID, role string, hostnames []string) (*Credentials, error) {
	return c.issue(newNodeTemplate(nodeID, role, hostnames))
}

// SignNodeKey returns a certificate for a key that the node keeps to itself.
func (c *Credentials) SignNodeKey(nodeID, role string, hostnames []string, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	return c.sign(newNodeTemplate(nodeID, role, hostnames), publicKey)
}

// IssueJoinToken returns a secret with which nodes can request certificates until expiry.
// gatewayHosts holds the hostnames, patterns such as *.example.com and IP addresses that CheckJoinHostnames allows.
func (c *Credentials) IssueJoinToken(expiry time.Time, gatewayHosts ...string) (string, error) {
	credentials, err := c.issue(addHostnames(&x509.Certificate{
		Subject: pkix.Name{CommonName: "join token", OrganizationalUnit: []string{joinUnit}}, NotAfter: expiry,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, gatewayHosts))
	if err != nil {
		return "", err
	}
	return credentials.encodeJoinToken()
}

// GetRole returns the role in a node's certificate, or "" for a certificate of version 1.
func GetRole(certificate *x509.Certificate) string {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return units[0]
	}
	return ""
}

// IsJoinCertificate reports whether certificate belongs to a join token.
func IsJoinCertificate(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, joinUnit)
}
