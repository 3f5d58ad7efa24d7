// Package halffailed tests real processes that are slow, unstable or partly unreachable. It has only tests.
package halffailed
