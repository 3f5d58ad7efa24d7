package client

import (
	"context"
	"fmt"
	"os"
	"path"

	"github.com/tessera-drive/tessera/api"
)

// Copy copies the file or directory tree at source to destination.Path.
// destination.Seq is the base revision of a file to replace, or 0. Within a
// namespace no data is transferred. Between namespaces each file passes through
// a temporary file, because a namespace accepts only bytes that it was sent.
func (c *Client) Copy(ctx context.Context, source, destination Location) (TreeResult, error) {
	if source.Seq == 0 {
		namespace, err := c.GetNamespace(ctx, source.Namespace)
		if err != nil {
			return TreeResult{}, err
		}
		source.Seq = namespace.Seq
	}
	root, err := c.statLocation(ctx, source)
	if err != nil {
		return TreeResult{}, err
	}
	state := treeCopy{client: c, source: source, destination: destination}
	if err = state.copyEntry(ctx, root, destination.Path, destination.Seq); err == nil {
		err = state.commitBatch(ctx)
	}
	if err != nil && state.result.OperationCount > 0 {
		err = fmt.Errorf("copy stopped after %d entries: %w", state.result.OperationCount, err)
	}
	return state.result, err
}

type treeCopy struct {
	client              *Client
	source, destination Location
	batch               []api.Operation
	result              TreeResult
}

func (t *treeCopy) copyEntry(ctx context.Context, file api.FileInfo, destinationPath string, baseRevision api.Seq) error {
	operation := api.Operation{Path: destinationPath, BaseRevision: baseRevision}
	switch {
	case file.Kind == api.KindDirectory:
		operation.Op = api.OpMkdir
	case t.source.Namespace == t.destination.Namespace:
		operation.Op, operation.Source, operation.SourceRevision = api.OpCopy, file.Path, t.source.Seq
	case file.Kind == api.KindSymlink:
		operation.Op, operation.Attributes = api.OpSymlink, file.Attributes
	default:
		content, err := t.transferContent(ctx, file)
		if err != nil {
			return err
		}
		operation.Op, operation.Attributes, operation.Blocks, operation.Pages = api.OpPut, file.Attributes, content.Blocks, content.Pages
	}
	if t.batch = append(t.batch, operation); len(t.batch) == treeBatchLength || len(operation.Blocks)+len(operation.Pages) > api.MaxRefsPerCommit/treeBatchLength/2 {
		if err := t.commitBatch(ctx); err != nil {
			return err
		}
	}
	if file.Kind != api.KindDirectory {
		return nil
	}
	return t.client.forEachChild(ctx, Location{t.source.Namespace, file.Path, t.source.Seq}, func(child api.FileInfo) error {
		return t.copyEntry(ctx, child, path.Join(destinationPath, path.Base(child.Path)), 0)
	})
}

func (t *treeCopy) transferContent(ctx context.Context, file api.FileInfo) (Content, error) {
	list, err := t.client.GetBlockList(ctx, t.source.Namespace, file)
	if err != nil {
		return Content{}, err
	}
	spool, err := os.CreateTemp("", "tessera-copy-*")
	if err != nil {
		return Content{}, err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	file.Blocks = list
	if err := t.client.Download(ctx, t.source.Namespace, file, spool); err != nil {
		return Content{}, err
	}
	return t.client.UploadContent(ctx, t.destination.Namespace, list, spool, nil)
}

func (t *treeCopy) commitBatch(ctx context.Context) error {
	if len(t.batch) == 0 {
		return nil
	}
	result, err := t.client.Apply(ctx, t.destination.Namespace, t.batch...)
	if err != nil {
		return err
	}
	t.result = TreeResult{Revision: result.Seq, OperationCount: t.result.OperationCount + len(t.batch)}
	t.batch = nil
	return nil
}
