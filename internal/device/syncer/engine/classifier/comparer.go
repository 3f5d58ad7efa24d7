package classifier

import (
	"context"
	"log/slog"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// maxFailedComparisonCount ends the attempts for a file that changes faster than it is read, or whose earlier versions are unavailable.
const maxFailedComparisonCount = 3

// Comparer starts the jobs that compare saves, and counts their failures.
type Comparer struct {
	Logger *slog.Logger
	Jobs   interface {
		StartClassification(ctx context.Context, node *tree.Node, classification *transfer.Classification, onCompletion func(*tree.Node, *transfer.File))
	}

	failureCounts map[*tree.Node]int
}

func (c *Comparer) canCompare(node *tree.Node) bool {
	return c.failureCounts[node] < maxFailedComparisonCount && !node.NeedsHash()
}

func (c *Comparer) forgetNode(node *tree.Node) { delete(c.failureCounts, node) }

// startComparison returns workqueue.ErrPostponed. If the lane of the job is full, a later pass starts it.
func (c *Comparer) startComparison(ctx context.Context, node *tree.Node, classification *transfer.Classification, onSuccess func(*tree.Node, *transfer.File)) error {
	c.Jobs.StartClassification(ctx, node, classification, func(node *tree.Node, file *transfer.File) {
		if file.Err != nil {
			if c.failureCounts == nil {
				c.failureCounts = map[*tree.Node]int{}
			}
			c.failureCounts[node]++
			return
		}
		if err := file.Classification.Err; err != nil {
			c.Logger.Info("cannot compare a save with the revision that it replaces", "path", file.Path, "error", err)
		}
		onSuccess(node, file)
	})
	return workqueue.ErrPostponed
}
