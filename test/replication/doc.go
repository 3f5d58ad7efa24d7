// Package replication tests metadata nodes that restart with empty, old, altered
// or failing disks, as real processes. It has only tests.
package replication
