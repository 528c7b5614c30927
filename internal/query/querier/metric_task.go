package querier

import (
	"context"
	"errors"

	"ringlog/internal/logql"
)

type aggregationParameters struct {
	Cell  *cellParameters `cbor:"1,keyasint"`
	Steps logql.Steps     `cbor:"2,keyasint"`
}

// aggregationResult has exactly one field set. See errNeedsBodies, errNeedsCells and errCellTooLarge.
type aggregationResult struct {
	Partial     []byte `cbor:"1,keyasint"`
	NeedsBodies bool   `cbor:"2,keyasint"`
	NeedsCells  bool   `cbor:"3,keyasint"`
	IsTooLarge  bool   `cbor:"4,keyasint"`
}

func (t *task) aggregateCell(ctx context.Context, parameters *aggregationParameters) (aggregationResult, error) {
	pipeline, leaf, err := parameters.Cell.Pipeline.parse()
	if err != nil {
		return aggregationResult{}, err
	}
	leaf = leaf.WithoutDecidedFilters() // A leaf with a line filter takes the default case, whose scan applies it.
	partial := leaf.NewPartial(parameters.Steps, t.getLimits(t.newCheckpoint(ctx)))
	switch {
	case parameters.Cell.Slice != nil:
		err = t.countSlice(ctx, parameters.Cell, leaf, partial)
	case !parameters.Cell.WithBodies:
		err = t.countCell(ctx, parameters.Cell, leaf, partial)
	default:
		options := newScanOptions(pipeline, parameters.Cell.Cell)
		needsLines, needsMetadata := getNeededColumns(leaf.Pipeline)
		options.SkipLines, options.SkipMetadata, options.SkipIdentity = !needsLines, !needsMetadata, true
		err = t.scanCell(ctx, parameters.Cell, options, partial.Add)
	}
	var result aggregationResult
	switch {
	case errors.Is(err, errNeedsCells):
		result.NeedsCells, err = true, nil
	case errors.Is(err, errNeedsBodies):
		result.NeedsBodies, err = true, nil
	case errors.Is(err, errCellTooLarge):
		result.IsTooLarge, err = true, nil
	case err == nil:
		result.Partial, err = partial.MarshalBinary()
	}
	return result, err
}
