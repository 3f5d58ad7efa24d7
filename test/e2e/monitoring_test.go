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
	metricsBySource := map[string][]string{"the job": {"tessera_job_progress_ratio"}}
	for _, name := range []string{"alerts.yaml", "grafana-dashboard.json"} {
		definition, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		metricsBySource[name] = regexp.MustCompile(`tessera_\w+`).FindAllString(string(definition), -1)
	}
	// The cluster's metrics are absent while the control group changes its leader, so one scrape can miss them.
	testcluster.WaitUntil(t, "one scrape of the nodes has every metric", func() bool {
		var exposition strings.Builder
		for _, member := range f.Nodes {
			exposition.WriteString(fetchText(t, "http://"+member.MonitoringAddress+"/metrics"))
		}
		for name, metrics := range metricsBySource {
			for _, metric := range metrics {
				if !strings.Contains(exposition.String(), "\n"+metric) {
					t.Logf("%s uses %s, which no node exports", name, metric)
					return false
				}
			}
		}
		return true
	})
	require.NotContains(t, fetchText(t, f.Gateways[0]+"/metrics"), "tessera_node_ready")
	require.NotContains(t, fetchText(t, f.Gateways[0]+"/debug/pprof/"), "goroutine")
}
