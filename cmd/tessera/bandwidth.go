package main

import (
	"net"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/bandwidth"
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

// newLimitedClient stores the login of the client in login.
func (f *bandwidthFlags) newLimitedClient(login *syncer.Login) (_ *client.Client, err error) {
	uploadRate, uploadErr := humanize.ParseBytes(f.uploadLimit)
	downloadRate, downloadErr := humanize.ParseBytes(f.downloadLimit)
	if uploadErr != nil || downloadErr != nil || int64(uploadRate|downloadRate) < 0 {
		return nil, newUsageError("--upload-limit is %q and --download-limit is %q, expected sizes such as 5MB", f.uploadLimit, f.downloadLimit)
	}
	if *login, err = loadLogin(); err != nil {
		return nil, err
	}
	config := login.Config
	config.RetryTimeout = syncRetryTimeout
	if uploadRate > 0 || downloadRate > 0 {
		config.DialContext = bandwidth.LimitDialer((&net.Dialer{Timeout: syncRetryTimeout}).DialContext, int64(uploadRate), int64(downloadRate))
	}
	return client.New(config)
}
