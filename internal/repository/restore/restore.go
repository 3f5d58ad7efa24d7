// Package restore forms a cluster on new machines from a restore point.
//
//  1. The metadata goes into empty groups. The first map has no storage node, and names the point as pending.
//  2. The storage nodes register, which creates the partition table.
//  3. The blocks are written as a gateway writes them, and the revocations go to the storage nodes.
//  4. The point stops being pending. Gateways then repeat the revocations, and serve.
//
// The cluster holds all progress, so any step can be repeated.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/repository"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// stepTimeout bounds each request to the cluster, with its retries.
	stepTimeout = 2 * time.Minute
	retryDelay  = 200 * time.Millisecond
)

// ErrDamaged means that the point lacks blocks. Job.AllowsDamage restores it all the same.
var ErrDamaged = errors.New("the restore point is damaged")

// ErrNotEmpty means that the nodes form a cluster, which has no pending restore.
var ErrNotEmpty = errors.New("the nodes already form a cluster; a restore requires empty data directories")

// Job restores one point. Prepare must precede Run, and Close must follow it.
type Job struct {
	Point *repository.Point
	// AllowsDamage lets the cluster serve without the blocks that have no intact copy.
	AllowsDamage bool
	// ReportStep receives a sentence at the start of each step.
	ReportStep func(text string)
	Progress   repository.Progress

	content *repository.Content
}

// Target is the running, empty nodes of the new cluster.
type Target struct {
	// Spec describes them as for a bootstrap. The shard count and the cluster version are those of the point.
	Spec metadata.BootstrapSpec
	// NewPool returns a pool with the rights of the authority, which the job closes.
	NewPool func() *rpc.Pool
	metadata.FormerNodes
	// StoreToken durably replaces Spec.AdministratorToken where the operator keeps it. It is required without HasNewAuthority.
	StoreToken func(token string) error
}

// Result describes a completed restore.
type Result struct {
	Point repository.Summary `json:"point"`
	// HistoryID is the cluster's new history ID.
	HistoryID string `json:"history_id"`
	// MissingBlockCount is 0 without AllowsDamage.
	MissingBlockCount int64 `json:"missing_block_count"`
	// OperatorUser is the user of the operator's token.
	OperatorUser string `json:"operator_user"`
}

// Prepare authenticates the point's metadata and locates its blocks. It needs no cluster.
func (j *Job) Prepare(ctx context.Context) (err error) {
	if j.content, err = j.Point.OpenContent(ctx); err != nil {
		return err
	}
	if _, err = j.Point.ListRevocations(ctx); err == nil && j.content.MissingBlockCount > 0 && !j.AllowsDamage {
		err = fmt.Errorf("%w: the packs of %d blocks are missing", ErrDamaged, j.content.MissingBlockCount)
	}
	return err
}

// Close releases the temporary files and the store of Point.
func (j *Job) Close() {
	j.Point.CloseStore()
	if j.content != nil {
		j.content.Close()
	}
}

