package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestAcknowledgedSettingOrUserChangeAppliesAtAnotherGateway(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	cluster.WaitUntilHealthy()
	administrator := newAdministrator(t, cluster)
	user := administrator.createUser().withGateway(1)
	_, prefix := user.createNamespace()
	user.createFile(prefix, "file", "content")
	for index := range 6 {
		isAllowed := index%2 == 1
		requireOutcome := func(received reply) { require.Equal(t, isAllowed, received.StatusCode < 300, received.Request.URL) }
		administrator.send("PATCH", "/v1/cluster/settings", object{"sharing.max_link_lifetime": []string{"0s", ""}[index%2]}).requireStatus(200)
		requireOutcome(user.send("POST", prefix+"/links", object{"path": "file"}))
		administrator.send("PATCH", "/v1/users/"+user.user, object{"is_administrator": isAllowed}).requireStatus(200)
		requireOutcome(user.send("GET", "/v1/audit", nil))
		administrator.send("PATCH", "/v1/users/"+user.user, object{"is_disabled": !isAllowed}).requireStatus(200)
		requireOutcome(user.send("GET", "/v1/me", nil))
		administrator.send("PATCH", "/v1/users/"+user.user, object{"is_disabled": false}).requireStatus(200)
		user.send("GET", "/v1/me", nil).requireStatus(200)
	}
}
