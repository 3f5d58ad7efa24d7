package access

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// BenchmarkProvisioning reports the seconds of each step of a provider's first cycle. Run it with -benchtime 1x.
func BenchmarkProvisioning(b *testing.B) {
	for _, userCount := range []int{4000, 40_000} {
		b.Run(fmt.Sprint(userCount), func(b *testing.B) { measureProvisioning(b, userCount) })
	}
}

func measureProvisioning(b *testing.B, userCount int) {
	const connectionCount, pageLength = 8, 100
	cluster := testcluster.Start(b, localcluster.Options{GatewayCount: 2, IsPlaintext: true})
	transport := &http.Transport{MaxIdleConnsPerHost: connectionCount}
	defer transport.CloseIdleConnections()
	sendRequest := func(method, path, body, expectedText string) (location string, err error) {
		request, _ := http.NewRequestWithContext(b.Context(), method, cluster.Gateways[0]+"/scim/v2/"+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if response.StatusCode >= 300 || !strings.Contains(string(text), expectedText) {
			err = fmt.Errorf("%s %s has status %d and body %.300s, expected %s", method, path, response.StatusCode, text, expectedText)
		}
		return strings.TrimPrefix(response.Header.Get("Location"), cluster.Gateways[0]+"/scim/v2/"), err
	}
	measureStep := func(name string, count, concurrency int, newRequest func(index int) (method, path, body, expectedText string)) {
		startTime, tasks := time.Now(), new(errgroup.Group)
		tasks.SetLimit(concurrency)
		for index := range count {
			tasks.Go(func() error {
				_, err := sendRequest(newRequest(index))
				return err
			})
		}
		require.NoError(b, tasks.Wait())
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	}
	formatName := func(index int) string { return fmt.Sprintf("person-%05d@example.com", index) }
	formatID := func(index int) string { return hex.EncodeToString([]byte(formatName(index))) }

	measureStep("create", userCount, connectionCount, func(index int) (_, _, _, _ string) {
		return "POST", "Users", formatSCIMResource("User", fmt.Sprintf(`"userName": %q, "externalId": "%d", "name": {"givenName": "Ana", "familyName": "Ode"},
			"emails": [{"type": "work", "value": %[1]q}]`, formatName(index), index)), formatID(index)
	})
	measureStep("find-1000", 1000, connectionCount, func(index int) (_, _, _, _ string) {
		return "GET", "Users?filter=" + url.QueryEscape(`userName eq "`+formatName(index)+`"`), "", formatID(index)
	})
	measureStep("scan", 1, 1, func(int) (_, _, _, _ string) {
		return "GET", "Users?filter=" + url.QueryEscape(`emails.value eq "`+formatName(7)+`"`), "", formatID(7)
	})
	measureStep("list", userCount/pageLength, 1, func(index int) (_, _, _, _ string) {
		return "GET", fmt.Sprintf("Users?startIndex=%d&count=%d", 2+index*pageLength, pageLength), "", formatID(index * pageLength)
	})
	group, err := sendRequest("POST", "Groups", formatSCIMResource("Group", `"displayName": "everyone"`), "")
	require.NoError(b, err)
	measureStep("join", userCount/pageLength, 1, func(index int) (_, _, _, _ string) {
		members := make([]string, pageLength)
		for offset := range members {
			members[offset] = `{"value": "` + formatID(index*pageLength+offset) + `"}`
		}
		return "PATCH", group, formatSCIMPatch(`{"op": "Add", "path": "members", "value": [` + strings.Join(members, ",") + `]}`), ""
	})
	measureStep("read-group", 1, 1, func(int) (_, _, _, _ string) { return "GET", group, "", formatID(userCount - 1) })
	measureStep("deactivate-20", 20, 1, func(index int) (_, _, _, _ string) {
		return "PATCH", "Users/" + formatID(index), formatSCIMPatch(`{"op": "replace", "value": {"active": false}}`), `"active":false`
	})
}
