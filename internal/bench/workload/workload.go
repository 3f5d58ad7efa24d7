// Package workload parses, validates, scales and partitions benchmark workload
// files. docs/contributors/benchmarking.md describes the format.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"
)

// Seconds is a duration, or an offset from the end of warm-up, in seconds.
type Seconds float64

// Duration converts s to a time.Duration.
func (s Seconds) Duration() time.Duration {
	return time.Duration(float64(s) * float64(time.Second))
}

// Workload is the content of a workload file.
type Workload struct {
	Name     string  `json:"name"`
	Seed     uint64  `json:"seed"`
	Warmup   Seconds `json:"warmup_s"`
	Duration Seconds `json:"duration_s"`
	Groups   []Group `json:"groups"`
	Faults   []Fault `json:"faults"`
	Links    []Link  `json:"links,omitempty"`
	// SiteCount is 0 for a cluster without sites.
	SiteCount int `json:"site_count,omitempty"`
	// SiteRoundTrip is added between the nodes of different sites.
	SiteRoundTrip Seconds `json:"site_round_trip_s,omitempty"`
}

// Link is the connection of an office to the gateways, which all its devices share.
type Link struct {
	Name      string  `json:"name"`
	RoundTrip Seconds `json:"round_trip_s"`
	// BytesPerSecond applies to each direction. 0 is unlimited.
	BytesPerSecond int64 `json:"bytes_per_s"`
}

// Group is a set of namespaces with the same shape and one arrival process.
type Group struct {
	Name                     string       `json:"name"`
	NamespaceCount           int          `json:"namespace_count"`
	NamespaceZipf            float64      `json:"namespace_zipf"`
	WritersPerNamespace      int          `json:"writers_per_namespace"`
	WatchersPerNamespace     int          `json:"watchers_per_namespace"`
	InitialFilesPerNamespace int          `json:"initial_files_per_namespace"`
	SavesPerSecond           float64      `json:"saves_per_s"`
	Bursts                   []Burst      `json:"bursts"`
	FilesPerSave             []FileCount  `json:"files_per_save"`
	FileZipf                 float64      `json:"file_zipf"`
	FileSizes                []SizeBucket `json:"file_sizes"`
	Operations               Operations   `json:"operations"`
	EditBytes                ByteRange    `json:"edit_bytes"`
	DownloadFraction         float64      `json:"download_fraction"`
	AbandonFraction          float64      `json:"abandon_fraction"`
	Reconnects               []Reconnect  `json:"reconnects"`

	// NamespacesPerDevice namespaces share one set of devices. 0 means 1.
	NamespacesPerDevice int `json:"namespaces_per_device,omitempty"`
	// WriterLinks and WatcherLinks name the links among which the devices are divided. Without any, they connect directly.
	WriterLinks         []string  `json:"writer_links,omitempty"`
	WatcherLinks        []string  `json:"watcher_links,omitempty"`
	RangeReadsPerSecond float64   `json:"range_reads_per_s,omitempty"`
	RangeBytes          ByteRange `json:"range_bytes,omitzero"`
}

// Burst multiplies a group's arrival rate during an interval.
type Burst struct {
	At             Seconds `json:"at_s"`
	Duration       Seconds `json:"duration_s"`
	RateMultiplier float64 `json:"rate_multiplier"`
}

// FileCount is a weighted number of distinct files per commit.
type FileCount struct {
	Count  int     `json:"count"`
	Weight float64 `json:"weight"`
}

// SizeBucket is a weighted log-uniform range of file sizes.
type SizeBucket struct {
	MinBytes int64   `json:"min_bytes"`
	MaxBytes int64   `json:"max_bytes"`
	Weight   float64 `json:"weight"`
}

// Operations holds the relative weight of each Operation.
type Operations struct {
	Create      float64 `json:"create"`
	Overwrite   float64 `json:"overwrite"`
	EditInPlace float64 `json:"edit_in_place"`
	Insert      float64 `json:"insert"`
	Append      float64 `json:"append"`
	Copy        float64 `json:"copy"`
	Rename      float64 `json:"rename"`
	Delete      float64 `json:"delete"`
}

// ByteRange is an inclusive log-uniform range of byte counts.
type ByteRange struct {
	Min int64 `json:"min"`
	Max int64 `json:"max"`
}

// Reconnect takes a fraction of a group's devices offline for an interval.
type Reconnect struct {
	At             Seconds `json:"at_s"`
	DeviceFraction float64 `json:"device_fraction"`
	Offline        Seconds `json:"offline_s"`
}