// Run resumes an interrupted restore of the same point.
func (j *Job) Run(ctx context.Context, target Target) (Result, error) {
	pool := target.NewPool()
	defer pool.Close()
	var seeds []string
	for _, member := range target.Spec.Nodes {
		seeds = append(seeds, member.Address)
	}
	cluster := admin.NewOperator(pool, seeds)
	isResumed, err := j.restoreMetadata(ctx, pool, cluster, target)
	if err != nil {
		return Result{}, err
	}
	if expectedCount := target.Spec.ExpectedStorageNodes; len(cluster.Map().Table) == 0 && 0 < expectedCount && expectedCount < cluster.Map().ExpectedStorageNodes {
		if err := cluster.LowerExpectedStorageNodes(ctx, expectedCount); err != nil {
			return Result{}, err
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { cluster.FollowMap(ctx) })
	if len(cluster.Map().Table) == 0 {
		j.ReportStep(fmt.Sprintf("Waiting for %d storage nodes in at least 3 failure domains.", cluster.Map().ExpectedStorageNodes))
	}
	if err := cluster.WaitForPartitionTable(ctx); err != nil {
		return Result{}, err
	}
	j.ReportStep("Restoring the content.")
	result := Result{Point: j.Point.Summary, HistoryID: cluster.Map().HistoryID}
	if result.MissingBlockCount, err = j.restoreBlocks(ctx, cluster, target, isResumed); err != nil {
		return Result{}, err
	}
	result.OperatorUser, err = j.finishRestore(ctx, pool, cluster, target)
	return result, err
}

func (j *Job) restoreMetadata(ctx context.Context, pool *rpc.Pool, cluster *admin.Operator, target Target) (isResumed bool, err error) {
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if isResumed, err = cluster.IsInitialized(stepContext); err != nil {
		return false, err
	}
	if !isResumed {
		j.ReportStep("Restoring the metadata.")
		source := metadata.RestoreSource{PointID: j.Point.ID, GroupCount: j.Point.GetGroupCount(), ReadGroup: j.Point.ReadGroupChunks}
		err := metadata.RestoreOntoNewNodes(ctx, pool, target.Spec, source, target.FormerNodes)
		// A restarted node shows its map only once it has applied its log.
		if isResumed = rpc.GetCode(err) == rpc.GetCode(metadata.ErrAlreadyBootstrapped); err != nil && !isResumed {
			return false, err
		}
	}
	stepContext, cancel = context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	switch current, err := cluster.Refresh(stepContext); {
	case err != nil:
		return false, err
	case current.GetPendingRestore() == "":
		return false, ErrNotEmpty
	case current.GetPendingRestore() != j.Point.ID:
		return false, fmt.Errorf("these nodes are being restored from point %s, and not %s; select that point, or empty their data directories", current.GetPendingRestore(), j.Point.ID)
	}
	return isResumed, nil
}

func (j *Job) restoreBlocks(ctx context.Context, cluster *admin.Operator, target Target, isResumed bool) (missingCount int64, err error) {
	runtime := &node.Runtime{NewPool: target.NewPool, Settings: new(settings.Store), Metrics: prometheus.NewRegistry()}
	// The restore host's link carries each block once.
	if err := runtime.Settings.Replace(map[string]string{chain.WriteTopology.Key: string(chain.TopologyChain)}); err != nil {
		return 0, err
	}
	blocks := chain.NewClient(runtime, cluster)
	defer blocks.Close()
	damagedCount, damage, err := j.content.CopyBlocks(workclass.NewContext(ctx, workclass.Bulk), storageDestination{blocks, isResumed}, &j.Progress)
	if err == nil && damagedCount > 0 && !j.AllowsDamage {
		err = fmt.Errorf("%w: %d blocks were not restored; %w", ErrDamaged, damagedCount, damage)
	}
	return j.content.MissingBlockCount + damagedCount, err
}

func (j *Job) finishRestore(ctx context.Context, pool *rpc.Pool, cluster *admin.Operator, target Target) (operatorUser string, err error) {
	grants, err := j.Point.ListRevocations(ctx)
	if err != nil {
		return "", err
	}
	laterGrants, err := j.Point.ListLaterRevocations(ctx)
	if err != nil {
		return "", err
	}
	grants = append(grants, laterGrants...)
	if err := retryStep(ctx, func(error) bool { return true }, func(ctx context.Context) error {
		return revocations.RestoreGrants(ctx, pool, cluster.Map(), grants)
	}); err != nil {
		return "", err
	}
	if j.Point.PurgedBlockCount > 0 { // Some of them may belong to unfinished uploads, which no revocation names.
		current := cluster.Map()
		shards := shard.NewClient(pool, cluster.Router(), func() shard.Cluster { return shard.NewCluster(current) })
		if err := shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error {
			return shards.ExpirePages(ctx, shardIndex, j.Point.StartTime.AddDate(100, 0, 0))
		}); err != nil {
			return "", fmt.Errorf("discard the unfinished uploads: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if operatorUser, err = j.admitOperator(ctx, cluster, target, revocations.SelectRepeatedGrants(grants, cluster.Map())); err != nil {
		return "", fmt.Errorf("add the administrator's token: %w", err)
	}
	return operatorUser, cluster.FinishRestore(ctx)
}

// admitOperator gives the operator a token that works after the repetition of revoked, and returns its user. A gateway that has
// kept its data directory may know later revocations, which may be an attacker's, so the token is new and the user's rights are retained.
func (j *Job) admitOperator(ctx context.Context, cluster *admin.Operator, target Target, revoked []accounts.Grant) (name string, err error) {
	token := target.Spec.AdministratorToken
	if !target.HasNewAuthority {
		token = accounts.NewToken()
		if err := target.StoreToken(token); err != nil {
			return "", err
		}
	}
	user, err := cluster.FindAdministrator(ctx, token, revoked)
	if user == nil && err == nil {
		if err = cluster.AddOperatorToken(ctx, token, revoked); err == nil {
			user, err = cluster.FindAdministrator(ctx, token, nil)
		}
	}
	if err != nil || user == nil {
		return "", cmp.Or(err, errors.New("the new token has no administrator's rights"))
	}
	return user.Name, cluster.RetainGrants(ctx, revocations.ListAdministratorDigests(user))
}

// retryStep repeats step for stepTimeout after its first failure. An attempt has its own timeouts, and may take long on a slow link.
func retryStep(ctx context.Context, isRetryable func(error) bool, step func(context.Context) error) error {
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(stepTimeout) })
	return retry.Do(ctx, retryDelay, func(err error) bool { return isRetryable(err) && time.Now().Before(getDeadline()) }, func() error { return step(ctx) })
}

// storageDestination implements repository.Destination.
type storageDestination struct {
	blocks    *chain.Client
	isResumed bool
}

func isTransient(err error) bool {
	return errors.Is(err, chain.ErrUnavailable) || errors.Is(err, chain.ErrOverloaded)
}

func (d storageDestination) FindMissingBlocks(ctx context.Context, refs block.List) (map[block.Hash]bool, error) {
	isMissing := map[block.Hash]bool{}
	if !d.isResumed {
		for _, ref := range refs {
			isMissing[ref.Hash] = true
		}
		return isMissing, nil
	}
	return isMissing, retryStep(ctx, isTransient, func(ctx context.Context) error {
		result, err := d.blocks.Pin(ctx, refs, chain.PinFromMemory)
		for _, hash := range result.Missing {
			isMissing[hash] = true
		}
		return err
	})
}

func (d storageDestination) WriteBlocks(ctx context.Context, blocks []block.Block) error {
	checked := make([]chain.Block, len(blocks))
	for index, restored := range blocks {
		if checked[index] = chain.NewBlock(restored.Data); checked[index].Hash != restored.Hash {
			return fmt.Errorf("block %s of the repository has hash %s", restored.Hash, checked[index].Hash)
		}
	}
	err := retryStep(ctx, isTransient, func(ctx context.Context) error {
		_, err := d.blocks.Write(ctx, checked)
		return err
	})
	if err != nil {
		return fmt.Errorf("write blocks to the storage nodes: %w", err)
	}
	return nil
}
