package gateway

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const modelGatewayCount, modelChannelCount = 16, 3750

// modelGateway has a delay that grows with the square of its channel count, and a delay spike about every 30 s.
type modelGateway struct {
	channelCount int
	health       gatewayHealth
	faults       faultDetector
	spike        time.Duration
	spikeEndTime time.Time
}

func (g *modelGateway) updateDelay(random *rand.Rand, now time.Time, meanSpike time.Duration) {
	if random.Int64N(int64(30*time.Second/httpapi.WatchdogInterval)) == 0 {
		g.spike, g.spikeEndTime = time.Duration(random.ExpFloat64()*float64(meanSpike)), now.Add(time.Second)
	} else if now.After(g.spikeEndTime) {
		g.spike = 0
	}
	relativeLoad := float64(g.channelCount) / modelChannelCount
	g.health.stallDelay = time.Duration(float64(8*time.Millisecond+g.spike) * relativeLoad * relativeLoad)
}

// simulateShedding runs equal gateways for 10 minutes. Each sees the states that its peers had at the start of the interval.
func simulateShedding(seed uint64, meanSpike time.Duration) (maxBackoffCount, moveCount int) {
	random, gateways, startTime := rand.New(rand.NewPCG(seed, 1)), make([]modelGateway, modelGatewayCount), time.Unix(1e9, 0)
	for index := range gateways {
		gateways[index].channelCount = modelChannelCount
	}
	for now := startTime; now.Sub(startTime) < 10*time.Minute; now = now.Add(httpapi.WatchdogInterval) {
		reported, backoffCount := make(latency.Table, len(gateways)), 0
		for index := range gateways {
			current := &gateways[index]
			current.updateDelay(random, now, meanSpike)
			reported[index] = newPeer(current.health.stallDelay, 0, current.channelCount)
			reported[index].Gateway.Url = strconv.Itoa(index)
			if current.faults.isInBackoff(now) {
				reported[index].Gateway.HasFailedRecently = true
				backoffCount++
			}
		}
		maxBackoffCount = max(maxBackoffCount, backoffCount)
		for index := range gateways {
			current := &gateways[index]
			peers := slices.Concat(reported[:index], reported[index+1:])
			moves := planRebalancing(current.channelCount, 0, peers)
			if current.faults.updateCondition(now, current.health, peers) != conditionHealthy {
				moves = []channelMove{{count: current.channelCount}}
			}
			for _, move := range moves {
				targetIndex, err := strconv.Atoi(move.url)
				for range min(move.count, current.channelCount) {
					if err != nil { // The request names no gateway.
						targetIndex = (index + 1 + random.IntN(len(gateways)-1)) % len(gateways)
					}
					current.channelCount--
					gateways[targetIndex].channelCount++
					moveCount++
				}
			}
		}
	}
	return maxBackoffCount, moveCount
}

func TestSheddingDoesNotCascadeAmongNoisyGateways(t *testing.T) {
	// Gateways that decide within one interval can exceed the limit together.
	const backoffLimit = modelGatewayCount/4 + 2
	for _, meanSpike := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(3) {
			maxBackoffCount, moveCount := simulateShedding(seed, meanSpike)
			t.Logf("meanSpike %s, seed %d: %d in backoff, %.1f moves per device", meanSpike, seed, maxBackoffCount, float64(moveCount)/(modelGatewayCount*modelChannelCount))
			assert.LessOrEqual(t, maxBackoffCount, backoffLimit, "meanSpike %s, seed %d", meanSpike, seed)
		}
	}
}
