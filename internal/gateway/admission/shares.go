package admission

import "github.com/tessera-drive/tessera/api"

const (
	// A namespace is admitted while it has fewer requests than there are free slots, and a user while
	// it has fewer than userShareFactor times as many. Alone, they get a half and three quarters.
	userShareFactor = 3
	// The last sixteenth of the slots is for users with fewer than maxReserveUsage requests, so a few users cannot take all.
	reserveDivisor, maxReserveUsage = 16, 4
)

// ErrTooManyRequests refuses a request beyond its tenant's share of Config.GetMaxRequests.
var ErrTooManyRequests = api.NewProblem(api.CodeOverloaded, "too many requests are in progress (gateway.max_requests); retry later")

// Tenant names those whose shares a request uses.
type Tenant struct {
	User string
	// Namespace is the same as User for a request outside any namespace.
	Namespace string
}

// requestShares bounds the memory of the requests that are running or queued.
type requestShares struct {
	totalCount                int64
	userUsage, namespaceUsage usageByTenant
}

// tryAdd counts a request if it is within tenant's share of maxCount.
func (s *requestShares) tryAdd(tenant Tenant, maxCount int64) bool {
	maxCount = max(maxCount, 1)
	freeCount, userUsage := maxCount-s.totalCount, s.userUsage[tenant.User]
	if s.namespaceUsage[tenant.Namespace] >= freeCount || userUsage >= userShareFactor*freeCount ||
		freeCount <= maxCount/reserveDivisor && userUsage >= maxReserveUsage {
		return false
	}
	s.add(tenant, 1)
	return true
}

func (s *requestShares) add(tenant Tenant, count int64) {
	s.totalCount += count
	s.userUsage.addUsage(tenant.User, count)
	s.namespaceUsage.addUsage(tenant.Namespace, count)
}

// usageByTenant has no zero values.
type usageByTenant map[string]int64

func (u usageByTenant) addUsage(tenant string, amount int64) {
	if usage := u[tenant] + amount; usage == 0 {
		delete(u, tenant)
	} else {
		u[tenant] = usage
	}
}
