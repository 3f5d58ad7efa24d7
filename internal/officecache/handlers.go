package officecache

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/officecache/grant"
)

// fillTimeout bounds the body of a fill. Requests for its blocks wait for it.
const fillTimeout = api.CacheGrantLifetime

var errBlockUnreadable = errors.New("the stored block is unreadable")

// grantedRequest is a request whose grant is valid until deadline.
type grantedRequest struct {
	token        string
	claims       grant.Claims
	deadline     time.Time
	packedBlocks []byte
	refs         block.List
	// isPrefetch means that the grant does not name refs, so they may be blocks of a purged file.
	isPrefetch bool
	// session is a random name that the client chose. It only decides api.HeaderCacheShared.
	session string
}

// NewHandler returns the handler of the devices' requests.
func (c *Cache) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+api.CacheReadPath, c.requireGrant(c.serveRead))
	mux.HandleFunc("POST "+api.CachePrefetchPath, c.requireGrant(c.servePrefetch))
	mux.HandleFunc("POST "+api.CacheFillPath, c.requireGrant(c.serveFill))
	return mux
}

// requireGrant calls serve, which returns an error only before it has responded, once it has read the block list of a valid grant.
func (c *Cache) requireGrant(serve func(http.ResponseWriter, *http.Request, *grantedRequest) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(fillTimeout)) // It fails only on a closed connection.
		granted, err := c.readGrant(request)
		if err == nil {
			err = serve(writer, request, granted)
		}
		if err == nil {
			return
		}
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem {
			problem = api.NewProblem(api.CodeInvalidRequest, "%v", err)
		}
		c.metrics.refusals.WithLabelValues(string(problem.Code)).Inc()
		writer.Header().Set("Content-Type", api.MediaTypeProblem)
		writer.WriteHeader(problem.Status)
		_ = json.NewEncoder(writer).Encode(problem) // A client that is gone needs no answer.
	}
}

func (c *Cache) readGrant(request *http.Request) (granted *grantedRequest, err error) {
	granted = &grantedRequest{token: grant.GetToken(request), session: request.URL.Query().Get("session")}
	switch request.URL.Path {
	case api.CachePrefetchPath:
		granted.isPrefetch = true
		granted.claims, granted.deadline, err = c.verifier.checkGrant(grant.TrimPrefetch(granted.token), grant.PurposeRead, api.CachePrefetchLifetime, time.Now())
	case api.CacheFillPath:
		granted.claims, granted.deadline, err = c.verifier.checkGrant(granted.token, grant.PurposeFill, 0, time.Now())
	default:
		granted.claims, granted.deadline, err = c.verifier.checkGrant(granted.token, grant.PurposeRead, 0, time.Now())
	}
	if err != nil {
		return nil, err
	}
	blockCount, err := parseParameter(request, "count", api.MaxBlocksPerRequest)
	if err != nil {
		return nil, err
	}
	granted.packedBlocks = make([]byte, blockCount*block.PackedRefSize)
	if _, err := io.ReadFull(request.Body, granted.packedBlocks); err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "read the list of %d blocks: %v", blockCount, err)
	}
	if !granted.isPrefetch {
		granted.refs, err = granted.claims.ParseBlocks(granted.packedBlocks)
	} else if granted.refs, err = block.UnpackList(granted.packedBlocks); granted.refs.Size() > api.MaxBlockBytesPerBatch {
		err = api.NewProblem(api.CodeTooLarge, "the request's blocks have more than %d bytes", api.MaxBlockBytesPerBatch)
	}
	return granted, err
}

