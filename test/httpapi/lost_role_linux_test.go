package httpapi

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRoleLostThroughAnotherGatewayStoresNoBlocks(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	owner := newAdministrator(t, cluster)
	_, demotedPrefix := owner.createNamespace()
	_, removedPrefix := owner.createNamespace()
	demoted, removed := owner.createMember(demotedPrefix, "editor").withGateway(1), owner.createMember(removedPrefix, "editor").withGateway(1)
	demoted.createFile(demotedPrefix, "before", "x")
	removed.createFile(removedPrefix, "before", "x")

	owner.send("PUT", demotedPrefix+"/members/"+demoted.user, object{"role": "viewer"}).requireStatus(200)
	owner.send("DELETE", removedPrefix+"/members/"+removed.user, nil).requireStatus(204)
	time.Sleep(maxRevocationDelay)
	demotedContent, removedContent := []byte(rand.Text()), []byte(rand.Text())
	demoted.send("PUT", demotedPrefix+"/files/after", demotedContent, "If-None-Match", "*").requireStatus(403)
	removed.send("PUT", removedPrefix+"/files/after", removedContent, "If-None-Match", "*").requireStatus(404)
	assert.False(t, isStored(t, cluster, demotedContent), "the demoted user's block")
	assert.False(t, isStored(t, cluster, removedContent), "the removed user's block")
}
