//go:build !race

package racedetector

// threadCount is 0, which leaves GOMAXPROCS unchanged.
const threadCount = 0
