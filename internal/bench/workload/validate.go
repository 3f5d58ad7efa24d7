package workload

import (
	"errors"
	"fmt"
	"slices"
)

// Upper bounds of workload values.
const (
	maxSeconds   = 7 * 24 * 3600
	maxCount     = 10_000_000
	maxFileBytes = 1 << 40
	maxWeight    = 1e12
	maxExponent  = 100
	// A range read holds its bytes in memory, and a link those of one round trip.
	maxRangeBytes       = 64 << 20
	maxRoundTripSeconds = 10
	minSiteCount        = 3
	maxSiteCount        = 100
)

var roles = []string{"storage", "metadata", "gateway"}

// siteActions can apply to the nodes of all roles at once.
var siteActions = []Action{Kill, Pause, PowerLoss, Partition, PartitionInbound, PartitionOutbound, SlowLink, DutyCycle, CrashLoop}

// validator collects errors, each prefixed with the path of the enclosing object.
type validator struct {
	prefix string
	errors []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, errors.New(v.prefix+fmt.Sprintf(format, arguments...)))
	}
}

func requireRange[T ~int | ~int64 | ~float64](v *validator, key string, value, low, high T) {
	v.require(value >= low && value <= high, "%s is %v, expected %v to %v", key, value, low, high)
}

// Validate returns an error that names every invalid value in w.
func (w Workload) Validate() error {
	v := &validator{}
	requireRange(v, "warmup_s", w.Warmup, 0, maxSeconds)
	requireRange(v, "duration_s", w.Duration, 0.001, maxSeconds)
	v.require(len(w.Groups) > 0, "groups is empty")
	v.require(w.SiteCount == 0 || w.SiteCount >= minSiteCount && w.SiteCount <= maxSiteCount,
		"site_count is %d, expected 0 or %d to %d", w.SiteCount, minSiteCount, maxSiteCount)
	requireRange(v, "site_round_trip_s", w.SiteRoundTrip, 0, maxRoundTripSeconds)
	v.require(w.SiteRoundTrip == 0 || w.SiteCount > 0, "site_round_trip_s is %v, but site_count is 0", w.SiteRoundTrip)
	w.validateLinks(v)
	names := map[string]bool{}
	for index, group := range w.Groups {
		v.prefix = fmt.Sprintf("groups[%d].", index)
		v.require(group.Name != "" && !names[group.Name], "name %q is empty or not unique", group.Name)
		names[group.Name] = true
		group.validateCounts(v)
		group.validateDistributions(v)
	}
	for index, fault := range w.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", index)
		requireRange(v, "at_s", fault.At, 0, maxSeconds)
		requireRange(v, "count", fault.Count, 0, maxCount)
		requireRange(v, "sync_delay_s", fault.SyncDelay, 0, maxSeconds)
		requireRange(v, "write_bytes_per_s", fault.WriteBytesPerSecond, 0, maxFileBytes)
		v.require(slices.Contains(Actions, fault.Action), "action is %q, expected one of %v", fault.Action, Actions)
		if fault.Site != nil {
			v.require(*fault.Site >= 0 && *fault.Site < w.SiteCount, "site is %d, expected at least 0 and less than site_count %d", *fault.Site, w.SiteCount)
			v.require(fault.Count == 0, "count is %d, but site selects all nodes of the site", fault.Count)
			v.require(fault.Role != "" || slices.Contains(siteActions, fault.Action), "action is %q, expected a role or one of %v", fault.Action, siteActions)
		}
		v.require(slices.Contains(roles, fault.Role) || fault.Role == "" && fault.Site != nil, "role is %q, expected one of %v", fault.Role, roles)
		v.require(fault.PeerRole == "" || slices.Contains(roles, fault.PeerRole), "peer_role is %q, expected one of %v", fault.PeerRole, roles)
		requireRange(v, "read_delay_s", fault.ReadDelay, 0, maxSeconds)
		requireRange(v, "delay_s", fault.Delay, 0, maxSeconds)
		requireRange(v, "loss_fraction", fault.LossFraction, 0, 1)
		requireRange(v, "bytes_per_s", fault.BytesPerSecond, 0, maxFileBytes)
		if fault.Action == DutyCycle || fault.Action == CrashLoop {
			requireRange(v, "period_s", fault.Period, 0.01, maxSeconds)
			requireRange(v, "stop_s", fault.StopDuration, 0, fault.Period)
		}
		requireRange(v, "device_count", fault.DeviceCount, 0, maxCount)
		requireRange(v, "file_count", fault.FileCount, 0, maxCount)
		v.require(fault.Action != Listing || fault.FileCount > 0, "file_count is 0, but action %q needs files", fault.Action)
		v.require(fault.RecoverAfter != nil || !slices.Contains([]Action{DutyCycle, CrashLoop, Listing}, fault.Action),
			"recover_after_s is null, but action %q needs an end", fault.Action)
		if fault.RecoverAfter != nil {
			requireRange(v, "recover_after_s", *fault.RecoverAfter, 0, maxSeconds)
		}
	}
	return errors.Join(v.errors...)
}

