package gateway

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
)

// getQueueingDelay implements admission.Config.GetDelay.
func (g *Gateway) getQueueingDelay(resource admission.Resource) time.Duration {
	switch resource.Kind {
	case admission.KindNamespace:
		isInteractive := resource.Priority == admission.Priority(workclass.Interactive) || resource.Priority == admission.PriorityRetry
		return g.shards.GetNamespaceWait(api.NamespaceID(resource.ID), isInteractive)
	case admission.KindShard:
		// The requests for an unreachable shard must fail, so that their devices try another gateway.
		if wait := g.shards.GetShardWait(int(resource.ID)); wait < httpapi.WatchdogInterval || !g.isIsolated(int(resource.ID)) {
			return wait
		}
		return 0
	case admission.KindDisks:
		return g.files.GetStorageWait(workclass.Class(resource.ID))
	default:
		// Entries have a deadline and requests do not, so deliveries and the handshakes of devices that await them come first.
		if g.hub.IsLate() || resource.Priority == admission.PriorityRetry && resource.IsReturning && g.listener.IsInStorm() {
			return admission.Saturated
		}
		return 0
	}
}
