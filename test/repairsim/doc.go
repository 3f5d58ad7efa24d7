// Package repairsim runs the real repair, GC, fsck, placement, segment and journal code as
// coroutines on a fake clock, a lossy network and a crashable filesystem. The gateway's write path
// and the control group are models. A seed determines the whole run.
package repairsim
