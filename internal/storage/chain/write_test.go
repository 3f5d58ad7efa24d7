package chain

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// latencyLimit applies to the simulated clock.
const latencyLimit = 250 * time.Millisecond

var nodeFaults = map[string]func(cluster *testCluster, id string){
	"killed":       func(c *testCluster, id string) { c.nodes[id].kill() },
	"paused":       func(c *testCluster, id string) { c.setPaused(id, true) },
	"slow disk":    func(c *testCluster, id string) { c.nodes[id].disk.SyncDelay.Store(int64(2 * time.Second)) },
	"failed fsync": func(c *testCluster, id string) { c.nodes[id].disk.IsSyncFailing.Store(true) },
	"full disk":    func(c *testCluster, id string) { c.nodes[id].disk.CapacityBytes.Store(1) },
	"one-way partition from peers": func(c *testCluster, id string) {
		for _, peer := range testNodeIDs {
			c.network.SetBlocked(id, peer, true)
		}
	},
	"isolated from control": func(c *testCluster, id string) {
		c.nodes[id].clusterMap.isIsolated.Store(true)
		c.assignPartition(*c.clusterMap.Load().Table[0])
		c.refreshClient()
	},
}

func TestWriteStoresThreeDurableCopiesOnMembers(t *testing.T) {
	for _, topology := range []Topology{TopologyAutomatic, TopologyChain, TopologyParallel} {
		runWithTopology(t, topology, func(t *testing.T, cluster *testCluster) {
			for _, size := range []int{1, 64 << 10, workclass.MaxInteractiveBytes + 1} {
				blocks := cluster.writeBlocks(2, size)
				cluster.requireDurable(blocks)
				cluster.requireReadable(blocks)
			}
			cluster.requireDurable(cluster.writeBlocks(maxGroupBlocks+1, 16))
			require.Zero(t, cluster.nodes["d"].store.Count(0))
		})
	}
}

func TestOneFaultyNodeNeitherFailsNorDelaysRequests(t *testing.T) {
	for name, injectFault := range nodeFaults {
		for _, id := range testNodeIDs[:4] {
			t.Run(name+"/"+id, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testCluster) {
					blocks := cluster.writeBlocks(20, 100)
					injectFault(cluster, id)
					for index := range 20 {
						operations := []func(){
							func() { cluster.requireDurable(cluster.writeBlocks(2, 100)) },
							func() { cluster.requireReadable(blocks[index : index+1]) },
							func() { require.Empty(t, cluster.pinBlocks(blocks[index:index+1], PinFromMemory).Missing) },
						}
						startTime := time.Now()
						operations[(index+int(id[0]))%len(operations)]()
						require.Less(t, time.Since(startTime), latencyLimit, "request %d", index)
						time.Sleep(700 * time.Millisecond)
					}
				})
			})
		}
	}
}

func TestUniformlySlowDisksCauseNoExtraCopies(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, slow := range cluster.nodes {
			slow.disk.SyncDelay.Store(int64(100 * time.Millisecond))
		}
		for range 10 {
			cluster.writeBlocks(1, 100)
		}
		require.Zero(t, cluster.nodes["d"].store.Count(0))
		require.Zero(t, cluster.nodes["b"].store.Stats().DeadBytes)
	})
}

func TestTwoDomainsNeverAcknowledge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.writeBlocks(1, 100)
		cluster.changeMap(func(changed *clustermap.Map) { changed.Nodes["d"].Domain = "b" })
		cluster.refreshClient()
		cluster.nodes["a"].kill()
		_, err := cluster.client.Write(t.Context(), cluster.makeBlocks(1, 100))
		require.ErrorIs(t, err, ErrUnavailable)
		_, err = cluster.client.Pin(t.Context(), listRefs(blocks), PinFromMemory)
		require.ErrorIs(t, err, ErrUnavailable)

		cluster.restartAfterPowerLoss("a")
		cluster.nodes["b"].kill()
		cluster.requireDurable(cluster.writeBlocks(1, 100))
	})
}

