package chaos

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/runner"
)

const (
	revocationInterval = 500 * time.Millisecond
	// revokedRequestCount requests, one second apart, follow each revocation at every gateway.
	revokedRequestCount = 4
	// revokedRequestTimeout outlasts every pause, so that a request also waits in the socket of a paused gateway.
	revokedRequestTimeout = 20 * time.Second
)

// revocationChecker revokes devices that every gateway has seen, and then uses their tokens.
type revocationChecker struct {
	administrator *client.Client
	gatewayURLs   []string
	httpClient    *http.Client
	user          string
	checkedCount  atomic.Int64

	mutex      sync.Mutex
	violations []history.Violation
}

func (c *revocationChecker) run(ctx context.Context, administrator *client.Client, gatewayURLs []string, caFile string) error {
	tlsConfig, err := client.LoadTLSConfig(caFile)
	if err != nil {
		return err
	}
	c.administrator, c.gatewayURLs, c.user = administrator, gatewayURLs, "revoked-"+strings.ToLower(client.NewIdempotencyKey())
	c.httpClient = &http.Client{Timeout: revokedRequestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 64}}
	defer c.httpClient.CloseIdleConnections()
	for ctx.Err() == nil {
		if _, err := administrator.CreateUser(ctx, c.user); err == nil || api.GetCode(err) == api.CodeAlreadyExists {
			break
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for runner.SleepUntil(ctx, time.Now().Add(revocationInterval)) {
		checks.Go(func() { c.checkRevocation(ctx) })
	}
	return nil
}

// checkRevocation checks nothing if a fault prevents the acknowledgement.
func (c *revocationChecker) checkRevocation(ctx context.Context) {
	device, err := c.administrator.CreateDevice(ctx, c.user, "laptop")
	if err != nil {
		return
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, gatewayURL := range c.gatewayURLs {
		requests.Go(func() { c.isAccepted(ctx, gatewayURL, device, 0) })
	}
	if !runner.SleepUntil(ctx, time.Now().Add(revocationInterval)) || c.administrator.RevokeDevice(ctx, c.user, device.ID) != nil {
		return
	}
	revocationTime := time.Now()
	for index := range revokedRequestCount {
		delay := history.MaxRevocationDelay + time.Duration(index)*time.Second
		if !runner.SleepUntil(ctx, revocationTime.Add(delay)) {
			return
		}
		for _, gatewayURL := range c.gatewayURLs {
			requests.Go(func() {
				if c.isAccepted(ctx, gatewayURL, device, index+1) {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					c.violations = append(c.violations, history.NewViolation(history.Revocation, "%s accepted a request of device %s that was sent %v after its revocation at %s",
						gatewayURL, device.ID, delay, revocationTime.Format(time.StampMilli)))
				}
			})
		}
	}
	c.checkedCount.Add(1)
}

// isAccepted reads the user's namespaces if requestIndex is even, and otherwise saves a file.
func (c *revocationChecker) isAccepted(ctx context.Context, gatewayURL string, device api.Device, requestIndex int) bool {
	method, path := http.MethodGet, "/v1/namespaces"
	if requestIndex%2 == 1 {
		method, path = http.MethodPut, fmt.Sprintf("/v1/namespaces/%s/files/%s", api.DeriveHomeNamespaceID(c.user), client.NewIdempotencyKey())
	}
	request, err := http.NewRequestWithContext(ctx, method, gatewayURL+path, nil)
	if err != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+device.Token)
	request.Header.Set("If-None-Match", "*")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Only keeps the connection open.
	return response.StatusCode < http.StatusMultipleChoices
}

func (c *revocationChecker) listViolations() []history.Violation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.violations)
}
