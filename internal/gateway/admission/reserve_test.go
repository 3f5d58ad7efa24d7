package admission

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeveralUsersCannotTakeEverySlot(t *testing.T) {
	gate, now := newGate(4096, new(atomic.Bool)), time.Now()
	for user := range 30 {
		for index := 0; ; index++ {
			if _, _, err := gate.admitOrEnqueue(Tenant{fmt.Sprint(user), fmt.Sprint(user, "/", index)}, now); err != nil {
				require.ErrorIs(t, err, ErrTooManyRequests)
				require.Positive(t, index, "user %d has no slot", user)
				break
			}
		}
	}
}
