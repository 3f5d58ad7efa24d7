// Package racedetector adapts tests to the limits of Go's race detector.
package racedetector

import "runtime"

// LimitThreads sets GOMAXPROCS to 1 in a build with the race detector, and returns the function that restores it.
// In Go 1.26 all timers of a synctest bubble share one race detector context, and the detector aborts with
// "CHECK failed" when two threads run such timers at once. A package that calls it belongs in THREADED_PACKAGES
// of the Makefile, which runs its tests on several threads without the detector.
func LimitThreads() (restore func()) {
	previousCount := runtime.GOMAXPROCS(threadCount)
	return func() { runtime.GOMAXPROCS(previousCount) }
}
