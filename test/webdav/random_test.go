package webdav

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

var seedCount = flag.Int("seeds", 4, "number of random sequences of requests")

// testRandomRequests sends requests without entity tags. Every file of the other device must stay current with its content,
// a refused request must change nothing, and an accepted one nothing outside its paths and their conflict copies.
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
		originals, trace := f.listEntries(t, root), []string(nil)
		for before := originals; len(trace) < requestCount; {
			method, path, destination, body := methods[random.IntN(len(methods))], paths[random.IntN(len(paths))], paths[random.IntN(len(paths))], ""
			if method == "PUT" {
				body = fmt.Sprint("new ", len(trace))
			}
			received, err := f.ben.trySend(method, root+path, strings.NewReader(body), "Destination", "/dav/campaign/"+root+destination)
			require.NoError(t, err)
			require.Less(t, received.StatusCode, http.StatusInternalServerError, received.body)
			trace = append(trace, fmt.Sprint(method, " ", path, " ", destination, " ", received.StatusCode))
			after, description := f.listEntries(t, root), fmt.Sprintf("seed %d:\n%s", seed, strings.Join(trace, "\n"))
			for fileID, original := range originals {
				require.True(t, original.Device != f.ana.ID || after[fileID].ContentID == original.ContentID, "%s is lost; %s", original.Path, description)
			}
			for fileID, entry := range before {
				isNamed := strings.HasPrefix(entry.Path, root+path) || strings.HasPrefix(entry.Path, root+destination)
				if received.StatusCode >= http.StatusBadRequest || !isNamed {
					require.Equal(t, entry, after[fileID], description)
				}
			}
			require.True(t, received.StatusCode < http.StatusBadRequest || len(after) == len(before), description)
			before = after
		}
	}
}

func (f fixture) listEntries(t *testing.T, directory string) map[api.FileID]api.FileInfo {
	entries := map[api.FileID]api.FileInfo{}
	for file, err := range f.ana.List(t.Context(), f.namespace, client.Tree, client.Query{Path: strings.TrimSuffix(directory, "/")}) {
		require.NoError(t, err)
		entries[file.FileID] = file
	}
	return entries
}
