package transfer

import (
	"context"
	"io"
)

// ReadVersion downloads version into memory. isFound is false if the server no longer has it.
func (m *Manager) ReadVersion(ctx context.Context, version Version) (data []byte, isFound bool, err error) {
	list, err := m.findVersionBlocks(ctx, version)
	if err != nil || list.Size() != version.Content.Size {
		return nil, false, err
	}
	if data, err = io.ReadAll(&remoteReader{ctx: ctx, transfers: m, refs: list}); isGone(err) {
		return nil, false, nil
	}
	return data, err == nil, err
}
