package backup

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestExportReleasesItsViewWhileThePeerDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storageError := errors.New("the storage has closed")
		ctx, closeStorage := context.WithCancelCause(t.Context())
		viewClosed := make(chan struct{})
		send := func(rpc.Bytes) error {
			closeStorage(storageError)
			<-viewClosed
			return nil
		}
		require.ErrorIs(t, sendOutput(ctx, send, func(output io.Writer) (err error) {
			defer close(viewClosed)
			for err == nil {
				_, err = output.Write([]byte("chunk"))
			}
			return err
		}), storageError)
	})
}
