package client

import (
	"errors"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// minVerificationRate is the lowest expected rate, in bytes per second, at which storage verifies blocks.
const minVerificationRate = 2 << 20

// addVerificationTime allows for the gateway's verification of the claims without an upload token, and of
// pageCount pages. It sends nothing meanwhile.
func (r *request) addVerificationTime(claims []api.BlockClaim, pageCount int) {
	byteCount := int64(pageCount) * block.PageLength * batchSize
	for _, claim := range claims {
		if claim.Token == "" {
			byteCount += int64(claim.Size)
		}
	}
	r.verificationTime += time.Duration(byteCount/minVerificationRate) * time.Second
}

// getRetryExtension returns how much longer r is retried after err. After the timeout of a proxy, the gateway continues the verification.
func (r *request) getRetryExtension(err error) time.Duration {
	const statusCloudflareTimeout = 524
	if foreign, ok := errors.AsType[foreignResponseError](err); ok && (foreign.status == http.StatusGatewayTimeout || foreign.status == statusCloudflareTimeout) {
		return r.verificationTime
	}
	return 0
}