func (w Workload) validateLinks(v *validator) {
	isDefined := map[string]bool{}
	for index, link := range w.Links {
		v.prefix = fmt.Sprintf("links[%d].", index)
		v.require(link.Name != "" && !isDefined[link.Name], "name %q is empty or not unique", link.Name)
		isDefined[link.Name] = true
		requireRange(v, "round_trip_s", link.RoundTrip, 0, maxRoundTripSeconds)
		requireRange(v, "bytes_per_s", link.BytesPerSecond, 0, maxFileBytes)
	}
	for index, group := range w.Groups {
		v.prefix = fmt.Sprintf("groups[%d].", index)
		for _, name := range group.listLinkNames() {
			v.require(isDefined[name], "writer_links or watcher_links has %q, which is not in links", name)
		}
	}
}

func (g *Group) validateCounts(v *validator) {
	requireRange(v, "namespaces_per_device", g.NamespacesPerDevice, 0, maxCount)
	requireRange(v, "range_reads_per_s", g.RangeReadsPerSecond, 0, maxCount)
	requireRange(v, "namespace_count", g.NamespaceCount, 0, maxCount)
	requireRange(v, "writers_per_namespace", g.WritersPerNamespace, 0, maxCount)
	requireRange(v, "watchers_per_namespace", g.WatchersPerNamespace, 0, maxCount)
	requireRange(v, "initial_files_per_namespace", g.InitialFilesPerNamespace, 0, maxCount)
	requireRange(v, "saves_per_s", g.SavesPerSecond, 0, maxCount)
	v.require(g.CountNamespaceDevices() > 0, "writers_per_namespace and watchers_per_namespace are both 0")
	v.require(g.SavesPerSecond == 0 || g.WritersPerNamespace > 0,
		"writers_per_namespace is 0 but saves_per_s is %v", g.SavesPerSecond)
	for _, burst := range g.Bursts {
		requireRange(v, "bursts.at_s", burst.At, 0, maxSeconds)
		requireRange(v, "bursts.duration_s", burst.Duration, 0, maxSeconds)
		requireRange(v, "bursts.rate_multiplier", burst.RateMultiplier, 0, maxCount)
	}
	for _, reconnect := range g.Reconnects {
		requireRange(v, "reconnects.at_s", reconnect.At, 0, maxSeconds)
		requireRange(v, "reconnects.offline_s", reconnect.Offline, 0, maxSeconds)
		requireRange(v, "reconnects.device_fraction", reconnect.DeviceFraction, 0, 1)
	}
}

func (g *Group) validateDistributions(v *validator) {
	requireRange(v, "namespace_zipf", g.NamespaceZipf, 0, maxExponent)
	requireRange(v, "file_zipf", g.FileZipf, 0, maxExponent)
	requireRange(v, "download_fraction", g.DownloadFraction, 0, 1)
	requireRange(v, "abandon_fraction", g.AbandonFraction, 0, 1)
	requireRange(v, "edit_bytes.min", g.EditBytes.Min, 0, maxFileBytes)
	requireRange(v, "edit_bytes.max", g.EditBytes.Max, g.EditBytes.Min, maxFileBytes)
	if g.RangeReadsPerSecond > 0 {
		requireRange(v, "range_bytes.min", g.RangeBytes.Min, 1, maxRangeBytes)
		requireRange(v, "range_bytes.max", g.RangeBytes.Max, g.RangeBytes.Min, maxRangeBytes)
		v.require(g.InitialFilesPerNamespace > 0, "initial_files_per_namespace is 0 but range_reads_per_s is %v", g.RangeReadsPerSecond)
	}
	for _, weight := range g.Operations.listWeights() {
		requireRange(v, "operations weight", weight, 0, maxWeight)
	}
	for _, choice := range g.FilesPerSave {
		requireRange(v, "files_per_save.count", choice.Count, 1, maxCount)
		requireRange(v, "files_per_save.weight", choice.Weight, 0, maxWeight)
	}
	sizeWeight := 0.0
	for _, bucket := range g.FileSizes {
		requireRange(v, "file_sizes.min_bytes", bucket.MinBytes, 0, maxFileBytes)
		requireRange(v, "file_sizes.max_bytes", bucket.MaxBytes, bucket.MinBytes, maxFileBytes)
		requireRange(v, "file_sizes.weight", bucket.Weight, 0, maxWeight)
		sizeWeight += bucket.Weight
	}
	v.require(sizeWeight > 0 || (g.SavesPerSecond == 0 && g.InitialFilesPerNamespace == 0),
		"file_sizes has no bucket with a positive weight")
}
