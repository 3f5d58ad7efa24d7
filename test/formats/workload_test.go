package formats

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// blockSize is the smallest size that the sync client indexes.
	blockSize = 1 << 10
	// distinctBlockCount is the period of every file's content, which keeps the archive small.
	// It is coprime to block.PageLength, so a file has this many distinct pages.
	distinctBlockCount = 5
	// methodExecuteControlCommand is control.methodExecute.
	methodExecuteControlCommand rpc.Method = 202
)

// workload is a namespace with its users.
type workload struct {
	*fixtureWriter
	name          string
	owner, editor testcluster.Device
	namespace     api.NamespaceID
}

// generateContent returns new, compressible content.
func (w *fixtureWriter) generateContent(size int) []byte {
	w.lastSeed++
	var content []byte
	for index := 0; len(content) < size; index++ {
		content = fmt.Appendf(content, "%8d%*d", w.lastSeed, blockSize-8, index%distinctBlockCount)
	}
	return content[:size]
}

func (w *workload) writeFile(path string, baseRevision api.Seq, size int) api.FileResult {
	expected := w.generateContent(size)
	result, err := w.owner.WriteFile(w.t.Context(), w.namespace, path, baseRevision, expected)
	require.NoError(w.t, err)
	actual, err := w.owner.ReadFile(w.t.Context(), w.namespace, path, result.Revision)
	require.NoError(w.t, err)
	require.True(w.t, bytes.Equal(expected, actual), "content of %s", path)
	return result
}

func (w *workload) applyOperations(operations ...api.Operation) api.Seq {
	result, err := w.owner.Apply(w.t.Context(), w.namespace, operations...)
	require.NoError(w.t, err)
	return result.Seq
}

// writeWorkload performs every kind of change in a new namespace, with new users.
func (w *fixtureWriter) writeWorkload(name string) *workload {
	created := &workload{fixtureWriter: w, name: name, owner: w.CreateDevice(name+"-owner", "laptop"), editor: w.CreateDevice(name+"-editor", "desktop")}
	created.namespace = w.CreateNamespace(created.owner.Client, name, name+"-editor", "admin")
	created.writeRevisions()
	created.writeMoves()
	created.writeCommandsOfVersion2()
	created.writeCommandsOfVersion3()
	created.writeCommandsOfVersion4()
	created.writeLocksAndPurge()
	return created
}

func (w *workload) writeRevisions() {
	inline := w.writeFile("job/cut.mov", 0, 3*blockSize+1)
	onePage := w.writeFile("job/cut.mov", inline.Revision, 40*blockSize)
	staged := w.writeFile("job/cut.mov", onePage.Revision, (distinctBlockCount+1)*block.PageLength*blockSize+5)
	w.writeFile("empty", 0, 0)
	deleted := w.writeFile("Caf\u00e9.psd", 0, 129)
	attributes := api.Attributes{ModifiedTime: time.Unix(-1e9, 999), IsExecutable: true}
	seq := w.applyOperations(
		api.Operation{Op: api.OpMkdir, Path: "empty directory"},
		api.Operation{Op: api.OpSymlink, Path: "latest", Attributes: api.Attributes{Target: "job/cut.mov"}},
		api.Operation{Op: api.OpCopy, Path: "copy.mov", Source: "job/cut.mov", SourceRevision: onePage.Revision},
		api.Operation{Op: api.OpPut, Path: "unresolved", ConflictOf: inline.FileID, Attributes: attributes},
		api.Operation{Op: api.OpPut, Path: "resolved", ConflictOf: inline.FileID},
		api.Operation{Op: api.OpDelete, Path: "Caf\u00e9.psd", BaseRevision: deleted.Revision},
	)
	w.applyOperations(
		api.Operation{Op: api.OpResolve, Path: "resolved", BaseRevision: seq},
		api.Operation{Op: api.OpRestore, Path: "job/cut.mov", BaseRevision: staged.Revision, SourceRevision: inline.Revision},
	)
}

