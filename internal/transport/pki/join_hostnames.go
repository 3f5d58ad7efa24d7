package pki

import (
	"crypto/x509"
	"fmt"
	"net"
	"regexp"
	"strings"
)

var gatewayHostPattern = regexp.MustCompile(`^(\*\.)?\w[\w-]*(\.\w[\w-]*)*$`)

// ValidateGatewayHosts checks the syntax of the gatewayHosts of IssueJoinToken.
func ValidateGatewayHosts(gatewayHosts []string) error {
	for _, host := range gatewayHosts {
		if net.ParseIP(host) == nil && !gatewayHostPattern.MatchString(host) {
			return fmt.Errorf("--gateway-host is %q, expected a hostname, a pattern such as *.example.com or an IP address, without a port", host)
		}
	}
	return nil
}

// CheckJoinHostnames fails unless each of hostnames is a loopback address or is covered by token, the certificate of
// a join token. Devices trust every name that the authority signs. token is nil on a plaintext connection.
func CheckJoinHostnames(token *x509.Certificate, hostnames []string) error {
	for _, hostname := range hostnames {
		isLoopback := strings.EqualFold(hostname, "localhost") || net.ParseIP(hostname).IsLoopback()
		if !isLoopback && (token == nil || token.VerifyHostname(hostname) != nil) {
			return fmt.Errorf("the join token does not allow the hostname %q; create one with \"tessera join-token DIRECTORY --gateway-host %[1]s\"", hostname)
		}
	}
	return nil
}
