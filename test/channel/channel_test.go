// Package channel tests the SDK's device channel against real gateways.
package channel

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// device is a client that records its dials, and what its watcher receives.
type device struct {
	*client.Client
	watcher     *client.Watcher
	watchResult chan error
	dialCount   atomic.Int32
	lastAddress atomic.Value
	// handlerMutex blocks the handler of entries while it is locked.
	handlerMutex sync.Mutex

	mutex    sync.Mutex
	seqs     map[api.NamespaceID]api.Seq
	refusals map[api.NamespaceID]error
}

func startDevice(t *testing.T, cluster *testcluster.Cluster, token string, gateways ...string) *device {
	d := newDevice(t, cluster, token, gateways...)
	d.startWatcher(t)
	return d
}

func (d *device) startWatcher(t *testing.T) {
	go func() { d.watchResult <- d.watcher.Run(t.Context()) }()
}

func newDevice(t *testing.T, cluster *testcluster.Cluster, token string, gateways ...string) *device {
	d := &device{watchResult: make(chan error, 1), seqs: map[api.NamespaceID]api.Seq{}, refusals: map[api.NamespaceID]error{}}
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	d.Client, err = client.New(client.Config{
		Gateways: gateways, Token: token, TLS: tlsConfig, OnGatewaysChanged: func([]string) {},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			d.dialCount.Add(1)
			d.lastAddress.Store(address)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(d.Close)
	d.watcher = d.NewWatcher(client.WatchHandler{
		WillDownload: true,
		OnEntries: func(event api.WatchEvent) error {
			d.handlerMutex.Lock()
			defer d.handlerMutex.Unlock()
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.seqs[event.Namespace] = event.Entries[len(event.Entries)-1].Seq
			return nil
		},
		OnRefusal: func(namespace api.NamespaceID, err error) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.refusals[namespace] = err
		},
	})
	return d
}

func (d *device) getState(namespace api.NamespaceID) (api.Seq, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.seqs[namespace], d.refusals[namespace]
}

func (d *device) waitForSeq(t *testing.T, namespace api.NamespaceID, expected api.Seq) {
	testcluster.WaitUntil(t, fmt.Sprintf("the device has seq %d", expected), func() bool {
		seq, _ := d.getState(namespace)
		return seq >= expected
	})
}

var fileCount atomic.Int64

func writeNewFile(t *testing.T, writer *client.Client, namespace api.NamespaceID) api.Seq {
	result, err := writer.WriteFile(t.Context(), namespace, fmt.Sprint("file-", fileCount.Add(1)), 0, []byte("content"))
	require.NoError(t, err)
	return result.Revision
}

func TestChannel(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{})
	account := cluster.CreateDevice("ana", "laptop")

	t.Run("concurrent saves beyond the credit, reads and entries share one connection", func(t *testing.T) {
		d, namespace := startDevice(t, cluster, account.Token, cluster.Gateways...), cluster.CreateNamespace(cluster.Admin, "shared", "ana")
		d.watcher.Add(api.Cursor{Namespace: namespace})
		const saveCount = 400
		var saves errgroup.Group
		for index := range saveCount {
			saves.Go(func() error {
				path, expected := fmt.Sprint(index), testcluster.GenerateContent(index, index)
				if index%50 == 0 {
					expected = testcluster.GenerateContent(index, client.SingleRequestSize)
				}
				if _, err := d.WriteFile(t.Context(), namespace, path, 0, expected); err != nil {
					return err
				}
				actual, err := d.ReadFile(t.Context(), namespace, path, 0)
				assert.True(t, bytes.Equal(expected, actual))
				return err
			})
		}
		require.NoError(t, saves.Wait())
		d.waitForSeq(t, namespace, saveCount)
		require.EqualValues(t, 1, d.dialCount.Load())
	})

	t.Run("namespaces come and go and fail alone", func(t *testing.T) {
		d := startDevice(t, cluster, account.Token, cluster.Gateways...)
		kept, lost, dropped := cluster.CreateNamespace(cluster.Admin, "kept", "ana"), cluster.CreateNamespace(cluster.Admin, "lost", "ana"), cluster.CreateNamespace(cluster.Admin, "dropped", "ana")
		for _, namespace := range []api.NamespaceID{kept, lost, dropped} {
			d.watcher.Add(api.Cursor{Namespace: namespace})
			d.waitForSeq(t, namespace, writeNewFile(t, cluster.Admin, namespace))
		}
		d.watcher.Remove(dropped)
		require.NoError(t, cluster.Admin.RemoveMember(t.Context(), lost, "ana"))
		unseenSeqs := map[api.NamespaceID]api.Seq{lost: writeNewFile(t, cluster.Admin, lost), dropped: writeNewFile(t, cluster.Admin, dropped)}
		testcluster.WaitUntil(t, "the namespace is refused", func() bool {
			_, refusal := d.getState(lost)
			return api.GetCode(refusal) == api.CodeNamespaceNotFound
		})
		d.waitForSeq(t, kept, writeNewFile(t, cluster.Admin, kept))
		for namespace, unseenSeq := range unseenSeqs {
			seq, _ := d.getState(namespace)
			require.Less(t, seq, unseenSeq)
		}
		require.EqualValues(t, 1, d.dialCount.Load())
	})

	t.Run("a blocked handler delays no request and loses no entry", func(t *testing.T) {
		d, namespace := startDevice(t, cluster, account.Token, cluster.Gateways...), cluster.CreateNamespace(cluster.Admin, "busy", "ana")
		d.watcher.Add(api.Cursor{Namespace: namespace})
		d.handlerMutex.Lock()
		var result api.CommitResult
		for round := range 8 { // Each entry has about 150 KB, so they exceed the subscription's window.
			operations := make([]api.Operation, 600)
			for index := range operations {
				operations[index] = api.Operation{Op: api.OpMkdir, Path: fmt.Sprint(round, "-", index, strings.Repeat("x", 230))}
			}
			var err error
			result, err = d.Apply(t.Context(), namespace, operations...)
			require.NoError(t, err)
		}
		d.handlerMutex.Unlock()
		d.waitForSeq(t, namespace, result.Seq)
	})

	t.Run("a small revision follows its entry without a request", func(t *testing.T) {
		d, namespace := startDevice(t, cluster, account.Token, cluster.Gateways...), cluster.CreateNamespace(cluster.Admin, "pushed", "ana")
		d.watcher.Add(api.Cursor{Namespace: namespace})
		// A push may be dropped, so the test repeats until one has arrived. Only such a block is readable outside its namespace.
		other := cluster.CreateNamespace(cluster.Admin, "empty", "ana")
		fetchFromOther := func(ref block.Ref, receive func(int, []byte) error) error {
			return d.FetchBlocks(t.Context(), other, block.List{ref}, receive)
		}
		var expected block.Block
		testcluster.WaitUntil(t, "a block is pushed", func() bool {
			expected = block.New(testcluster.GenerateContent(int(fileCount.Add(1)), 10_000))
			result, err := cluster.Admin.WriteFile(t.Context(), namespace, fmt.Sprint(fileCount.Load()), 0, expected.Data)
			require.NoError(t, err)
			d.waitForSeq(t, namespace, result.Revision)
			return fetchFromOther(expected.Ref, func(_ int, data []byte) error {
				assert.Equal(t, expected.Data, data)
				return nil
			}) == nil
		})
		require.Equal(t, api.CodeNotFound, api.GetCode(fetchFromOther(expected.Ref, nil)))
	})

	t.Run("a revocation applies to an open channel", func(t *testing.T) {
		d, namespace := startDevice(t, cluster, account.Token, cluster.Gateways...), cluster.CreateNamespace(cluster.Admin, "revoked", "ana")
		d.watcher.Add(api.Cursor{Namespace: namespace})
		d.waitForSeq(t, namespace, writeNewFile(t, d.Client, namespace))
		require.NoError(t, cluster.Admin.RevokeDevice(t.Context(), "ana", account.ID))
		_, err := d.WriteFile(t.Context(), namespace, "late", 0, nil)
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(err))
		require.Equal(t, api.CodeUnauthenticated, api.GetCode(<-d.watchResult))
	})
}

