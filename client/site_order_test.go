package client

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// It is the regression test of X624.
func TestFailoverAlternatesBetweenOtherSitesAndTheOwnOne(t *testing.T) {
	sdk := connectToHandlers(t, slices.Repeat([]http.HandlerFunc{http.NotFound}, 7)...)
	known := *sdk.baseURLs.Load()
	sdk.orderGatewaysBySite(known[1], []string{known[0].String(), known[1].String(), known[2].String()})
	var order []int
	for _, baseURL := range *sdk.baseURLs.Load() {
		order = append(order, slices.Index(known, baseURL))
	}
	require.Equal(t, []int{1, 3, 2, 4, 0, 5, 6}, order)
}
