package httpapi

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

const (
	// shareLinkUser stands for the visitors of all share links, who can hold downloads open. No user has a slash in its name.
	shareLinkUser   = "/shared"
	maxKnownMembers = 1 << 17
	// knownMemberLifetime is how long a successful request shows that its user is a member.
	knownMemberLifetime = time.Minute
)

type memberKey struct {
	namespace api.NamespaceID
	user      string
}

// knownMembers holds the start time of a recent successful request of each member. It decides only whose share a request uses.
type knownMembers struct {
	startTimes *lru.Cache[memberKey, time.Time]
}

func newKnownMembers() knownMembers {
	startTimes, _ := lru.New[memberKey, time.Time](maxKnownMembers) // It fails only for a length below 1.
	return knownMembers{startTimes}
}

// selectTenant charges a namespace only for its known members. Any other user has a separate share, so a non-member cannot exclude the members.
func (m knownMembers) selectTenant(call *call) admission.Tenant {
	user := call.identity.User
	if token := call.request.PathValue("token"); token != "" {
		return admission.Tenant{User: shareLinkUser, Namespace: shareLinkUser + "/" + token}
	}
	namespace, err := api.ParseNamespaceID(call.namespace)
	if err != nil {
		return admission.Tenant{User: user, Namespace: user}
	}
	// No user has a slash in its name, so the kinds of keys are distinct.
	if startTime, _ := m.startTimes.Peek(memberKey{namespace, user}); call.startTime.Sub(startTime) < knownMemberLifetime {
		return admission.Tenant{User: user, Namespace: "/" + namespace.String()}
	}
	return admission.Tenant{User: user, Namespace: user + "/" + namespace.String()}
}

// recordOutcome takes the result of a request's handler.
func (m knownMembers) recordOutcome(call *call, err error) {
	switch key := (memberKey{call.scope.Namespace, call.identity.User}); {
	case call.namespace == "":
	case err == nil:
		// Add takes the cache's exclusive lock, so a recent time is kept.
		if startTime, _ := m.startTimes.Peek(key); call.startTime.Sub(startTime) > knownMemberLifetime/2 {
			m.startTimes.Add(key, call.startTime)
		}
	case api.GetCode(err) == api.CodeNamespaceNotFound:
		m.startTimes.Remove(key)
	}
}
