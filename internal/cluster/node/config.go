package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"

	"github.com/tessera-drive/tessera/internal/base/loopback"
)

// Config holds the options of "tessera serve", whose help text describes them.
type Config struct {
	Role                 Role
	NodeID               string
	Domain               string
	Site                 string
	Host                 string
	IsHostSimulated      bool
	Weight               float64
	DataDirectory        string
	IndexDirectory       string
	CredentialsDirectory string
	JoinToken            string
	Seeds                []string
	ListenAddress        string
	AdvertisedAddress    string
	MonitoringAddress    string
	IsPlaintext          bool
	CPUCount             int

	HTTPAddress         string
	URL                 string
	HTTPCertificateFile string
	HTTPKeyFile         string

	// ReportUnusable, if set, tells the control group why the node cannot start, until ctx ends.
	ReportUnusable func(ctx context.Context, runtime *Runtime, reason string)
}

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// complete validates c and derives the omitted values.
func (c *Config) complete() error {
	identifiers := [][2]string{{"id", c.NodeID}, {"domain", c.Domain}}
	if c.Site != "" {
		identifiers = append(identifiers, [2]string{"site", c.Site})
	}
	for _, option := range identifiers {
		if !identifierPattern.MatchString(option[1]) {
			return fmt.Errorf("--%s is %q, expected 1 to 63 letters, digits, dots, underscores or hyphens", option[0], option[1])
		}
	}
	if c.DataDirectory == "" || c.CredentialsDirectory == "" || len(c.Seeds) == 0 {
		return errors.New("--data-directory, --credentials-directory and --seeds are required")
	}
	if !(c.Weight >= 0) {
		return fmt.Errorf("--weight is %v, expected a positive number, or 0 for the default", c.Weight)
	}
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	if c.Host = cmp.Or(c.Host, hostname); c.IsHostSimulated {
		c.Host = ""
	}
	reachableAddress, err := c.checkListenAddress(c.ListenAddress, hostname)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	c.AdvertisedAddress = cmp.Or(c.AdvertisedAddress, reachableAddress)
	for _, address := range append([]string{c.AdvertisedAddress}, c.Seeds...) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--advertise and --seeds take HOST:PORT: %w", err)
		}
	}
	if c.Role == RoleGateway {
		return c.completeGateway(hostname)
	}
	return nil
}

func (c *Config) completeGateway(hostname string) error {
	reachableAddress, err := c.checkListenAddress(c.HTTPAddress, hostname)
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	scheme := "https://"
	if c.IsPlaintext {
		scheme = "http://"
	}
	c.URL = cmp.Or(c.URL, scheme+reachableAddress)
	if parsed, err := url.Parse(c.URL); err != nil || parsed.Hostname() == "" {
		return fmt.Errorf("--url is %q, expected https://HOST[:PORT]", c.URL)
	}
	return nil
}

// checkListenAddress enforces the loopback-only options, and returns address with hostname in place of a wildcard.
func (c *Config) checkListenAddress(address, hostname string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	if (c.IsPlaintext || c.IsHostSimulated) && !loopback.ContainsHost(host) {
		return "", fmt.Errorf("%q is not a loopback address, which --plaintext and --simulate-host require", address)
	}
	if port == "" || port == "0" {
		return "", fmt.Errorf("%q selects any free port, expected a fixed port that can be advertised", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = hostname
	}
	return net.JoinHostPort(host, port), nil
}

// listHostnames returns the names under which devices reach this node.
func (c *Config) listHostnames() []string {
	parsed, err := url.Parse(c.URL)
	if c.Role != RoleGateway || err != nil {
		return nil
	}
	return []string{parsed.Hostname(), "localhost", "127.0.0.1", "::1"}
}