func TestDeviceLeavesAGatewayOnlyForItsOwnFault(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	gateways, namespace := cluster.ListNodes(node.RoleGateway), cluster.CreateNamespace(cluster.Admin, "films")
	d := startDevice(t, cluster, cluster.AdminToken, cluster.Gateways[0])
	d.watcher.Add(api.Cursor{Namespace: namespace})
	_, err := d.GetIdentity(t.Context()) // It names the second gateway.
	require.NoError(t, err)
	requireServiceAt := func(expected *localcluster.Node) {
		d.waitForSeq(t, namespace, writeNewFile(t, d.Client, namespace))
		testcluster.WaitUntil(t, "the device uses "+expected.HTTPAddress, func() bool { return d.lastAddress.Load() == expected.HTTPAddress })
	}
	requireServiceAt(gateways[0])

	// A save that waits for storage for longer than any heartbeat timeout.
	storageNodes := cluster.ListNodes(node.RoleStorage)
	for _, storage := range storageNodes {
		require.NoError(t, storage.Pause())
	}
	time.AfterFunc(2500*time.Millisecond, func() {
		for _, storage := range storageNodes {
			assert.NoError(t, storage.Resume())
		}
	})
	result, err := d.WriteFile(t.Context(), namespace, "slow", 0, []byte("new block"))
	require.NoError(t, err)
	d.waitForSeq(t, namespace, result.Revision)
	require.EqualValues(t, 1, d.dialCount.Load())

	require.NoError(t, gateways[0].Pause())
	requireServiceAt(gateways[1])
	require.NoError(t, gateways[0].Resume())
	require.NoError(t, gateways[1].Stop())
	requireServiceAt(gateways[0])

	// The paused gateway has since read the first attempt of a save, which must not have been applied twice.
	page, err := d.ReadJournal(t.Context(), api.Cursor{Namespace: namespace}, 100)
	require.NoError(t, err)
	require.Len(t, page.Entries, 4)
}
