package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessera-drive/tessera/internal/transport/pki"
)

const certificateReloadInterval = 2 * time.Second

// deviceCertificate is what a gateway presents to devices: the last valid content of --http-certificate and --http-key, or else the node's certificate.
type deviceCertificate struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
	isReloadFailing          atomic.Bool
	hasLoadedFiles           bool
}

func newDeviceCertificate(config *Config, credentials *pki.Credentials) *deviceCertificate {
	created := &deviceCertificate{certificatePath: config.HTTPCertificateFile, keyPath: config.HTTPKeyFile}
	created.current.Store(new(credentials.TLSCertificate()))
	return created
}

func (c *deviceCertificate) reload() error {
	if c.certificatePath == "" {
		return nil
	}
	chainPEM, chainError := os.ReadFile(c.certificatePath)
	keyPEM, keyError := os.ReadFile(c.keyPath)
	certificate, err := tls.X509KeyPair(chainPEM, keyPEM)
	// The first pair has no alternative. If it is unusable, the next reload reports that.
	if err = cmp.Or(chainError, keyError, err); err == nil && c.hasLoadedFiles {
		err = checkRenewal(c.current.Load(), &certificate, chainPEM, time.Now())
	}
	if err != nil {
		return fmt.Errorf("load --http-certificate and --http-key: %w", err)
	}
	c.hasLoadedFiles = true
	c.current.Store(&certificate)
	return nil
}

func (c *deviceCertificate) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

// runReloads reads the files periodically and on SIGHUP, until ctx ends. Polling also follows replaced symlinks and mounts.
func (c *deviceCertificate) runReloads(ctx context.Context, hangups <-chan os.Signal, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		case <-time.After(certificateReloadInterval):
		}
		previous := c.current.Load()
		err := c.reload()
		if wasFailing := c.isReloadFailing.Swap(err != nil); err != nil && !wasFailing {
			logger.Warn("the previous HTTPS certificate stays in use", "error", err)
		}
		if current := c.current.Load(); !bytes.Equal(current.Leaf.Raw, previous.Leaf.Raw) {
			logger.Info("loaded a new HTTPS certificate", "expiry", current.Leaf.NotAfter)
		}
	}
}

func (c *deviceCertificate) registerMetrics(registry prometheus.Registerer) {
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tessera_gateway_certificate_expiry_timestamp_seconds", Help: "Unix time at which the HTTPS certificate expires.",
		}, func() float64 {
			chain := parseRequiredChain(c.current.Load())
			return float64(min(chain[0].NotAfter.Unix(), chain[len(chain)-1].NotAfter.Unix()))
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tessera_gateway_certificate_reload_failing", Help: "1 if --http-certificate and --http-key are unreadable, invalid or do not match.",
		}, func() float64 {
			if c.isReloadFailing.Load() {
				return 1
			}
			return 0
		}),
	)
}

// startReloads keeps SIGHUP from ending the process, exports the metrics, and reloads the files until ctx ends.
func (c *deviceCertificate) startReloads(ctx context.Context, runtime *Runtime) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	c.registerMetrics(runtime.Metrics)
	go c.runReloads(ctx, hangups, runtime.Logger)
}
