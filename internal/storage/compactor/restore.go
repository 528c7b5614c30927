package compactor

import (
	"context"
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// CopyReport is the result of CompleteCopy.
type CopyReport struct {
	// RebuiltTenants had objects, but no manifest.
	RebuiltTenants []string
	// CorruptKeys names the corrupt level-0 objects.
	CorruptKeys []string
}

// CompleteCopy makes the catalog in a backup of a running cluster consistent, before any node uses it. A backup copies
// the data after the manifests and their markers, so it lacks the manifest of a tenant that was first published in
// between, and the markers may lack deferrals.
func (c *Compactor) CompleteCopy(ctx context.Context) (report CopyReport, err error) {
	tenants, err := c.store.ListTenantsWithoutDocuments(ctx)
	if err != nil {
		return report, err
	}
	for _, tenant := range tenants {
		// A corrupt object leaves only its tenant damaged.
		if err := c.RebuildManifest(ctx, tenant); err == nil {
			report.RebuiltTenants = append(report.RebuiltTenants, tenant)
		} else if !errors.Is(err, block.ErrCorrupt) {
			return report, err
		}
	}
	err = c.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		corruptKeys, err := c.resetLedger(ctx, stored)
		report.CorruptKeys = append(report.CorruptKeys, corruptKeys...)
		return err
	})
	if err != nil {
		return report, err
	}
	if tenants, err = c.store.ListDeferredTenants(ctx); err != nil {
		return report, err
	}
	return report, c.environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) error {
		return c.store.RecordDeferral(ctx, tenants[index])
	})
}

// resetLedger removes the intact ones of a partition's stored level-0 objects from its ledger, and returns the keys of the
// others. Nothing shows whether the ledger was copied before the manifests, so it does not prove that they cover an object.
// A second publication only adds copies, which compaction removes.
//
// No tenant of a restored cluster is served until the ledgers list every object. A corrupt one therefore stays listed, or
// has its sections deferred. Only a corrupt footer, which hides the affected tenants, needs an operator.
func (c *Compactor) resetLedger(ctx context.Context, stored []catalog.Level0Info) (corruptKeys []string, err error) {
	sections, isCorrupt := make([][]model.Section, len(stored)), make([]bool, len(stored))
	err = c.environment.RunUntilError(ctx, len(stored), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		footer, err := c.verifyLevel0Object(ctx, stored[index])
		if !errors.Is(err, block.ErrCorrupt) {
			return err
		}
		sections[index], isCorrupt[index] = footer, true
		return nil
	})
	if err != nil {
		return nil, err
	}
	var intact model.IDSet
	for index, info := range stored {
		if isCorrupt[index] {
			corruptKeys = append(corruptKeys, info.Key)
		} else {
			intact.Add(info.ID)
		}
	}
	partition := stored[0].Partition
	if err := catalog.RetryConflicts(func() error { return c.store.UnmarkPublished(ctx, partition, intact) }); err != nil {
		return nil, err
	}
	for index, info := range stored {
		if len(sections[index]) > 0 {
			if err := c.DeferObject(ctx, model.Level0Object{Partition: partition, ID: info.ID, Sections: sections[index]}); err != nil {
				return nil, err
			}
		}
	}
	return corruptKeys, nil
}

// verifyLevel0Object decodes every entry of the object. It returns the sections of an intact footer, also with an error.
func (c *Compactor) verifyLevel0Object(ctx context.Context, info catalog.Level0Info) ([]model.Section, error) {
	sections, err := merge.ReadFooter(ctx, c.store.Bucket(), info.Key, info.Size)
	if err != nil {
		return nil, err
	}
	reservation, err := c.config.Memory.Reserve(ctx, memory.Request{Class: memory.Compaction, Bytes: info.Size})
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	// One request serves all sections, of which an object may have thousands.
	data := make([]byte, info.Size)
	if err := c.store.Bucket().ReadRange(ctx, info.Key, 0, data); err != nil {
		return nil, err
	}
	for _, summary := range sections {
		section := merge.Section{Key: info.Key, Summary: summary, Data: data[summary.Offset:][:summary.Length]}
		if _, err := merge.CountEntries(ctx, c.store, []merge.Input{{section}}, model.AllTime); err != nil {
			return sections, err
		}
	}
	return sections, nil
}
