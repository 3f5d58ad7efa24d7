package main

import (
	"net"
	"time"

	"github.com/spf13/pflag"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bytesize"
	"github.com/tessera-drive/tessera/internal/device/bandwidth"
	"github.com/tessera-drive/tessera/internal/device/service"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// syncRetryTimeout is short because sync retries by itself, and reports that it is offline meanwhile.
const syncRetryTimeout = 10 * time.Second

// bandwidthFlags are the transfer limits of sync.
type bandwidthFlags struct{ uploadLimit, downloadLimit string }

func (f *bandwidthFlags) addFlags(set *pflag.FlagSet) {
	set.StringVar(&f.uploadLimit, "upload-limit", "0", "upload `bytes` per second, such as 5MB; 0 is unlimited")
	set.StringVar(&f.downloadLimit, "download-limit", "0", "download `bytes` per second; 0 is unlimited")
}

func (f *bandwidthFlags) parseRates() (uploadBytesPerSecond, downloadBytesPerSecond int64, err error) {
	uploadRate, uploadErr := bytesize.Parse(f.uploadLimit)
	downloadRate, downloadErr := bytesize.Parse(f.downloadLimit)
	if uploadErr != nil || downloadErr != nil || int64(uploadRate|downloadRate) < 0 {
		return 0, 0, newUsageError("--upload-limit is %q and --download-limit is %q, expected sizes such as 5MB", f.uploadLimit, f.downloadLimit)
	}
	return int64(uploadRate), int64(downloadRate), nil
}

// updateServiceLimits stores the limits whose flags are given.
func (f *bandwidthFlags) updateServiceLimits(set *pflag.FlagSet, config *service.Config) error {
	uploadRate, downloadRate, err := f.parseRates()
	if set.Changed("upload-limit") {
		config.UploadLimit = uploadRate
	}
	if set.Changed("download-limit") {
		config.DownloadLimit = downloadRate
	}
	return err
}

// newLimitedClient stores the login of the client in login.
func (f *bandwidthFlags) newLimitedClient(login *syncer.Login) (*client.Client, error) {
	uploadRate, downloadRate, err := f.parseRates()
	if err != nil {
		return nil, err
	}
	if *login, err = loadLogin(); err != nil {
		return nil, err
	}
	var limits *bandwidth.Limits
	if uploadRate > 0 || downloadRate > 0 {
		limits = &bandwidth.Limits{}
		limits.SetRates(uploadRate, downloadRate)
	}
	return newSyncClient(*login, limits)
}

// newSyncClient accepts nil limits.
func newSyncClient(login syncer.Login, limits *bandwidth.Limits) (*client.Client, error) {
	config := login.Config
	config.RetryTimeout = syncRetryTimeout
	if limits != nil {
		config.DialContext = limits.WrapDialer((&net.Dialer{Timeout: syncRetryTimeout}).DialContext)
	}
	return client.New(config)
}
