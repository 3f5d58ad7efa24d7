// Command etcdload gives etcd the work of the rename and hot-folder workloads:
// compare-and-swap transactions on one key per writer, with optional watchers.
// It is a separate module, so that the product does not depend on the etcd client.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	keyPrefix           = "/namespace/"
	valueSize           = 200
	warmup              = 2 * time.Second
	startTimeout        = 30 * time.Second
	millisecondsPerTick = 10
)

var (
	endpoints    = flag.String("endpoints", "", "comma-separated member addresses (required)")
	serverPIDs   = flag.String("server-pids", "", "comma-separated process IDs of the members (required)")
	writerCount  = flag.Int("writers", 500, "writers, each with its own connection and key")
	watcherCount = flag.Int("watchers", 0, "watchers of all keys, each with its own connection")
	rate         = flag.Float64("rate", 0, "Poisson arrivals per second over all writers; 0 is a closed loop")
	duration     = flag.Duration("duration", 10*time.Second, "measured interval")
	isWatcher    = flag.Bool("watcher-process", false, "run as a child process that only watches")
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type latencies struct {
	mutex        sync.Mutex
	microseconds *hdrhistogram.Histogram
}

func newLatencies() *latencies {
	return &latencies{microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func (l *latencies) addHistogram(other *hdrhistogram.Histogram) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.microseconds.Merge(other)
}

func (l *latencies) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)", float64(l.microseconds.ValueAtQuantile(50))/1000,
		float64(l.microseconds.ValueAtQuantile(99))/1000, float64(l.microseconds.Max())/1000, l.microseconds.TotalCount())
}

func connectClient(index int) *etcd.Client {
	addresses := strings.Split(*endpoints, ",")
	return requireValue(etcd.New(etcd.Config{Endpoints: []string{addresses[index%len(addresses)]}, Logger: zap.NewNop()}))
}

func main() {
	if flag.Parse(); *endpoints == "" || *serverPIDs == "" && !*isWatcher {
		log.Fatal("-endpoints and -server-pids are required")
	}
	if *isWatcher {
		runWatchers()
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	control := connectClient(0)
	requireValue(control.Put(ctx, "/ready", ""))
	collectVisibility := startWatcherProcesses()

	start, commits := time.Now().Add(warmup), newLatencies()
	var commitCount atomic.Int64
	var writers sync.WaitGroup
	for index := range *writerCount {
		writers.Go(func() { commits.addHistogram(runWriter(index, start, &commitCount)) })
	}
	time.Sleep(time.Until(start))
	initialCount, initialCPU := commitCount.Load(), sumCPUMilliseconds()
	time.Sleep(*duration)
	count, cpu := float64(commitCount.Load()-initialCount), sumCPUMilliseconds()-initialCPU
	writers.Wait()
	fmt.Printf("%.0f commits/s, %.3f ms of server CPU per commit\ncommit: %v\n", count/duration.Seconds(), cpu/count, commits)
	requireValue(control.Put(context.Background(), keyPrefix+"end", ""))
	fmt.Printf("write to watch: %v\n", collectVisibility())
}

// runWriter returns the latencies from each intended start. A value begins with its send time, or 0 during warm-up.
func runWriter(index int, start time.Time, commitCount *atomic.Int64) *hdrhistogram.Histogram {
	client, key, samples := connectClient(index), keyPrefix+strconv.Itoa(index), newLatencies().microseconds
	value, revision, end := make([]byte, valueSize), int64(0), start.Add(*duration)
	for intendedStart := time.Now(); time.Now().Before(end); {
		if *rate == 0 {
			intendedStart = time.Now()
		} else {
			intendedStart = intendedStart.Add(time.Duration(rand.ExpFloat64() * float64(*writerCount) / *rate * float64(time.Second)))
			time.Sleep(time.Until(intendedStart))
		}
		if time.Now().After(start) {
			binary.BigEndian.PutUint64(value, uint64(time.Now().UnixNano()))
		}
		response := requireValue(client.Txn(context.Background()).
			If(etcd.Compare(etcd.ModRevision(key), "=", revision)).Then(etcd.OpPut(key, string(value))).Commit())
		if !response.Succeeded {
			log.Fatalf("compare-and-swap of %s at revision %d failed", key, revision)
		}
		revision = response.Header.Revision
		if commitCount.Add(1); time.Now().After(start) {
			_ = samples.RecordValue(time.Since(intendedStart).Microseconds()) // The value is below one hour.
		}
	}
	return samples
}

func sumCPUMilliseconds() float64 {
	ticks := 0
	for pid := range strings.SplitSeq(*serverPIDs, ",") {
		fields := strings.Fields(string(requireValue(os.ReadFile("/proc/" + pid + "/stat"))))
		ticks += requireValue(strconv.Atoi(fields[13])) + requireValue(strconv.Atoi(fields[14]))
	}
	return float64(ticks * millisecondsPerTick)
}
