// Package offices selects the office cache of a device by the network from which it connects.
package offices

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// Caches is a cluster setting. It needs api.CacheClusterVersion.
var Caches = settings.Declare("cache.offices", nil,
	"The office cache for the devices of each network, as NETWORK=URL pairs with commas between them, such as 10.1.0.0/16=http://10.1.0.9:7440.", ParseTable)

// Office is one pair of Caches.
type Office struct {
	Network  netip.Prefix
	CacheURL string
}

// Table holds the offices, the longest prefix first.
type Table []Office

// ParseTable parses the text of Caches. A network may be a single address.
func ParseTable(text string) (table Table, err error) {
	for pair := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' || unicode.IsSpace(character) }) {
		var office Office
		networkText, urlText, _ := strings.Cut(pair, "=")
		if address, addressError := netip.ParseAddr(networkText); addressError == nil {
			office.Network = netip.PrefixFrom(address, address.BitLen())
		} else if office.Network, err = netip.ParsePrefix(networkText); err != nil {
			return nil, fmt.Errorf("pair %q does not start with a network such as 10.1.0.0/16, followed by =", pair)
		}
		if office.CacheURL, err = api.NormalizeCacheURL(urlText); err != nil {
			return nil, err
		}
		office.Network = office.Network.Masked()
		if slices.ContainsFunc(table, func(other Office) bool { return other.Network == office.Network }) {
			return nil, fmt.Errorf("network %s occurs twice", office.Network)
		}
		table = append(table, office)
	}
	slices.SortStableFunc(table, func(left, right Office) int { return right.Network.Bits() - left.Network.Bits() })
	return table, nil
}

// String returns the text that ParseTable accepts.
func (t Table) String() string {
	pairs := make([]string, len(t))
	for index, office := range t {
		pairs[index] = office.Network.String() + "=" + office.CacheURL
	}
	return strings.Join(pairs, ",")
}

// FindCacheURL returns the cache of the smallest network that contains the device of request, or "".
func (t Table) FindCacheURL(request *http.Request) string {
	text := GetDeviceAddress(request)
	address, err := netip.ParseAddr(text)
	if err != nil {
		addressAndPort, _ := netip.ParseAddrPort(text) // No network contains an invalid address.
		address = addressAndPort.Addr()
	}
	for _, office := range t {
		if office.Network.Contains(address.Unmap().WithZone("")) {
			return office.CacheURL
		}
	}
	return ""
}

// GetDeviceAddress returns the address, with or without a port, that a reverse proxy reports or else that of the peer.
// The device can choose the result, so it must not decide any access.
func GetDeviceAddress(request *http.Request) string {
	if first, _, _ := strings.Cut(request.Header.Get("X-Forwarded-For"), ","); first != "" {
		return strings.TrimSpace(first)
	}
	return request.RemoteAddr
}
