package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	attemptTimeout = 4 * time.Second
	pathCount      = 200
)

// chooseSkewed returns an index below count, with low indexes far more likely.
func chooseSkewed(random *rand.Rand, count int) int {
	sample := random.Float64()
	return int(sample * sample * sample * float64(count))
}

func choosePath(random *rand.Rand) string {
	index := chooseSkewed(random, pathCount)
	return fmt.Sprintf("directory-%d/file-%d", index%7, index)
}

// runWriter reads a file and then writes on the revision that it read, until ctx ends.
func (w *workload) runWriter(ctx context.Context, author *device, random *rand.Rand) {
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(time.Duration(random.Int64N(int64(2**writeInterval) + 1)))
		namespace, path := w.namespaces[chooseSkewed(random, len(w.namespaces))], choosePath(random)
		author.gatewayIndex.Add(random.Int64N(2))
		current := w.readFile(author, namespace, path, 0, attemptTimeout)
		if isRetryable(current.Status) {
			continue
		}
		write := w.chooseWrite(random, current)
		write.Device, write.Key = author.id, fmt.Sprint("key-", index)
		w.updateRecord(func(r *record) { r.Writes = append(r.Writes, write) })
		if random.IntN(20) == 0 {
			// The connection drops in mid-request, and the retry comes only after the load.
			write.IsRetryDeferred = true
			w.attemptWrite(write, time.Duration(random.IntN(20_000))*time.Microsecond)
			continue
		}
		for !w.attemptWrite(write, attemptTimeout) && ctx.Err() == nil {
			time.Sleep(retryInterval)
		}
		if old := w.chooseFrom(random, &w.acknowledged, 1<<30); old != nil && random.IntN(3) == 0 {
			w.readFile(author, old.Namespace, old.Path, old.getOutcome().Revision, attemptTimeout)
		}
	}
}

// chooseFrom returns one of the last limit elements of writes, or nil.
func (w *workload) chooseFrom(random *rand.Rand, writes *[]*writeRecord, limit int) *writeRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(*writes) == 0 {
		return nil
	}
	return (*writes)[len(*writes)-1-random.IntN(min(limit, len(*writes)))]
}

func (w *workload) chooseWrite(random *rand.Rand, current readRecord) *writeRecord {
	write := &writeRecord{Namespace: current.Namespace, Path: current.Path, Base: current.Revision, Operation: "put"}
	if random.IntN(8) == 0 {
		write.Base = random.Int64N(write.Base + 1)
	}
	source := w.chooseFrom(random, &w.acknowledged, 1000)
	switch choice := random.IntN(20); {
	case choice == 0 && write.Base != 0:
		write.Operation = "delete"
		return write
	case choice == 1 && write.Base != 0:
		write.Operation, write.Destination = "move", fmt.Sprintf("moved/%x", random.Uint64())
		return write
	case choice == 2 && source != nil && source.Namespace == write.Namespace:
		write.Operation, write.Source, write.SourceRevision = "copy", source.Path, source.getOutcome().Revision
		write.Content, write.Hash = source.Content, source.Hash
		return write
	case choice < 7:
		write.Operation = "commit"
	}
	write.Content = w.chooseContent(random)
	write.Hash = computeHash(write.Content.generateBytes())
	return write
}

// chooseContent sometimes repeats a refused write's content, whose blocks GC is collecting.
func (w *workload) chooseContent(random *rand.Rand) content {
	if refused := w.chooseFrom(random, &w.refused, 100); refused != nil && random.IntN(8) == 0 {
		return refused.Content
	}
	result := content{Size: max(markerSize, *minFileSize) + random.IntN(8<<10)}
	if random.IntN(10) == 0 {
		result.Size += random.IntN(5 * chunkSize)
	}
	if random.IntN(200) == 0 {
		result.Size += random.IntN(2 << 20) // Half of these are too large for the channel.
	}
	for offset := 0; offset < result.Size; offset += chunkSize {
		result.Seeds = append(result.Seeds, random.Uint64())
	}
	return result
}

// attemptWrite records one attempt and reports whether its result is final.
func (w *workload) attemptWrite(write *writeRecord, timeout time.Duration) bool {
	start := w.getTime()
	send := sendWrite
	if w.authors[write.Device].sdk != nil {
		send = sendWriteWithSDK
	}
	reply := send(w.authors[write.Device], write, timeout)
	result := attempt{interval{start, w.getTime()}, reply.gateway, reply.status, reply.fields.Code, max(reply.fields.Revision, reply.fields.Seq)}
	if reply.fields.CurrentRevision != nil {
		result.Revision = *reply.fields.CurrentRevision
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	write.Attempts = append(write.Attempts, result)
	if write.Hash != "" && isSuccess(result.Status) {
		w.acknowledged = append(w.acknowledged, write)
	} else if write.Hash != "" && result.isFinal() {
		w.refused = append(w.refused, write)
	}
	return result.isFinal()
}

func sendWrite(author *device, write *writeRecord, timeout time.Duration) response {
	prefix := "/v1/namespaces/" + write.Namespace
	headers := []string{"Idempotency-Key", write.Key, "If-Match", formatETag(write.Base)}
	if write.Base == 0 {
		headers[2], headers[3] = "If-None-Match", "*"
	}
	operation := object{"op": write.Operation, "path": write.Path, "base_revision": write.Base}
	switch write.Operation {
	case "put":
		return author.sendOnce(newRequest("PUT", prefix+"/files/"+write.Path, write.Content.generateBytes(), headers...), timeout)
	case "delete":
		return author.sendOnce(newRequest("DELETE", prefix+"/files/"+write.Path, nil, headers...), timeout)
	case "move":
		operation["destination"] = write.Destination
	case "copy":
		operation["source"], operation["source_revision"] = write.Source, write.SourceRevision
	case "commit":
		var frames []byte
		var claims []object
		for chunk := range slices.Chunk(write.Content.generateBytes(), chunkSize) {
			frames = append(frames, encodeBlockFrame(chunk)...)
			claims = append(claims, object{"hash": computeHash(chunk), "size": len(chunk)})
		}
		upload := author.sendOnce(newRequest("POST", prefix+"/blocks", frames, "Content-Type", blocksMediaType), timeout)
		if !isSuccess(upload.status) {
			return upload
		}
		for index, token := range upload.fields.Tokens {
			claims[index]["token"] = token
		}
		operation["op"], operation["blocks"] = "put", claims
	}
	return author.sendOnce(newRequest("POST", prefix+"/commits", object{"operations": []object{operation}}, headers[:2]...), timeout)
}

func (w *workload) readFile(reader *device, namespace, path string, asOf int64, timeout time.Duration) readRecord {
	result := readRecord{interval: interval{Start: w.getTime()}, Namespace: namespace, Path: path, AsOf: asOf, Device: reader.id}
	var reply response
	if reader.sdk != nil {
		reply = readFileWithSDK(reader, namespace, path, asOf, timeout)
	} else {
		reply = reader.sendOnce(newRequest("GET", fmt.Sprintf("/v1/namespaces/%s/files/%s?revision=%d", namespace, path, asOf), nil), timeout)
	}
	result.End, result.Status = w.getTime(), reply.status
	if reply.status == 200 {
		_, _ = fmt.Sscanf(reply.header.Get("ETag"), `"%d"`, &result.Revision) // The checker rejects revision 0.
		result.Hash = computeHash(reply.body)
	}
	w.updateRecord(func(r *record) { r.Reads = append(r.Reads, result) })
	return result
}
