package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	etcd "go.etcd.io/etcd/client/v3"
)

// Watchers run in their own processes, because in the writers' process they starve the writers.
const watchersPerProcess = 500

// startWatcherProcesses returns once all watches exist. The result waits for the "end" key to reach every watcher.
func startWatcherProcesses() (collectVisibility func() *latencies) {
	outputs := map[*exec.Cmd]*bufio.Reader{}
	for remaining := *watcherCount; remaining > 0; remaining -= watchersPerProcess {
		command := exec.Command(requireValue(os.Executable()),
			"-watcher-process", "-endpoints="+*endpoints, fmt.Sprint("-watchers=", min(remaining, watchersPerProcess)))
		command.Stderr, command.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=4")
		outputs[command] = bufio.NewReader(requireValue(command.StdoutPipe()))
		requireValue(command, command.Start())
		requireValue(outputs[command].ReadString('\n'))
	}
	return func() *latencies {
		visibility := newLatencies()
		for command, output := range outputs {
			visibility.addHistogram(requireValue(hdrhistogram.Decode(requireValue(io.ReadAll(output)))))
			requireValue(command, command.Wait())
		}
		return visibility
	}
}

func runWatchers() {
	visibility := newLatencies()
	var watchers sync.WaitGroup
	for index := range *watcherCount {
		responses := connectClient(index).Watch(context.Background(), keyPrefix, etcd.WithPrefix(), etcd.WithCreatedNotify())
		<-responses
		watchers.Go(func() { visibility.addHistogram(receiveEvents(responses)) })
	}
	fmt.Println("ready")
	watchers.Wait()
	requireValue(os.Stdout.Write(requireValue(visibility.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase))))
}

func receiveEvents(responses etcd.WatchChan) *hdrhistogram.Histogram {
	samples := newLatencies().microseconds
	for response := range responses {
		now := time.Now()
		for _, event := range response.Events {
			if len(event.Kv.Value) == 0 {
				return samples
			}
			if sendTime := int64(binary.BigEndian.Uint64(event.Kv.Value)); sendTime != 0 {
				_ = samples.RecordValue(now.Sub(time.Unix(0, sendTime)).Microseconds()) // The value is below one hour.
			}
		}
	}
	log.Fatal("a watch ended before the last event")
	return nil
}
