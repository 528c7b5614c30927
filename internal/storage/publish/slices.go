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

// maxRootRecordRanges bounds the ID ranges of one partition in a root. Each restart of a distributor adds one.
const maxRootRecordRanges = 64

// selectForgottenIDs returns the IDs that the root should forget. That only permits a second copy of their records.
func selectForgottenIDs(transaction *catalog.Transaction, sources []catalog.Source) catalog.Level0Set {
	forgotten := catalog.Level0Set{}
	for _, source := range sources {
		if ids := transaction.GetSourceIDs(source.Partition); len(ids) > maxRootRecordRanges {
			forgotten[source.Partition] = ids
		}
	}
	return forgotten
}
