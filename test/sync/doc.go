// Package sync tests "tessera sync" as a process, on the real filesystem and a real cluster.
package sync
