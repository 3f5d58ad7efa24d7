package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func fetchText(t *testing.T, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestAlertsAndDashboardUseMetricsThatDevicesCannotRead(t *testing.T) {
	f := startFixture(t, localcluster.Options{IsPlaintext: true, SiteCount: 3})
	f.saveFile("a", 0, 1)
	f.WaitUntilHealthy()
	// A job has a metric only while it runs. This one waits for its grace period.
	go func() { _, _ = f.Admin.RunGC(t.Context(), api.GCRequest{GracePeriod: "1m"}) }()
	var exposition strings.Builder
	testcluster.WaitUntil(t, "a node exports the job's progress", func() bool {
		exposition.Reset()
		for _, member := range f.Nodes {
			exposition.WriteString(fetchText(t, "http://"+member.MonitoringAddress+"/metrics"))
		}
		return strings.Contains(exposition.String(), "\ntessera_job_progress_ratio")
	})
	for _, name := range []string{"alerts.yaml", "grafana-dashboard.json"} {
		definition, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		for _, metric := range regexp.MustCompile(`tessera_\w+`).FindAllString(string(definition), -1) {
			require.True(t, strings.Contains(exposition.String(), "\n"+metric), "%s uses %s, which no node exports", name, metric)
		}
	}
	require.NotContains(t, fetchText(t, f.Gateways[0]+"/metrics"), "tessera_node_ready")
	require.NotContains(t, fetchText(t, f.Gateways[0]+"/debug/pprof/"), "goroutine")
}