// writeMoves replaces a directory by another whose file has the same revision, so that
// "final/shot" has a path revision. It also deletes and undeletes a directory.
func (w *workload) writeMoves() {
	seq := w.applyOperations(
		api.Operation{Op: api.OpCopy, Path: "final/shot", Source: "copy.mov"},
		api.Operation{Op: api.OpCopy, Path: "draft/shot", Source: "job/cut.mov"},
	)
	seq = w.applyOperations(api.Operation{Op: api.OpMove, Path: "final", BaseRevision: seq, Destination: "job/old"})
	seq = w.applyOperations(api.Operation{Op: api.OpMove, Path: "draft", BaseRevision: seq, Destination: "final"})
	w.applyOperations(api.Operation{Op: api.OpDelete, Path: "job/old", BaseRevision: seq})
	w.applyOperations(
		api.Operation{Op: api.OpRestore, Path: "job/old", SourceRevision: seq},
		api.Operation{Op: api.OpRestore, Path: "job/old/shot", SourceRevision: seq},
	)
	renamed := w.writeFile("name", 0, 7)
	w.applyOperations(api.Operation{Op: api.OpMove, Path: "name", BaseRevision: renamed.Revision, Destination: "Stra\u00dfe"})
}

func (w *workload) writeLocksAndPurge() {
	t, ctx := w.t, w.t.Context()
	for _, path := range []string{"job/cut.mov", "empty", "copy.mov"} {
		_, err := w.editor.Lock(ctx, w.namespace, path)
		require.NoError(t, err)
	}
	require.NoError(t, w.editor.Unlock(ctx, w.namespace, "empty", false))
	require.NoError(t, w.owner.Unlock(ctx, w.namespace, "copy.mov", true))

	w.writeFile("purged", w.writeFile("purged", 0, 9).Revision, 40*blockSize)
	_, err := w.Admin.Purge(ctx, w.namespace, "purged")
	require.NoError(t, err)
	require.NoError(t, w.owner.RemoveMember(ctx, w.namespace, "admin"))
}

// beginOperations leaves an upload, an invitation and a purge unfinished.
func (w *workload) beginOperations() {
	t, ctx := w.t, w.t.Context()
	for _, size := range []int{11, block.PageLength*blockSize + 1} { // An upload token, then staged pages.
		content, path := w.generateContent(size), fmt.Sprint("upload-", size)
		list, err := block.Chunking{Chunker: block.Fixed, BlockSize: blockSize}.HashFile(ctx, bytes.NewReader(content), int64(size))
		require.NoError(t, err)
		uploaded, err := w.owner.UploadContent(ctx, w.namespace, list, bytes.NewReader(content), nil)
		require.NoError(t, err)
		w.addContinuation(w.newCommit(api.Operation{Op: api.OpPut, Path: path, Blocks: uploaded.Blocks, Pages: uploaded.Pages}), "status", http.StatusOK)
		w.addContinuation(newExchange(w.owner.Token, http.MethodGet, formatNamespacePath(w.namespace)+"/files/"+path, nil), "sha256", block.Sum(content))
	}

	// The HTTP API allows neither such a long lifetime nor a purge without its erasure.
	router, shards := w.connectToGroups()
	invitation, err := w.editor.CreateInvitation(ctx, w.name+"-editor", 0)
	require.NoError(t, err)
	codeHash := sha256.Sum256([]byte(invitation.Code))
	require.NoError(t, router.Call(ctx, control.GroupID, methodExecuteControlCommand, &controlpb.Command{
		UnixMs: time.Now().UnixMilli(),
		CreateInvitation: &controlpb.Invitation{
			User: invitation.User, CodeHash: codeHash[:], LifetimeMs: lifetime.Milliseconds(), Issuer: invitation.User, IssuerDeviceId: w.editor.ID,
		},
	}, nil))
	w.addContinuation(newSignIn("/v1/sign-in", invitation), "status", http.StatusCreated)

	w.writeFile("not erased", 0, 13)
	_, err = shards.Purge(ctx, shard.Scope{Namespace: w.namespace, User: w.name + "-owner", Device: w.owner.ID}, "purge", "not erased")
	require.NoError(t, err)
}

func (w *workload) newCommit(operation api.Operation) exchange {
	return newExchange(w.owner.Token, http.MethodPost, formatNamespacePath(w.namespace)+"/commits", api.CommitRequest{Operations: []api.Operation{operation}})
}

func newSignIn(target string, invitation api.Invitation) exchange {
	return newExchange("", http.MethodPost, target, api.SignInRequest{User: invitation.User, Code: invitation.Code, DeviceName: "invited"})
}

func (w *workload) addContinuation(request exchange, responseKey string, expectedValue any) {
	request.Response = map[string]any{responseKey: expectedValue}
	w.Continuations = append(w.Continuations, request)
}

