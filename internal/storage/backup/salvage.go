package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/layout"
	"ringlog/internal/tenant"
)

// Salvage makes a copy of a bucket that has no inventory a cluster of its own, in place, and returns the cluster ID. It keeps
// every line that the copy has, but cannot know what the copy lacks. Unless isForced, it refuses a bucket that is in use or
// not provably a copy.
func Salvage(ctx context.Context, copied *bucket.Client, isForced bool, reporter *Reporter) (clusterID string, _ error) {
	checkUnused := func(isCopy bool) error {
		if isForced {
			return nil
		}
		if !isCopy {
			return errors.New("the bucket may be a cluster's own, and not a copy: it is bound to no other location, or that " +
				"does not answer; if no node uses it, pass --force")
		}
		// Another bucket name may still be an alias of the original.
		return CheckLeaseUnchanged(ctx, copied, leaseRenewalTimeout, reporter)
	}
	return identity.Restore(ctx, copied, identity.SalvageSource, checkUnused, func(store bucket.Bucket, clusterID string) error {
		if err := salvageSettings(ctx, store, reporter); err != nil {
			return err
		}
		settings := tenant.NewRegistry(store)
		if err := settings.Refresh(ctx); err != nil {
			return err
		}
		config := compactor.Config{ReadIrrevocableDeletions: func(_ context.Context, id string) (model.Deletions, error) {
			return append(settings.GetLifecycle(id).ListIrrevocableDeletionsWithTimes(), settings.GetExpiryDeletions(id)...), nil
		}}
		if err := runCompactorWithConfig(store, config, func(storage *compactor.Compactor) error { return salvageCatalog(ctx, storage, reporter) }); err != nil {
			return err
		}
		for _, area := range layout.Areas {
			if area.FinishSalvage == nil {
				continue
			}
			if err := area.FinishSalvage(ctx, store); err != nil {
				return err
			}
		}
		recoveryState, err := ring.ReadRecoveryStateOfCopy(ctx, store)
		if err != nil {
			return err
		}
		if err := RecordMissingObjects(ctx, store, recoveryState, reporter); err != nil {
			return err
		}
		return ring.Reset(ctx, store, clusterID, 0)
	})
}

func salvageSettings(ctx context.Context, store bucket.Bucket, reporter *Reporter) error {
	if err := tenant.NewRegistry(store).CompleteCopy(ctx); err != nil {
		return err
	}
	if err := suspendUnrecordedRetentions(ctx, store, reporter); err != nil {
		return err
	}
	if err := restoreDeletions(ctx, store, nil, reporter); err != nil {
		return err
	}
	return requireTokenConfirmation(ctx, store, reporter)
}

func salvageCatalog(ctx context.Context, storage *compactor.Compactor, reporter *Reporter) error {
	report, err := storage.CompleteCopy(ctx)
	if err != nil {
		return err
	}
	for _, rebuilt := range report.RebuiltTenants {
		reporter.Printf("The copy had no manifest of tenant %q, or an outdated one, so its unlisted objects were added.", rebuilt)
	}
	for _, damage := range report.Damage {
		reporter.Printf("Warning: the manifest of tenant %q may lack newer objects, so its queries fail until you start the nodes, and run "+
			"'ringlog admin rebuild %s'. The cause: %v.", damage.Tenant, catalog.ManifestKey(damage.Tenant), damage.Err)
	}
	for _, key := range report.MissingKeys {
		reporter.Printf("Object %s is missing, as after a backup that ended early. Queries that need it fail until you copy it "+
			"again, or run 'ringlog admin abandon-object', which keeps those of its lines that older objects of the copy have.", key)
	}
	for _, key := range report.CorruptKeys {
		if !slices.Contains(report.UnresolvedKeys, key) {
			reporter.Printf("Object %s is corrupt; copy it again if you can. Once the nodes run, 'ringlog admin verify' shows "+
				"whether they need it.", key)
		}
	}
	if len(report.UnresolvedKeys) > 0 {
		return fmt.Errorf("the restore is unfinished, because no other object provably has the lines of these corrupt ones: %s; "+
			"copy each again, or delete it from the copy to give up the lines that only it has, and repeat this command",
			strings.Join(report.UnresolvedKeys, ", "))
	}
	return nil
}

// RecordMissingObjects precedes a rebuild of the ring. That forgets the partitions of the stop markers, which may be the only
// evidence of a missing level-0 object. If listings end early, the ring may also be the only evidence of a partition with stored ones.
func RecordMissingObjects(ctx context.Context, store bucket.Bucket, recoveryState *ring.RecoveryState, reporter *Reporter) error {
	if err := openCatalog(store).CreateMissingLedgers(ctx); err != nil {
		return err
	}
	return runCompactor(store, func(storage *compactor.Compactor) error {
		keys, err := storage.RecordMissingNotices(ctx, recoveryState.ListStoppedNotices())
		for _, key := range keys {
			reporter.Printf("Object %s was found missing, and is not published. Searches get 503 until it is stored again, or you "+
				"start the nodes and run 'ringlog admin abandon-object'.", key)
		}
		return err
	})
}
