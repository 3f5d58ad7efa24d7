// Package drive tests "tessera mount" as a process, with real programs and a real cluster.
package drive
