package workload

import (
	"math"
	"math/rand/v2"
)

// Operation is what a save does to one file.
type Operation uint8

// The operations, in the field order of Operations.
const (
	Create Operation = iota
	Overwrite
	EditInPlace
	Insert
	Append
	Copy
	Rename
	Delete
)

func (o Operations) listWeights() [8]float64 {
	return [...]float64{o.Create, o.Overwrite, o.EditInPlace, o.Insert, o.Append, o.Copy, o.Rename, o.Delete}
}

// SampleWeighted returns an index of choices with probability proportional to
// its weight, or 0 if no weight is positive.
func SampleWeighted[T any](random *rand.Rand, choices []T, getWeight func(T) float64) int {
	total := 0.0
	for _, choice := range choices {
		total += getWeight(choice)
	}
	remainder := random.Float64() * total
	for index, choice := range choices {
		if remainder -= getWeight(choice); remainder < 0 {
			return index
		}
	}
	return 0
}

func sampleLogUniform(random *rand.Rand, low, high int64) int64 {
	// The shift by one admits low == 0.
	logLow, logHigh := math.Log(float64(low+1)), math.Log(float64(high+2))
	value := int64(math.Exp(logLow+random.Float64()*(logHigh-logLow))) - 1
	return min(max(value, low), high)
}

// SampleZipf returns an index below count with probability proportional to
// (index+1)^-exponent. Unlike rand.Zipf it accepts every exponent from 0 and
// needs no table, so count may differ between calls.
//
// It uses rejection-inversion: the density x^-exponent is convex, so its
// integral over [rank-0.5, rank+0.5] is at least rank^-exponent.
func SampleZipf(random *rand.Rand, count int, exponent float64) int {
	if exponent == 0 || count == 1 {
		return random.IntN(count)
	}
	power := 1 - exponent
	integrate := func(x float64) float64 { return math.Expm1(power*math.Log(x)) / power }
	invert := func(area float64) float64 { return math.Exp(math.Log1p(power*area) / power) }
	if power == 0 {
		integrate, invert = math.Log, math.Exp
	}
	low, high := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := low + random.Float64()*(high-low)
		rank := min(max(math.Round(invert(area)), 1), float64(count))
		if area >= integrate(rank+0.5)-math.Pow(rank, -exponent) {
			return int(rank) - 1
		}
	}
}

// SampleOperation draws the operation for one file. It returns Create if all weights are 0.
func (g *Group) SampleOperation(random *rand.Rand) Operation {
	weights := g.Operations.listWeights()
	return Operation(SampleWeighted(random, weights[:], func(weight float64) float64 { return weight }))
}

// SampleFileCount draws the number of files in one save. It returns 1 if files_per_save is empty.
func (g *Group) SampleFileCount(random *rand.Rand) int {
	if len(g.FilesPerSave) == 0 {
		return 1
	}
	return g.FilesPerSave[SampleWeighted(random, g.FilesPerSave, func(c FileCount) float64 { return c.Weight })].Count
}

// SampleFileSize draws the size in bytes of a new file.
func (g *Group) SampleFileSize(random *rand.Rand) int64 {
	bucket := g.FileSizes[SampleWeighted(random, g.FileSizes, func(b SizeBucket) float64 { return b.Weight })]
	return sampleLogUniform(random, bucket.MinBytes, bucket.MaxBytes)
}

// SampleEditSize draws the size in bytes of an edit.
func (g *Group) SampleEditSize(random *rand.Rand) int64 {
	return sampleLogUniform(random, g.EditBytes.Min, g.EditBytes.Max)
}

// SampleArrival returns the first arrival after previous of a Poisson process
// that has share of the group's rate, bursts included. Times are offsets from
// the end of warm-up. The result is +Inf if there is no further arrival.
func (g *Group) SampleArrival(random *rand.Rand, share float64, previous Seconds) Seconds {
	for !math.IsInf(float64(previous), 1) {
		rate, rateChange := g.SavesPerSecond*share, Seconds(math.Inf(1))
		for _, burst := range g.Bursts {
			if end := burst.At + burst.Duration; previous < burst.At {
				rateChange = min(rateChange, burst.At)
			} else if previous < end {
				rate *= burst.RateMultiplier
				rateChange = min(rateChange, end)
			}
		}
		if arrival := previous + Seconds(random.ExpFloat64()/rate); arrival < rateChange {
			return arrival
		}
		previous = rateChange // The process is memoryless, so it restarts at the new rate.
	}
	return previous
}

// SampleRange draws the offset and length of a range read in a file of fileSize bytes.
func (g *Group) SampleRange(random *rand.Rand, fileSize int64) (offset, length int64) {
	length = min(sampleLogUniform(random, g.RangeBytes.Min, g.RangeBytes.Max), fileSize)
	return random.Int64N(fileSize - length + 1), length
}
