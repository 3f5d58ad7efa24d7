package chain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// methodReadPieces needs cluster version 4. Its request is a packed block.Ref and the two big-endian offsets of a
// pieces.Span. Its reply is what segment.Store.ReadPieces returns, or empty if the copy has no piece table.
const methodReadPieces rpc.Method = 421

const piecesRequestSize = block.PackedRefSize + 8

// ErrNoPieceTable means that the caller of ReadSpan must read the whole block.
var ErrNoPieceTable = segment.ErrNoPieceTable

// PieceSize is the unit in which a part of a block is read.
const PieceSize = pieces.Size

// Span is a range of bytes within a block.
type Span = pieces.Span

// ReadSpan is Read for span, a result of Span.Align. It verifies a part of a block against the checksums
// that were computed together with the block's hash.
func (c *Client) ReadSpan(ctx context.Context, ref block.Ref, span Span) ([]byte, error) {
	if err := span.Validate(ref.Size); err != nil {
		return nil, err
	}
	if span.GetLength() == int(ref.Size) {
		return c.Read(ctx, ref)
	}
	return c.readPieces(ctx, ref, span)
}

// ReadUnhashed is Read for a caller whose recipient verifies the SHA-256. If the copy has a piece table, it verifies
// only that, which takes a tenth of the time.
func (c *Client) ReadUnhashed(ctx context.Context, ref block.Ref) ([]byte, error) {
	if ref.Size > PieceSize {
		if data, err := c.readPieces(ctx, ref, Span{End: ref.Size}); !errors.Is(err, ErrNoPieceTable) {
			return data, err
		}
	}
	return c.Read(ctx, ref)
}

func (c *Client) readPieces(ctx context.Context, ref block.Ref, span Span) ([]byte, error) {
	if c.cluster.Map().GetClusterVersion() < 4 {
		return nil, ErrNoPieceTable
	}
	reply, err := c.readBlock(ctx, readRequest{method: methodReadPieces, ref: ref, span: span}, true)
	if err != nil {
		return nil, err
	} else if len(reply) == 0 {
		return nil, ErrNoPieceTable
	}
	return reply[:span.GetLength()], nil
}

// readRequest asks a holder for span of a block. Only methodReadPieces may ask for less than all of it.
type readRequest struct {
	method rpc.Method
	ref    block.Ref
	span   Span
}

func newBlockRequest(method rpc.Method, ref block.Ref) readRequest {
	return readRequest{method: method, ref: ref, span: Span{End: ref.Size}}
}

func (r readRequest) getSize() uint32 { return r.span.End - r.span.Start }

func (r readRequest) classify(ctx context.Context) workclass.Class {
	return max(workclass.FromContext(ctx), segment.ClassifySpan(r.span))
}

func (r readRequest) encode() rpc.Bytes {
	encoded := r.ref.AppendPacked(make([]byte, 0, piecesRequestSize))
	if r.method != methodReadPieces {
		return encoded
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, r.span.Start), r.span.End)
}

func decodePiecesRequest(body []byte) (readRequest, error) {
	if len(body) != piecesRequestSize {
		return readRequest{}, fmt.Errorf("request has %d bytes, expected %d", len(body), piecesRequestSize)
	}
	ref, offsets := block.UnpackRef(body), body[block.PackedRefSize:]
	span := Span{Start: binary.BigEndian.Uint32(offsets), End: binary.BigEndian.Uint32(offsets[4:])}
	return readRequest{method: methodReadPieces, ref: ref, span: span}, errors.Join(ref.Validate(), span.Validate(ref.Size))
}

// isAnsweredBy reports whether reply has the requested bytes, or says that only a whole read is possible.
func (r readRequest) isAnsweredBy(reply []byte) bool {
	if r.method != methodReadPieces {
		return block.New(reply).Ref == r.ref
	}
	dataLength := min(r.span.GetLength(), len(reply))
	_, isIntact := pieces.Verify(r.ref, r.span, reply[:dataLength], reply[dataLength:])
	return isIntact || len(reply) == 0
}
