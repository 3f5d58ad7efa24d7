package webdav

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Int("seeds", 4, "number of random sequences of requests")

// testRandomRequests checks that no sequence of requests without entity tags puts other bytes at the path of another device's file.
func testRandomRequests(t *testing.T, f fixture) {
	const requestCount = 25
	paths, originalPaths := []string{"a", "b", "d", "d/a", "d/s", "d/s/a", "e", "e/a", "e/s", "e/s/a"}, []string{"a", "d/a", "d/s/a"}
	methods := []string{"PUT", "DELETE", "MKCOL", "COPY", "MOVE", "MOVE"}
	for seed := range *seedCount {
		random, root := rand.New(rand.NewPCG(uint64(seed), 0)), fmt.Sprint(seed, "/")
		for _, directory := range []string{"", "d", "d/s", "e", "e/s"} {
			f.ben.requireStatus(201, "MKCOL", root+directory, "")
		}
		for _, path := range originalPaths {
			f.ana.createFile(root+path, path)
		}
		f.ben.createFile(root+"e/a", "own")
		f.ben.createFile(root+"e/s/a", "own")
		var trace []string
		for len(trace) < requestCount {
			method, path, destination, body := methods[random.IntN(len(methods))], paths[random.IntN(len(paths))], paths[random.IntN(len(paths))], ""
			if method == "PUT" {
				body = fmt.Sprint("new ", len(trace))
			}
			received, err := f.ben.trySend(method, root+path, strings.NewReader(body), "Destination", "/dav/campaign/"+root+destination)
			require.NoError(t, err)
			require.Less(t, received.StatusCode, http.StatusInternalServerError, received.body)
			trace = append(trace, fmt.Sprint(method, " ", path, " ", destination, " ", received.StatusCode))
			for _, path := range originalPaths {
				current, err := f.ana.trySend("GET", root+path, nil)
				require.NoError(t, err)
				require.True(t, current.StatusCode != http.StatusOK || current.body == path, "seed %d: %s has %q after\n%s", seed, path, current.body, strings.Join(trace, "\n"))
			}
		}
	}
}