func TestWriteInProgressIsNotConfirmedUnderSupersededVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.nodes["c"].disk.SyncDelay.Store(int64(10 * time.Millisecond))
		var writer sync.WaitGroup
		writer.Go(func() { cluster.writeBlocks(1, 100) })
		synctest.Wait()
		cluster.assignPartition(placement.Partition{Members: []string{"c", "d", "e"}, FormerMembers: []string{"a", "b"}})
		require.NoError(t, cluster.nodes["c"].service.guard.WaitForVersion(t.Context(), 0, 2))
		require.Zero(t, cluster.nodes["c"].store.Count(0), "reconciliation would find nothing to copy")
		writer.Wait()
		require.Equal(t, 1, cluster.nodes["e"].store.Count(0))
		require.Error(t, cluster.nodes["c"].service.guard.WaitForVersion(t.Context(), 0, 3))
	})
}

func TestEpochIsTheLowestStamp(t *testing.T) {
	for _, staleID := range testNodeIDs[:3] {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			cluster.changeMap(func(changed *clustermap.Map) { changed.GCEpoch = 2 })
			for id, refreshed := range cluster.nodes {
				if id != staleID {
					refreshed.clusterMap.cached.Store(cluster.clusterMap.Load())
				}
			}
			blocks := cluster.makeBlocks(1, 100)
			epoch, err := cluster.client.Write(t.Context(), blocks)
			require.NoError(t, err)
			require.EqualValues(t, 1, epoch)
			require.EqualValues(t, 1, cluster.pinBlocks(blocks, PinFromMemory).Epoch)

			cluster.refreshClient()
			require.EqualValues(t, 2, cluster.pinBlocks(blocks, PinFromMemory).Epoch)
			staleStore := cluster.nodes[staleID].store
			require.Equal(t, 1, staleStore.Count(0))
			require.NoError(t, staleStore.Scan(staleStore.GetRange(0), func(stored segment.Info) bool {
				require.EqualValues(t, 2, stored.Stamp)
				return true
			}))
		})
	}
}

func TestUploadReplacesCorruptCopies(t *testing.T) {
	for _, corruptCount := range []int{1, 3} {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			blocks := cluster.writeBlocks(1, 100)
			for _, id := range testNodeIDs[:corruptCount] {
				cluster.corruptLastByte(id)
			}
			_, err := cluster.client.Write(t.Context(), blocks)
			require.NoError(t, err)
			for _, id := range testNodeIDs[:3] {
				require.True(t, cluster.nodes[id].store.PinVerified(blocks[0].Ref(), 1))
			}
		})
	}
}

func TestNodesRefuseDataThatFailsItsChecksum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.makeBlocks(1, 100)
		blocks[0].Data[0] ^= 1
		_, err := cluster.client.Write(t.Context(), blocks)
		require.ErrorContains(t, err, "checksum")
		for _, refusing := range cluster.nodes {
			require.Zero(t, refusing.store.Count(0))
		}
	})
}

func TestWriteToAFullPartitionIsRetriedWhileTheMapHasWritableDomains(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, id := range testNodeIDs {
			capacity := &cluster.nodes[id].disk.CapacityBytes
			capacity.Store(1)
			time.AfterFunc(2*time.Second, func() { capacity.Store(1 << 30) })
		}
		startTime := time.Now()
		_, err := cluster.client.Write(t.Context(), cluster.makeBlocks(1, 4000))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "simulated time")
	})
}

func TestFullClusterRefusesClearlyAndRecoversByCollecting(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for index, id := range testNodeIDs {
			cluster.nodes[id].disk.CapacityBytes.Store(int64(300+100*min(index, 1)) << 10)
		}
		var kept []Block
		var garbage []block.Hash
		for {
			pair := cluster.makeBlocks(2, 4000)
			if _, err := cluster.client.Write(t.Context(), pair); err != nil {
				require.ErrorIs(t, err, ErrFull)
				break
			}
			kept, garbage = append(kept, pair[0]), append(garbage, pair[1].Hash)
		}
		require.NotZero(t, cluster.nodes["d"].store.Count(0), "the standby replaces the first full node")
		for _, id := range testNodeIDs {
			cluster.restartAfterPowerLoss(id)
		}
		cluster.requireReadable(kept)
		require.Empty(t, cluster.pinBlocks(kept, PinVerified).Missing)
		for _, collected := range cluster.nodes {
			collected.store.Trash(garbage, 2, time.Now())
			collected.store.EmptyTrash(time.Now())
			_, err := collected.store.Compact(t.Context(), 0, nil)
			require.NoError(t, err)
		}
		cluster.requireDurable(append(kept, cluster.writeBlocks(10, 4000)...))
	})
}

