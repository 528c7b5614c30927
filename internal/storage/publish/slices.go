package publish

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// CommitSlices implements table.Config.CommitChange.
func (p *Publisher) CommitSlices(ctx context.Context, transaction *catalog.Transaction, change catalog.Change) error {
	change.MeasureCredit = p.config.Merger.NewPublicationCredit()
	change.Published = selectForgottenIDs(transaction, change.Sources)
	countOutput := func() { p.config.Metrics.AddOutput(merge.Output{Objects: change.Add}) }
	return p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput)
}
