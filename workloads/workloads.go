// Package workloads holds the benchmark workload files.
package workloads

import _ "embed"

// Peak is peak.json, whose mix of operations the chaos test uses by default.
//
//go:embed peak.json
var Peak []byte
