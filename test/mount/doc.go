// Package mount tests "tessera mount" through the kernel against a real cluster.
package mount
