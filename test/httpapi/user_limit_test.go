package httpapi

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestUserWithManyNamespacesIsShedWhileOthersAreServed(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gateway.max_requests": "4"}})
	busyUser := newAdministrator(t, cluster)
	_, sharedPrefix := busyUser.createNamespace()
	otherUser := busyUser.createMember(sharedPrefix, "editor")
	for range 3 {
		_, prefix := busyUser.createNamespace()
		finishUpload, _ := busyUser.startUpload(prefix + "/files/render")
		defer func() { finishUpload().requireStatus(201) }()
	}

	busyUser.send("PUT", sharedPrefix+"/files/fourth", "x", "If-None-Match", "*").requireProblem(429, "overloaded")
	otherUser.createFile(sharedPrefix, "file", "x")
}
