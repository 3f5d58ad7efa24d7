package runner

import (
	"math"

	"github.com/tessera-drive/tessera/internal/bench/report"
)

const (
	searchGrowthFactor = 1.5
	maxSearchTrials    = 16
)

// SearchRate finds the highest rate scale at which runTrial meets the SLO, to
// a relative precision. It starts at 1, moves geometrically until the outcome
// changes, and then bisects. It stops at a safety violation. best is nil if no
// trial met the SLO.
func SearchRate(precision float64, runTrial func(rateScale float64) (*report.Report, error)) (best *report.Report, trials []*report.Report, err error) {
	highestPass, lowestFailure := 0.0, math.Inf(1)
	for scale := 1.0; lowestFailure > highestPass*(1+precision) && len(trials) < maxSearchTrials; {
		trial, err := runTrial(scale)
		if err != nil {
			return nil, nil, err
		}
		if trials = append(trials, trial); trial.HasSafetyViolation() {
			break
		}
		if len(trial.SLOFailures) == 0 {
			best, highestPass = trial, scale
		} else {
			lowestFailure = scale
		}
		switch {
		case best == nil:
			scale /= searchGrowthFactor
		case math.IsInf(lowestFailure, 1):
			scale *= searchGrowthFactor
		default:
			scale = math.Sqrt(highestPass * lowestFailure)
		}
	}
	return best, trials, nil
}
