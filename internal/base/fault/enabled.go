//go:build faults

package fault

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// IsAvailable reports whether this binary can inject faults.
const IsAvailable = true

const pollInterval = 20 * time.Millisecond

var (
	enabledDefects sync.Map // Defect to bool.
	conditions     atomic.Pointer[Conditions]
)

func init() {
	conditions.Store(&Conditions{})
	loadConditions(os.Getenv(FileVariable)) // A node may open its disk before the first poll.
	for name := range strings.SplitSeq(os.Getenv(DefectsVariable), ",") {
		SetDefect(Defect(name), true)
	}
}

// SetDefect enables or disables defect in this process.
func SetDefect(defect Defect, isEnabled bool) { enabledDefects.Store(defect, isEnabled) }

// IsDefectEnabled reports whether the code guarded by defect must misbehave.
func IsDefectEnabled(defect Defect) bool {
	isEnabled, _ := enabledDefects.Load(defect)
	return isEnabled == true
}

// IsReachable reports whether frames may be sent to peerAddress.
func IsReachable(peerAddress string) bool {
	return !slices.Contains(conditions.Load().BlockedAddresses, peerAddress)
}

// IsMethodBlocked reports whether Conditions.BlockedMethods has method.
func IsMethodBlocked(method uint32) bool {
	return slices.Contains(conditions.Load().BlockedMethods, method)
}

// IsSplitStepBlocked reports whether Conditions.BlockedSplitSteps has step.
func IsSplitStepBlocked(step string) bool {
	return slices.Contains(conditions.Load().BlockedSplitSteps, step)
}

// WaitUntilReachable blocks while peerAddress is blocked, as TCP does during a partition.
func WaitUntilReachable(ctx context.Context, peerAddress string) error {
	for ctx.Err() == nil && !IsReachable(peerAddress) {
		time.Sleep(pollInterval)
	}
	return context.Cause(ctx)
}

// PollConditions applies the file named by FileVariable until ctx ends. A missing file means no faults.
func PollConditions(ctx context.Context) {
	for path := os.Getenv(FileVariable); path != "" && ctx.Err() == nil; time.Sleep(pollInterval) {
		loadConditions(path)
	}
}

func loadConditions(path string) {
	var current Conditions
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &current) == nil {
		conditions.Store(&current)
	}
}
