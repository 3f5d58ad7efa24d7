package gc

import (
	"maps"
	"sync"
)

// cycleCounter attributes reclaimed bytes to the cycles that are in progress. Its zero value is ready for use.
type cycleCounter struct {
	mutex sync.Mutex
	// bytesByEpoch holds the bytes that were reclaimed since the first mark of each unreported epoch.
	bytesByEpoch map[uint64]uint64
}

func (c *cycleCounter) beginEpoch(epoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bytesByEpoch == nil {
		c.bytesByEpoch = map[uint64]uint64{}
	}
	c.bytesByEpoch[epoch] += 0
}

func (c *cycleCounter) addBytes(byteCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for epoch := range c.bytesByEpoch {
		c.bytesByEpoch[epoch] += byteCount
	}
}

// takeBytes returns the bytes since the first mark of firstEpoch, and forgets that epoch and the earlier ones.
func (c *cycleCounter) takeBytes(firstEpoch uint64) (byteCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount = c.bytesByEpoch[firstEpoch]
	maps.DeleteFunc(c.bytesByEpoch, func(epoch, _ uint64) bool { return epoch <= firstEpoch })
	return byteCount
}
