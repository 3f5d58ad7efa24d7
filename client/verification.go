package client

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// minVerificationRate is the lowest expected rate, in bytes per second, at which storage verifies blocks.
const minVerificationRate = 2 << 20

// addVerificationTime allows for the gateway's verification of the claims without an upload token, and of
// pageCount pages. It sends nothing meanwhile, and a retry starts that work again.
func (r *request) addVerificationTime(claims []api.BlockClaim, pageCount int) {
	byteCount := int64(pageCount) * block.PageLength * batchSize
	for _, claim := range claims {
		if claim.Token == "" {
			byteCount += int64(claim.Size)
		}
	}
	r.verificationTime += time.Duration(byteCount/minVerificationRate) * time.Second
}
