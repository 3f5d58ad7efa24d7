// Package heaptuning holds the policy of each server role for the Go garbage collector:
// a ballast for every role, and an adaptive GOGC for gateways and storage nodes.
package heaptuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

var ballastSizesByRole = map[string]int{"storage": 8 << 20, "metadata": 256 << 20, "gateway": 64 << 20}

// AllocateBallast returns an allocation that sets a minimum distance between garbage collections
// while the caller keeps it reachable. It is never written, so it occupies no physical memory.
func AllocateBallast(role string) []byte { return make([]byte, ballastSizesByRole[role]) }

func hasExplicitGOGC() bool { return os.Getenv("GOGC") != "" }

// gcPercentSetter omits redundant calls of debug.SetGCPercent, which stops the world.
type gcPercentSetter struct{ appliedPercent int }

// setPercent does not override the GOGC environment variable.
func (s *gcPercentSetter) setPercent(percent int) {
	if percent != s.appliedPercent && !hasExplicitGOGC() {
		s.appliedPercent = percent
		debug.SetGCPercent(percent)
	}
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