// writeLargeBlocks kills a member of the first block's partition, so that a standby receives that block.
// The sizes select direct I/O, which needs several consecutive large blocks and excludes writes above 1 MiB.
func (w *workload) writeLargeBlocks() {
	partitions, err := w.Admin.ListPartitions(w.t.Context())
	require.NoError(w.t, err)
	for index := range byte(8) {
		large := block.New(bytes.Repeat([]byte{'A' + index}, 1<<20))
		if index == 0 {
			require.NoError(w.t, w.FindNode(partitions[placement.FindPartition(large.Hash, len(partitions))].Members[0]).Kill())
		}
		operation := api.Operation{Op: api.OpPut, Path: fmt.Sprint("large-", index), Blocks: []api.BlockClaim{{Ref: large.Ref}}}
		_, err = w.owner.Commit(w.t.Context(), w.namespace, client.Commit{Operations: []api.Operation{operation}, Blocks: []block.Block{large}})
		require.NoError(w.t, err)
	}
}

// recordAnswers creates what users hold, such as links and idempotency keys, and records the answers to it.
func (w *workload) recordAnswers() {
	t, ctx, prefix := w.t, w.t.Context(), formatNamespacePath(w.namespace)
	// Without their idempotency records, both commits would have other results after the deletion.
	for _, expectedStatus := range []int{http.StatusOK, http.StatusPreconditionFailed} {
		w.recordExchange(&w.Queries, expectedStatus, w.newCommit(api.Operation{Op: api.OpPut, Path: "retried"}))
	}
	retried, err := w.owner.Stat(ctx, w.namespace, client.Query{Path: "retried"})
	require.NoError(t, err)
	w.applyOperations(api.NewDeleteOperation(retried, 0))

	link, err := w.editor.CreateShareLink(ctx, w.namespace, "job", lifetime)
	require.NoError(t, err)
	w.recordQueries("", http.StatusOK, "/v1/shared/"+link.Token, "/v1/shared/"+link.Token+"/content?path=cut.mov")
	link, err = w.editor.CreateShareLink(ctx, w.namespace, "empty", lifetime)
	require.NoError(t, errors.Join(err, w.owner.RevokeShareLink(ctx, w.namespace, link.ID)))
	w.recordQueries("", http.StatusNotFound, "/v1/shared/"+link.Token)

	invitation, err := w.owner.CreateInvitation(ctx, w.name+"-owner", 0)
	require.NoError(t, err)
	signIn := newSignIn("/v1/session", invitation)
	signIn.Header[api.HeaderSession] = "new"
	_, header := signIn.sendRequest(t, w.httpClient, w.Gateways[0])
	cookie, _, _ := strings.Cut(header.Get("Set-Cookie"), ";")
	w.recordExchange(&w.Queries, http.StatusOK, exchange{Method: http.MethodGet, Target: "/v1/me", Header: map[string]string{"Cookie": cookie}})

	revoked, disabled := w.CreateDevice(w.name+"-owner", "revoked"), w.CreateDevice(w.name+"-viewer", "tablet")
	require.NoError(t, w.owner.RevokeDevice(ctx, w.name+"-owner", revoked.ID))
	require.NoError(t, w.owner.SetMember(ctx, w.namespace, w.name+"-viewer", api.RoleViewer))
	_, err = w.Admin.UpdateUser(ctx, w.name+"-viewer", api.UpdateUserRequest{IsDisabled: new(true)})
	require.NoError(t, err)
	w.recordQueries(revoked.Token, http.StatusUnauthorized, "/v1/me")
	w.recordQueries(disabled.Token, http.StatusUnauthorized, "/v1/me")

	w.recordQueries(w.owner.Token, http.StatusOK, "/v1/users/"+w.name+"-owner/devices")
	for _, device := range w.Queries[len(w.Queries)-1].Response["json"].(map[string]any)["devices"].([]any) {
		delete(device.(map[string]any), "last_used_at") // A replay changes it.
	}
	w.recordQueries(w.owner.Token, http.StatusOK, "/v1/namespaces", prefix+"/files/STRASSE", prefix+"/files/final/shot")
	shot, err := w.owner.Stat(ctx, w.namespace, client.Query{Path: "final/shot"})
	require.NoError(t, err)
	shot, err = w.owner.Stat(ctx, w.namespace, client.Query{FileID: shot.FileID})
	require.NoError(t, err)
	require.NotEqual(t, fmt.Sprintf(`"%d"`, shot.Revision), w.Queries[len(w.Queries)-1].Response["etag"], "final/shot has no path revision")
	w.recordAnswersOfVersion4()
	w.recordNamespace(w.owner.Token, w.namespace)
}
