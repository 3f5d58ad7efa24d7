package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// parseRequiredChain returns the leaf of certificate, and its issuer if that follows it and is no root.
// Devices may have other paths to a root than the rest of the chain.
func parseRequiredChain(certificate *tls.Certificate) []*x509.Certificate {
	if len(certificate.Certificate) > 1 {
		issuer, err := x509.ParseCertificate(certificate.Certificate[1])
		if err == nil && bytes.Equal(issuer.RawSubject, certificate.Leaf.RawIssuer) && !bytes.Equal(issuer.RawSubject, issuer.RawIssuer) {
			return []*x509.Certificate{certificate.Leaf, issuer}
		}
	}
	return []*x509.Certificate{certificate.Leaf}
}

// isIssuer checks the signature too, because an authority can change its key and keep its name.
func isIssuer(candidate, leaf *x509.Certificate) bool {
	return bytes.Equal(candidate.RawSubject, leaf.RawIssuer) && candidate.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature) == nil
}

// checkRenewal returns an error if devices would refuse renewed, which tls.X509KeyPair has read from chainPEM.
func checkRenewal(previous, renewed *tls.Certificate, chainPEM []byte, now time.Time) error {
	// pem.Decode skips a malformed block.
	undecodedCount, remainder := bytes.Count(chainPEM, []byte("-----BEGIN")), chainPEM
	for block, rest := pem.Decode(remainder); block != nil; block, rest = pem.Decode(rest) {
		undecodedCount, remainder = undecodedCount-1, rest
	}
	if undecodedCount > 0 || bytes.HasPrefix(bytes.TrimSpace(remainder), []byte("-")) {
		return errors.New("the file has a truncated or malformed PEM block")
	}
	hasIssuer := false
	for _, encoded := range renewed.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		hasIssuer = hasIssuer || isIssuer(certificate, renewed.Leaf)
	}
	if !hasIssuer && len(parseRequiredChain(previous)) > 1 {
		return fmt.Errorf("the file lacks the certificate of the issuer %q whose key signed it; append it, even if it is a root", renewed.Leaf.Issuer)
	}
	for _, certificate := range parseRequiredChain(renewed) {
		if now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
			return fmt.Errorf("the certificate %q is valid only from %s to %s", certificate.Subject, certificate.NotBefore, certificate.NotAfter)
		}
	}
	return nil
}
