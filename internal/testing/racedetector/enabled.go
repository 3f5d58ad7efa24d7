//go:build race

package racedetector

const threadCount = 1
