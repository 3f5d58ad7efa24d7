// Package mountsim runs mounts without a kernel, and a sync client, against the real journal state machine, with seeded operations and faults.
// Goroutines are scheduled by the runtime, so a seed fixes the operations but not every interleaving.
package mountsim
