//go:build browser

package browser

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestForeignResponsesSettleNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	f := fixture{Cluster: cluster, alice: cluster.CreateDevice("alice", "laptop"), bob: cluster.CreateDevice("bob", "laptop")}
	p := f.openProject(t, "films")
	evaluateScript[bool](p.page, `(() => {
		const send = fetch, json = {'Content-Type': 'application/json'}, problem = '{"status":404,"code":"not_found"}';
		const foreign = [
			new Response(null, {status: 204}), new Response('<p>Blocked</p>', {status: 403}), new Response('{}', {headers: json}),
			new Response(problem, {status: 404, headers: json}), new Response('{"user":"eve"}', {headers: {...json, 'Tessera-Request-Id': 'earlier'}}),
		];
		window.users = [];
		// Each foreign response answers the first attempt of one request.
		const pending = new Map(foreign.entries());
		window.fetch = async (url, options) => {
			const index = options?.headers?.['Foreign-Index'];
			return pending.delete(index) ? foreign[index] : send(url, options);
		};
		import('/assets/api.js').then(({sendRequest}) => foreign.forEach(async (_, index) => users.push((await sendRequest('GET', '/v1/me', undefined, {'Foreign-Index': index})).user)));
		return true;
	})()`)
	p.waitUntil(`users.join() === 'alice,alice,alice,alice,alice'`)
}