// Fault applies an action to Count nodes of a role. A nil RecoverAfter never recovers.
type Fault struct {
	At           Seconds  `json:"at_s"`
	Action       Action   `json:"action"`
	Role         string   `json:"role"`
	Count        int      `json:"count"`
	RecoverAfter *Seconds `json:"recover_after_s"`
	// Site, if set, selects all nodes of the site with that index instead of Count nodes. Role may then be empty.
	Site *int `json:"site,omitempty"`
	// PeerRole, if set, restricts a partition or SlowLink to the traffic between the nodes and this role.
	PeerRole string `json:"peer_role,omitempty"`
	// Delay, LossFraction and BytesPerSecond are the parameters of SlowLink.
	Delay          Seconds `json:"delay_s,omitempty"`
	LossFraction   float64 `json:"loss_fraction,omitempty"`
	BytesPerSecond int64   `json:"bytes_per_s,omitempty"`
	// DutyCycle and CrashLoop stop a node for StopDuration at the start of each Period.
	Period       Seconds `json:"period_s,omitempty"`
	StopDuration Seconds `json:"stop_s,omitempty"`
	// DeviceCount devices list FileCount files during a Listing.
	DeviceCount int `json:"device_count,omitempty"`
	FileCount   int `json:"file_count,omitempty"`
	// ReadDelay, SyncDelay and WriteBytesPerSecond are the parameters of SlowDisk.
	ReadDelay           Seconds `json:"read_delay_s,omitempty"`
	SyncDelay           Seconds `json:"sync_delay_s"`
	WriteBytesPerSecond int64   `json:"write_bytes_per_s"`
}

// Action is a type of fault.
type Action string

// The fault actions.
const (
	Kill              Action = "kill"
	Pause             Action = "pause"
	Wipe              Action = "wipe"
	Corrupt           Action = "corrupt"
	Rollback          Action = "rollback"
	PowerLoss         Action = "power_loss"
	Partition         Action = "partition"
	PartitionInbound  Action = "partition_inbound"
	PartitionOutbound Action = "partition_outbound"
	SlowDisk          Action = "slow_disk"
	FullDisk          Action = "full_disk"
	FailFsync         Action = "fail_fsync"
	SlowLink          Action = "slow_link"
	DutyCycle         Action = "duty_cycle"
	CrashLoop         Action = "crash_loop"
	RollingRestart    Action = "rolling_restart"
	Listing           Action = "listing"
)

// Actions lists every Action.
var Actions = []Action{
	Kill, Pause, Wipe, Corrupt, Rollback, PowerLoss,
	Partition, PartitionInbound, PartitionOutbound, SlowDisk, FullDisk, FailFsync,
	SlowLink, DutyCycle, CrashLoop, RollingRestart, Listing,
}

// NeedsFaultBuild reports whether a works only on servers built with the faults tag.
func (a Action) NeedsFaultBuild() bool {
	return !slices.Contains([]Action{Kill, Pause, Wipe, Corrupt, Rollback, DutyCycle, CrashLoop, RollingRestart, Listing}, a)
}

// NeedsFaultBuild reports whether w works only on servers built with the faults tag.
func (w Workload) NeedsFaultBuild() bool {
	return w.SiteRoundTrip > 0 || slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Action.NeedsFaultBuild() })
}

// InjectsRoundTrips reports whether a link or the distance between sites delays some saves.
func (w Workload) InjectsRoundTrips() bool {
	return w.SiteRoundTrip > 0 || slices.ContainsFunc(w.Links, func(link Link) bool { return link.RoundTrip > 0 })
}

// Load reads and validates the workload file at path.
func Load(path string) (Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Workload{}, err
	}
	parsed, err := Parse(data)
	if err != nil {
		return Workload{}, fmt.Errorf("workload %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a workload. Unknown keys are errors.
func Parse(data []byte) (Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var parsed Workload
	if err := decoder.Decode(&parsed); err != nil {
		return Workload{}, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Workload{}, errors.New("unexpected data after the top-level object")
	}
	return parsed, parsed.Validate()
}

// Scale returns a copy of w in which scale multiplies the rates of saves and range
// reads and namespace_count (at least 1), and rateScale multiplies only the rates.
func (w Workload) Scale(scale, rateScale float64) Workload {
	w.Groups = slices.Clone(w.Groups)
	for index := range w.Groups {
		group := &w.Groups[index]
		group.SavesPerSecond *= scale * rateScale
		group.RangeReadsPerSecond *= scale * rateScale
		group.NamespaceCount = max(1, int(math.Round(float64(group.NamespaceCount)*scale)))
	}
	return w
}

// CountDevices returns the number of devices in all groups.
func (w Workload) CountDevices() int {
	deviceCount := 0
	for _, group := range w.Groups {
		deviceCount += group.countDeviceSets() * group.CountNamespaceDevices()
	}
	return deviceCount
}

// SumSaveRates returns the saves per second of all groups outside bursts.
func (w Workload) SumSaveRates() float64 {
	rate := 0.0
	for _, group := range w.Groups {
		rate += group.SavesPerSecond
	}
	return rate
}

// CountNamespaceDevices returns the number of devices in each namespace of g.
func (g *Group) CountNamespaceDevices() int {
	return g.WritersPerNamespace + g.WatchersPerNamespace
}

func (g *Group) countDeviceSets() int {
	namespacesPerSet := max(g.NamespacesPerDevice, 1)
	return (g.NamespaceCount + namespacesPerSet - 1) / namespacesPerSet
}

func (g *Group) listLinkNames() []string { return slices.Concat(g.WriterLinks, g.WatcherLinks) }

// GetLinkName returns the link of the device with deviceIndex in a device set, writers first, or "" if it connects directly.
func (g *Group) GetLinkName(deviceSet, deviceIndex int) string {
	names := g.WriterLinks
	if deviceIndex >= g.WritersPerNamespace {
		names = g.WatcherLinks
	}
	if len(names) == 0 {
		return ""
	}
	return names[(deviceSet+deviceIndex)%len(names)]
}