func TestOverloadedNodesRefuseAndRecover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, overloaded := range cluster.nodes {
			overloaded.service.writeBudgets[workclass.Interactive].used.Add(maxPendingWriteBytes)
		}
		_, err := cluster.client.Write(t.Context(), cluster.makeBlocks(1, 100))
		require.ErrorIs(t, err, ErrOverloaded)
		for _, overloaded := range cluster.nodes {
			overloaded.service.writeBudgets[workclass.Interactive].used.Add(-maxPendingWriteBytes)
		}
		cluster.requireDurable(cluster.writeBlocks(1, 100))
	})
}

func TestAcknowledgedBlocksAreDurableUnderRandomFaults(t *testing.T) {
	const seedCount, unfinalizedSeedCount = 30, 10
	for runIndex := range uint64(seedCount + unfinalizedSeedCount) {
		seed, clusterVersion := runIndex%seedCount, 4-uint32(runIndex/seedCount)
		t.Run(fmt.Sprint("seed ", seed, " version ", clusterVersion), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.selectClusterVersion(clusterVersion)
				random, results := rand.New(rand.NewPCG(seed, 0)), make(chan []Block, 60)
				for range cap(results) {
					blocks := cluster.makeBlocks(1+random.IntN(3), 600)
					go func() {
						if _, err := cluster.client.Write(t.Context(), blocks); err != nil {
							blocks = nil
						} else if result, err := cluster.client.Pin(t.Context(), listRefs(blocks), PinVerified); err == nil {
							assert.Empty(t, result.Missing)
						}
						results <- blocks
					}()
					injectRandomFault(cluster, random)
					time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
				}
				for id, healed := range cluster.nodes {
					cluster.setPaused(id, false)
					healed.disk.IsSyncFailing.Store(false)
				}
				var acknowledged []Block
				for range cap(results) {
					blocks := <-results
					require.NotEmpty(t, blocks, "the faults end before the request timeout")
					acknowledged = append(acknowledged, blocks...)
				}
				cluster.requireDurable(acknowledged)
				time.Sleep(time.Minute)
				for id, idle := range cluster.nodes {
					require.Zero(t, idle.service.readBudget.used.Load())
					for class := range cluster.client.writes {
						require.Zero(t, idle.service.writeBudgets[class].used.Load())
						require.Zero(t, cluster.client.getHealth(id).credits[class].usedBytes+cluster.client.writes[class].credit.usedWindow)
					}
					require.False(t, cluster.client.getHealth(id).isSuspect())
				}
			})
		})
	}
}

func injectRandomFault(cluster *testCluster, random *rand.Rand) {
	switch id := testNodeIDs[random.IntN(len(testNodeIDs))]; random.IntN(5) {
	case 0:
		cluster.restartAfterPowerLoss(id)
	case 1:
		cluster.setPaused(id, random.IntN(3) == 0)
	case 2:
		cluster.nodes[id].disk.IsSyncFailing.Store(random.IntN(3) == 0)
	case 3:
		cluster.nodes[id].disk.SyncDelay.Store(random.Int64N(int64(100 * time.Millisecond)))
	case 4:
		var ids []string
		for _, index := range random.Perm(len(testNodeIDs)) {
			ids = append(ids, testNodeIDs[index])
		}
		cluster.assignPartition(placement.Partition{Members: ids[:3], Standbys: ids[3:4], FormerMembers: ids[4:]})
	}
}

func FuzzDecodeRequests(f *testing.F) {
	sample := NewBlock([]byte("abc"))
	encodedWrite, _ := (&chainpb.WriteRequest{Hash: sample.Hash[:], Size: 3, Data: sample.Data, Checksum: sample.Checksum, Chain: testNodeIDs}).MarshalVT()
	encodedPin, _ := (&chainpb.PinRequest{Refs: sample.Ref().AppendPacked(nil), PartitionVersions: []uint64{1}}).MarshalVT()
	f.Add(encodedWrite)
	f.Add(encodedPin)
	f.Fuzz(func(t *testing.T, body []byte) {
		if write := new(chainpb.WriteRequest); decodeWriteRequest(body, write) == nil {
			require.Len(t, write.Hash, block.HashSize)
			require.True(t, len(write.Data) == 0 || segment.ComputeChecksum(write.Data) == write.Checksum)
		}
		if pin, refs, err := decodePinRequest(body); err == nil {
			require.Len(t, pin.PartitionVersions, len(refs))
		}
	})
}
