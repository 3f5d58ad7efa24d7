package httpapi

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRetryReturnsItsResultAfterTheStateChanged(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1, Settings: map[string]string{"purge.enabled": "true"}})
	runCase := func(name string, test func(t *testing.T, owner *device, prefix string)) {
		t.Run(name, func(t *testing.T) {
			owner := newAdministrator(t, cluster)
			_, prefix := owner.createNamespace()
			test(t, owner, prefix)
		})
	}
	runCase("PUT and the chunking rule", func(t *testing.T, owner *device, prefix string) {
		content := make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for index, setting := range []object{{"block.size": "131072"}, {"block.chunker": "content-defined"}} {
			putFile := func(offset, size int) reply {
				name := fmt.Sprint(index, "-", size)
				return owner.send("PUT", prefix+"/files/"+name, content[offset:size], "If-None-Match", "*", "Idempotency-Key", name)
			}
			resultsBySize := map[int]object{900 << 10: putFile(0, 900<<10).requireJSON(201), 3 << 20: putFile(0, 3<<20).requireJSON(201)}
			owner.send("PATCH", "/v1/cluster/settings", setting).requireStatus(200)
			for size, expected := range resultsBySize {
				require.Equal(t, expected, putFile(0, size).requireJSON(201))
				putFile(1, size).requireProblem(422, "idempotency_key_reused")
			}
		}
	})
	runCase("link and its file", func(t *testing.T, owner *device, prefix string) {
		createLink := func(path, key string) reply {
			return owner.send("POST", prefix+"/links", object{"path": path}, "Idempotency-Key", key)
		}
		owner.createFile(prefix, "cut", "first")
		expected := createLink("cut", "first").requireJSON(201)
		owner.commit(prefix, object{"op": "move", "path": "cut", "destination": "final", "base_revision": 1}).requireStatus(200)
		require.Equal(t, expected, createLink("cut", "first").requireJSON(201))
		createLink("cut", "second").requireProblem(404, "not_found")
		createLink("final", "first").requireProblem(422, "idempotency_key_reused")

		owner.createFile(prefix, "cut", "second")
		require.NotEqual(t, expected["file_id"], createLink("cut", "second").requireJSON(201)["file_id"])
		for _, maxLifetime := range []string{"1h", "0s"} {
			owner.send("PATCH", "/v1/cluster/settings", object{"sharing.max_link_lifetime": maxLifetime}).requireStatus(200)
			require.Equal(t, expected, createLink("cut", "first").requireJSON(201))
		}
	})
	runCase("purge and its setting", func(t *testing.T, owner *device, prefix string) {
		purgeFile := func(path, key string) reply {
			return owner.send("POST", prefix+"/purge", object{"path": path, "confirm": true}, "Idempotency-Key", key)
		}
		owner.commit(prefix, newPut("purged"), newPut("kept")).requireStatus(200)
		expected := purgeFile("purged", "first").requireJSON(200)
		owner.send("PATCH", "/v1/cluster/settings", object{"purge.enabled": ""}).requireStatus(200)
		require.Equal(t, expected, purgeFile("purged", "first").requireJSON(200))
		purgeFile("kept", "first").requireProblem(422, "idempotency_key_reused")
		purgeFile("kept", "second").requireProblem(403, "forbidden")
		owner.requireHeadSeq(prefix, 2)
	})
	runCase("namespace and its owner", func(t *testing.T, owner *device, _ string) {
		createNamespace := func(name string) reply {
			return owner.send("POST", "/v1/namespaces", object{"name": name}, "Idempotency-Key", "create")
		}
		expected := createNamespace("films").requireJSON(201)
		prefix := fmt.Sprint("/v1/namespaces/", expected["id"])
		owner.createMember(prefix, "owner")
		owner.send("PUT", prefix+"/members/admin", object{"role": "editor"}, "Idempotency-Key", "create").requireStatus(200)
		require.Equal(t, expected, createNamespace("films").requireJSON(201))
		createNamespace("other").requireProblem(422, "idempotency_key_reused")
	})
}
