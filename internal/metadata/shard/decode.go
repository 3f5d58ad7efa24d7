package shard

import (
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// convertAll never returns nil, so that an empty result is an array in JSON.
func convertAll[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}

// getOnlyElement passes on a non-nil err, so that it can wrap a call.
func getOnlyElement[T any](elements []T, err error) (element T, _ error) {
	if err != nil {
		return element, err
	}
	if len(elements) != 1 {
		return element, fmt.Errorf("shard response has %d values of type %T, expected 1", len(elements), element)
	}
	return elements[0], nil
}

func decodeOnlyFile(answer *journalpb.Answer) (api.FileInfo, error) {
	encoded, err := getOnlyElement(answer.Entries, nil)
	if err != nil {
		return api.FileInfo{}, err
	}
	return wire.DecodeFile(encoded)
}

func decodeContents(compactContents []*journalpb.Content) ([]Content, error) {
	contents := make([]Content, len(compactContents))
	for index, compact := range compactContents {
		content := &contents[index]
		copy(content.ID[:], compact.ContentId)
		blocks, err := block.UnpackList(compact.Blocks)
		if err != nil {
			return nil, err
		}
		if compact.Paged == nil {
			content.Blocks, content.BlockCount = blocks, len(blocks)
			continue
		}
		pageHashes := journalpb.UnpackHashes(compact.Paged.PageHashes)
		if len(pageHashes) != len(compact.Paged.PageSizes) {
			return nil, fmt.Errorf("content %s has %d page hashes and %d page sizes", content.ID, len(pageHashes), len(compact.Paged.PageSizes))
		}
		content.BlockCount = int(compact.Paged.BlockCount)
		for pageIndex, hash := range pageHashes {
			content.Pages = append(content.Pages, PageRef{Hash: hash, Size: compact.Paged.PageSizes[pageIndex]})
		}
	}
	return contents, nil
}
