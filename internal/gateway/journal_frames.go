package gateway

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET /experiment/{namespace}/frames", handle: (*Gateway).readJournalFrames})
}

// readJournalFrames is the fetch of notify-and-fetch, in the encoding that pushed entries use.
func (g *Gateway) readJournalFrames(ctx context.Context, call *call) error {
	afterSeq, err := call.getUintParameter("after")
	if err != nil {
		return err
	}
	page, err := g.shards.ReadJournal(ctx, call.scope, api.Seq(afterSeq), api.MaxListLimit, catchUpPageBytes)
	if err != nil {
		return err
	}
	var frames []byte
	for index, encoded := range page.Entries {
		frames = wire.EntryFrame{Namespace: call.scope.Namespace, Seq: api.Seq(afterSeq) + api.Seq(index+1), Encoded: encoded}.AppendTo(frames)
	}
	_, err = call.writer.Write(frames)
	return err
}
