package multiraft

import (
	"math"
	"time"
)

const (
	// utilizationWindow is the time constant of utilization's decay.
	utilizationWindow = time.Second
	// saturatedUtilization is also the least utilization to which a slow voter can hold its leader.
	saturatedUtilization = 0.5
)

// utilization is the recent mean number of running tasks.
type utilization struct {
	value      float64
	updateTime time.Time
}

func (u *utilization) getValue(now time.Time) float64 {
	return u.value * math.Exp(-float64(now.Sub(u.updateTime))/float64(utilizationWindow))
}

// addTask records a task that ran for duration until now.
func (u *utilization) addTask(duration time.Duration, now time.Time) {
	u.value, u.updateTime = u.getValue(now)+1-math.Exp(-float64(duration)/float64(utilizationWindow)), now
}
