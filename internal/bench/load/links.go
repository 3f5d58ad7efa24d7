package load

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// openLink returns the link of the workload with that name, creating it if necessary. It returns nil for an empty name.
func (g *Generator) openLink(name string) *link.Link {
	if name != "" && g.links[name] == nil {
		specs := g.options.Workload.Links
		spec := specs[slices.IndexFunc(specs, func(candidate workload.Link) bool { return candidate.Name == name })]
		g.links[name] = link.New(spec.RoundTrip.Duration(), spec.BytesPerSecond)
	}
	return g.links[name]
}

func (g *Generator) findLongestRoundTrip(linkNames []string) (longest time.Duration) {
	for _, spec := range g.options.Workload.Links {
		if slices.Contains(linkNames, spec.Name) {
			longest = max(longest, spec.RoundTrip.Duration())
		}
	}
	return longest
}

// countLinkTraffic returns what each link has carried since it had carried earlier.
func (g *Generator) countLinkTraffic(earlier map[string]report.LinkTraffic) map[string]report.LinkTraffic {
	traffic := map[string]report.LinkTraffic{}
	for name, shared := range g.links {
		uplinkBytes, downlinkBytes := shared.CountBytes()
		traffic[name] = report.LinkTraffic{UplinkBytes: uplinkBytes - earlier[name].UplinkBytes, DownlinkBytes: downlinkBytes - earlier[name].DownlinkBytes}
	}
	return traffic
}

// sumInjectedRoundTrips returns the time that the SLO allows a save of d in addition. Each round
// trip counts once, as it must be crossed once, so that a protocol that needs more is not excused.
func (d *device) sumInjectedRoundTrips() time.Duration {
	sum := d.generator.options.Workload.SiteRoundTrip.Duration()
	if d.link != nil {
		sum += d.link.GetRoundTrip()
	}
	return sum
}