// servePrefetch starts to fetch the blocks that are missing. Only the gateway can check that the device named them.
// The response does not reveal which blocks are stored.
func (c *Cache) servePrefetch(writer http.ResponseWriter, _ *http.Request, granted *grantedRequest) error {
	c.fetchMissingBlocks(granted, 0)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// parseParameter returns the integer query parameter called name, which is 0 if absent.
func parseParameter(request *http.Request, name string, maxValue int64) (int64, error) {
	text := cmp.Or(request.URL.Query().Get(name), "0")
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < 0 || value > maxValue {
		return 0, api.NewProblem(api.CodeInvalidRequest, "parameter %s is %.20q, expected 0 to %d", name, text, maxValue)
	}
	return value, nil
}

// serveRead sends the blocks, without the first offset bytes. It cuts the response off when the grant expires or a fetch fails.
func (c *Cache) serveRead(writer http.ResponseWriter, request *http.Request, granted *grantedRequest) error {
	offset, err := parseParameter(request, "offset", int64(granted.refs[0].Size)-1)
	if err != nil {
		return err
	}
	if request.URL.Query().Has("discard") && c.store.Discard(granted.refs[0]) {
		c.metrics.discardedBlocks.Inc()
	}
	ctx, cancel := context.WithDeadline(request.Context(), granted.deadline)
	defer cancel()
	response := &readResponse{cache: c, granted: granted, writer: writer, controller: http.NewResponseController(writer), offset: offset}
	_ = response.controller.SetWriteDeadline(granted.deadline) // It fails only on a closed connection.
	writer.Header().Set("Content-Type", api.MediaTypeEncryptedBlocks)
	writer.Header().Set("Content-Length", strconv.FormatInt(granted.refs.Size()-offset, 10))
	response.arrivals = c.fetchMissingBlocks(granted, 0)
	if !c.tryAcquireHedgeLease(response.arrivals, granted.session, time.Now()) {
		writer.Header().Set(api.HeaderCacheShared, "true")
	}
	if err := response.sendBlocks(ctx); err != nil {
		_ = response.controller.Flush() // The response is aborted either way.
		panic(http.ErrAbortHandler)
	}
	_ = response.controller.Flush() // A client that is gone needs no answer.
	_ = response.controller.SetWriteDeadline(time.Time{})
	return nil
}

// readResponse is the state of serveRead.
type readResponse struct {
	cache      *Cache
	granted    *grantedRequest
	writer     http.ResponseWriter
	controller *http.ResponseController
	// The next byte to send is at offset in granted.refs[index].
	index  int
	offset int64
	// arrivals is the result of fetchMissingBlocks for the blocks from index on.
	arrivals []*arrival
}

func (r *readResponse) sendBlocks(ctx context.Context) error {
	for r.index < len(r.granted.refs) {
		source, err := r.arrivals[0], ctx.Err()
		if err != nil {
			return err
		} else if source == nil {
			err = r.sendStoredBlock()
		} else {
			err = r.sendArrival(ctx, source)
		}
		switch {
		case err == nil:
			r.index, r.offset, r.arrivals = r.index+1, 0, r.arrivals[1:]
		case errors.Is(err, errBlockUnreadable), errors.Is(err, errFetchFailed) && source.owner != r.granted:
			r.arrivals = r.cache.fetchMissingBlocks(r.granted, r.index) // The other request's device may have lost its access, so this grant gets its own attempt.
		default:
			return err
		}
	}
	return nil
}

func (r *readResponse) sendStoredBlock() error {
	ref := r.granted.refs[r.index]
	file, err := r.cache.store.OpenBlock(ref)
	if err != nil {
		return errBlockUnreadable
	}
	defer file.Close()
	if _, err := file.Seek(r.offset, io.SeekStart); err != nil {
		return err
	}
	count, err := io.CopyN(r.writer, file, int64(ref.Size)-r.offset) // It uses sendfile.
	r.offset += count
	r.cache.metrics.servedBytes.Add(float64(count))
	if errors.Is(err, syscall.EIO) {
		r.cache.store.Discard(ref)
	}
	return err
}

func (r *readResponse) sendArrival(ctx context.Context, source *arrival) error {
	for r.offset < int64(source.ref.Size) {
		if !source.hasBytes(r.offset) {
			if err := r.controller.Flush(); err != nil {
				return err
			}
		}
		data, err := source.waitForBytes(ctx, r.offset)
		if err != nil {
			return err
		}
		count, err := r.writer.Write(data)
		r.offset += int64(count)
		r.cache.metrics.servedBytes.Add(float64(count))
		if err != nil {
			return err
		}
	}
	return nil
}

// serveFill stores the blocks that the cache lacks. Its response says nothing about their durability.
func (c *Cache) serveFill(writer http.ResponseWriter, request *http.Request, granted *grantedRequest) error {
	ctx, cancel := context.WithDeadline(request.Context(), granted.deadline)
	defer cancel()
	_, claimed, indexes := c.claimBlocks(granted, 0)
	err := c.receiveArrivals(ctx, claimed, func(receive func(io.Reader) error) (err error) {
		for index := 0; index < len(granted.refs) && err == nil; index++ {
			if _, isClaimed := slices.BinarySearch(indexes, index); isClaimed {
				err = receive(countingReader{request.Body, c.metrics.filledBytes})
			} else {
				_, err = io.CopyN(io.Discard, request.Body, int64(granted.refs[index].Size))
			}
		}
		return err
	})
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
