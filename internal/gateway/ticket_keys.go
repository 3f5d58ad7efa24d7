package gateway

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey/ticketkeypb"
)

const (
	methodImportTicketKeys rpc.Method = 710

	// ticketKeyFileName lets sessions resume after a restart of all gateways. Losing the file costs only full handshakes.
	ticketKeyFileName      = "ticket-keys"
	ticketKeyFormatVersion = 3
	// ticketKeyResendInterval bounds how long a gateway lacks the keys that it missed during a partition.
	ticketKeyResendInterval = 30 * time.Second
	ticketKeySendTimeout    = time.Second
)

// mapSource is the part of agent.Client that ticketKeyDistributor uses.
type mapSource interface {
	// WaitForChange returns the latest map even if ctx ends.
	WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error)
}

// ticketKeyDistributor rotates runtime.TicketKeys and sends them to the gateways of the cluster map. No
// method returns keys to its caller, and neither the control group nor a backup has any. See journal/ticket-keys.md.
type ticketKeyDistributor struct {
	runtime    *node.Runtime
	pool       *rpc.Pool
	fileCipher cipher.AEAD

	// fileMutex guards the key file and savedContent.
	fileMutex    sync.Mutex
	savedContent []byte
}

// newTicketKeyDistributor loads the key file and starts to accept the keys of other gateways.
func newTicketKeyDistributor(runtime *node.Runtime) *ticketKeyDistributor {
	d := &ticketKeyDistributor{runtime: runtime, pool: runtime.NewPool(), fileCipher: newFileCipher(runtime.TicketFileKey)}
	if err := d.loadKeys(); err != nil && !errors.Is(err, os.ErrNotExist) {
		runtime.Logger.Warn("TLS session ticket keys were not loaded", "path", d.getFilePath(), "error", err)
	}
	rpc.HandleUnary(runtime.Server, methodImportTicketKeys, func(_ context.Context, list *ticketkeypb.KeyList) (rpc.Bytes, error) {
		runtime.TicketKeys.ImportKeys(list)
		d.saveKeys()
		return rpc.Bytes{}, nil
	})
	return d
}

func (d *ticketKeyDistributor) getFilePath() string {
	return filepath.Join(d.runtime.DataDirectory, ticketKeyFileName)
}

func (d *ticketKeyDistributor) loadKeys() error {
	encoded, err := os.ReadFile(d.getFilePath())
	if err != nil {
		return err
	}
	var list ticketkeypb.KeyList
	if err := list.UnmarshalVT(encoded); err != nil {
		return err
	}
	if list.FormatVersion != ticketKeyFormatVersion {
		return fmt.Errorf("the file has format version %d, and this release reads version %d", list.FormatVersion, ticketKeyFormatVersion)
	}
	decrypted, err := d.fileCipher.Open(nil, nil, list.EncryptedKeys, nil)
	if err := errors.Join(err, list.UnmarshalVT(decrypted)); err != nil {
		return fmt.Errorf("the file is damaged, or belongs to other credentials: %w", err)
	}
	d.runtime.TicketKeys.ImportKeys(&list)
	return nil
}

func (d *ticketKeyDistributor) saveKeys() {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	encoded, err := d.runtime.TicketKeys.ExportKeys().MarshalVT()
	if err == nil && !bytes.Equal(encoded, d.savedContent) {
		err = d.writeFile(encoded)
	}
	if err != nil {
		d.runtime.Logger.Warn("TLS session ticket keys were not saved", "path", d.getFilePath(), "error", err)
		return
	}
	d.savedContent = encoded
}

// writeFile encrypts encodedKeys, because they authenticate a server to every device that resumes a session.
func (d *ticketKeyDistributor) writeFile(encodedKeys []byte) error {
	file := &ticketkeypb.KeyList{FormatVersion: ticketKeyFormatVersion, EncryptedKeys: d.fileCipher.Seal(nil, nil, encodedKeys, nil)}
	content, err := file.MarshalVT()
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(d.getFilePath(), 0o600, content)
}

func newFileCipher(key [32]byte) cipher.AEAD {
	blockCipher, _ := aes.NewCipher(key[:])                    // It fails only for an invalid key size.
	fileCipher, _ := cipher.NewGCMWithRandomNonce(blockCipher) // It fails only for a cipher other than AES.
	return fileCipher
}

// runRotation runs until ctx ends. It also rotates when a gateway is removed, because that gateway has the current key.
func (d *ticketKeyDistributor) runRotation(ctx context.Context, source mapSource) error {
	previous, rotationTime, sendTime := &clustermap.Map{}, time.Now(), time.Now()
	for {
		waitContext, cancel := context.WithDeadline(ctx, sendTime.Add(ticketKeyResendInterval))
		current, timeoutError := source.WaitForChange(waitContext, previous.Version)
		cancel()
		gateways, previousGateways := current.ListNodes(clustermap.RoleGateway), previous.ListNodes(clustermap.RoleGateway)
		isRemoved := func(former *clustermap.Node) bool {
			return !slices.ContainsFunc(gateways, func(gateway *clustermap.Node) bool { return gateway.ID == former.ID })
		}
		distributeKeys := func() {
			d.distributeKeys(ctx, gateways)
			sendTime = time.Now()
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case time.Since(rotationTime) >= ticketkey.RotationInterval || slices.ContainsFunc(previousGateways, isRemoved):
			d.runtime.TicketKeys.RotateKey(distributeKeys)
			rotationTime = time.Now()
		case timeoutError != nil || !slices.EqualFunc(gateways, previousGateways, func(a, b *clustermap.Node) bool { return *a == *b }):
			distributeKeys()
		}
		previous = current
	}
}

// distributeKeys writes the keys to the key file and to the other gateways.
func (d *ticketKeyDistributor) distributeKeys(ctx context.Context, gateways []*clustermap.Node) {
	ctx, cancel := context.WithTimeout(ctx, ticketKeySendTimeout)
	defer cancel()
	list := d.runtime.TicketKeys.ExportKeys()
	var calls sync.WaitGroup
	for _, gateway := range gateways {
		if gateway.ID != d.runtime.NodeID {
			// The next resend repeats a failed call.
			calls.Go(func() { _ = d.pool.Call(ctx, gateway.Address, methodImportTicketKeys, list, nil) })
		}
	}
	d.saveKeys()
	calls.Wait()
}
