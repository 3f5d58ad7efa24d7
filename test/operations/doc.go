// Package operations tests administrative commands against multi-process clusters: accounts,
// settings, membership changes of every role, and forced recovery.
package operations
