// Package workclass names the three classes of work that every queue of the save path
// distinguishes, and carries a request's class in its context. See docs/contributors/scheduler.md.
package workclass

import "context"

// Class is a scheduling priority. A lower value is served first, and every class has a guaranteed share.
type Class uint8

// The values are sent between nodes.
const (
	// Interactive is work for which a person waits: saves of up to MaxInteractiveBytes, entries, pins and small reads.
	Interactive Class = iota
	// Bulk is the transfer of large files.
	Bulk
	// Background is repair, compaction, scrubbing and backup.
	Background
	// Count is the number of classes.
	Count = int(Background) + 1
)

// MaxInteractiveBytes is the size of the largest interactive save or read.
const MaxInteractiveBytes = 1 << 20

// ClassifySize returns the class of a foreground request that moves byteCount bytes.
func ClassifySize(byteCount int64) Class {
	if byteCount > MaxInteractiveBytes {
		return Bulk
	}
	return Interactive
}

// String returns the metric label of c.
func (c Class) String() string { return [Count]string{"interactive", "bulk", "background"}[c] }

type contextKey struct{}

// NewContext returns a context whose work has class.
func NewContext(ctx context.Context, class Class) context.Context {
	if FromContext(ctx) == class {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, class)
}

// FromContext returns the class of ctx, which is Interactive by default.
func FromContext(ctx context.Context) Class {
	class, _ := ctx.Value(contextKey{}).(Class)
	return class
}
