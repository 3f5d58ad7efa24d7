package accounts

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// BenchmarkAccountCache has three devices and two sessions for every two users.
func BenchmarkAccountCache(b *testing.B) {
	for _, userCount := range []int{40_000, 400_000} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		delta := &controlpb.AccountDelta{Version: 1}
		for index := range userCount * 5 / 2 {
			name, tokenHash := fmt.Sprint("editor-", index%userCount, "@agency.example"), sha256.Sum256(fmt.Append(nil, index))
			change := &controlpb.AccountChange{Device: &Device{Id: fmt.Sprintf("%020d", index), User: name, Name: "laptop", TokenHash: tokenHash[:], ChangedAt: 1}}
			if delta.Changes = append(delta.Changes, change); index < userCount {
				change.User = &User{Name: name, ChangedAt: 1}
			}
		}
		cache := &accountCache{clock: new(clock.Clock)}
		cache.applyDelta(delta, true)
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.Run(fmt.Sprint("users=", userCount, "/load"), func(b *testing.B) {
			for b.Loop() {
				cache.applyDelta(delta, true)
			}
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "MB")
		})
		b.Run(fmt.Sprint("users=", userCount, "/list-devices"), func(b *testing.B) {
			for b.Loop() {
				cache.listUserDevices("editor-7@agency.example")
			}
		})
	}
}
