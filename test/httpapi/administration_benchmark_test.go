package httpapi

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var (
	administeredFileCount      = flag.Int("administered-files", 100_000, "files of the namespace in BenchmarkAdministerFiles, a multiple of 1000")
	administeredNamespaceCount = flag.Int("administered-namespaces", 200_000, "namespaces in BenchmarkAdministerNamespaces")
)

func reportCommandTime(b *testing.B, cluster *testcluster.Cluster, name string, arguments ...string) string {
	startTime := time.Now()
	output, err := cluster.NewCommand(cluster.AdminToken, arguments...).CombinedOutput()
	require.NoError(b, err, "%.1000s", output[max(0, len(output)-1000):])
	b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	return string(output)
}

func runConcurrently(b *testing.B, count, concurrency int, step func(index int) error) {
	var steps errgroup.Group
	steps.SetLimit(concurrency)
	for index := range count {
		steps.Go(func() error { return step(index) })
	}
	require.NoError(b, steps.Wait())
}

// BenchmarkAdministerFiles times the commands on a namespace with two versions of each file. Run it with -benchtime 1x.
func BenchmarkAdministerFiles(b *testing.B) {
	const commitLength = 1000
	cluster := testcluster.Start(b, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	namespace := cluster.CreateNamespace(cluster.Admin, "renders")
	runConcurrently(b, *administeredFileCount/commitLength, 4, func(directory int) error {
		var base api.Seq
		for version := range 2 {
			var commit client.Commit
			for index := range commitLength {
				path := fmt.Sprint(directory, "/", index)
				content := block.New(fmt.Append(nil, path, "@", version))
				commit.Blocks = append(commit.Blocks, content)
				commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: path, BaseRevision: base, Blocks: []api.BlockClaim{{Ref: content.Ref}}})
			}
			result, err := cluster.Admin.Commit(b.Context(), namespace, commit)
			if base = result.Seq; err != nil {
				return err
			}
		}
		return nil
	})
	reportCommandTime(b, cluster, "usage", "usage", "renders")
	reportCommandTime(b, cluster, "quota", "namespace", "quota", "renders", "1TB")
	purge, expected := []string{"purge", "renders", "--superseded", "--older-than", "0s"}, fmt.Sprint(" ", *administeredFileCount, " versions")
	require.Contains(b, reportCommandTime(b, cluster, "dry-run", append(purge, "--dry-run")...), expected)
	require.Contains(b, reportCommandTime(b, cluster, "purge", append(purge, "--yes")...), expected)
}

// BenchmarkAdministerNamespaces has one user for every five namespaces. Run it with -benchtime 1x.
func BenchmarkAdministerNamespaces(b *testing.B) {
	cluster := testcluster.Start(b, localcluster.Options{Settings: map[string]string{"limits.namespaces_per_user": "100000000"}})
	runConcurrently(b, *administeredNamespaceCount, 128, func(index int) error {
		if index%5 == 0 {
			if _, err := cluster.Admin.CreateUser(b.Context(), fmt.Sprint("user", index/5)); err != nil {
				return err
			}
		}
		_, err := cluster.Admin.CreateNamespace(b.Context(), fmt.Sprint("Campaign ", index, "."))
		return err
	})
	_, err := cluster.Admin.CreateAdministrator(b.Context(), "olga")
	require.NoError(b, err)
	cluster.AdminToken = cluster.CreateDevice("olga", "laptop").Token // She is no member.
	reportCommandTime(b, cluster, "page", "namespace", "list", "--all", "--limit", "200")
	require.Contains(b, reportCommandTime(b, cluster, "search", "namespace", "list", "--all", "--search", "paign 77."), "Campaign 77.")
	reportCommandTime(b, cluster, "all", "namespace", "list", "--all")
	reportCommandTime(b, cluster, "rename", "namespace", "rename", "Campaign 77.", "Done")
	reportCommandTime(b, cluster, "archive", "namespace", "archive", "Done")
	reportCommandTime(b, cluster, "transfer", "namespace", "transfer", "Done", "user1")
	administrator := newAdministrator(b, cluster)
	for name, path := range map[string]string{"users-s": "/v1/users?limit=200&query=USER7777", "audit-s": "/v1/audit?limit=10000"} {
		startTime := time.Now()
		administrator.send("GET", path, nil).requireStatus(200)
		b.ReportMetric(time.Since(startTime).Seconds(), name)
	}
}
