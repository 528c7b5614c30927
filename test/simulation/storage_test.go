package simulation

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/table"
	"ringlog/internal/version"
)

// expiringTenant is the only tenant with a retention.
const expiringTenant = "c"

func (w *world) getRetention(tenant string) time.Duration {
	if tenant == expiringTenant {
		return w.retention
	}
	return 0
}

func (w *world) drawIncarnation() (incarnation model.Incarnation) {
	binary.LittleEndian.PutUint64(incarnation[:], w.random.Uint64())
	return incarnation
}

func (w *world) sleepInEnvironment(_ context.Context, duration time.Duration) error {
	w.sleep(duration)
	return nil
}

// newCatalog returns the catalog of one process. announceRing is nil unless that is a node.
func (w *world) newCatalog(now func() time.Time, peers catalog.Peers, announceRing func(ring.Stored)) *catalog.Catalog {
	var store bucket.Bucket = w.bucket
	if w.checksUsage {
		store = classifiedBucket{store}
	}
	return catalog.New(catalog.Config{
		IsFeatureActive: func(version.Feature) bool { return true },
		Bucket:          store, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 3, Children: 2},
		Environment: &catalog.Environment{
			Incarnation: w.drawIncarnation(), Random: w.random.Uint64, Now: now, Sleep: w.sleepInEnvironment,
			Runner: parallel.Runner{IsSequential: true},
		},
		ShareRead: w.newReadSharer(), Peers: peers,
		RaiseMark: func(ctx context.Context) error {
			stored, err := ring.AdvanceVersion(ctx, w.bucket, ring.Stored{})
			if err == nil && announceRing != nil && stored.Ring != nil {
				announceRing(stored)
			}
			return err
		},
	})
}

// newReadSharer returns an implementation of catalog.Config.ShareRead.
func (w *world) newReadSharer() catalog.ReadSharer {
	type sharedRead struct {
		manifest *catalog.Manifest
		err      error
		waiters  []func()
	}
	reads := map[string]*sharedRead{}
	return func(ctx context.Context, key string, read func(context.Context) (*catalog.Manifest, error)) (*catalog.Manifest, error) {
		if running := reads[key]; running != nil {
			w.countEvent("queries share a manifest read")
			w.await(func(resume func()) { running.waiters = append(running.waiters, resume) })
			return running.manifest, running.err
		}
		own := &sharedRead{}
		reads[key] = own
		own.manifest, own.err = read(ctx)
		delete(reads, key)
		for _, resume := range own.waiters {
			resume()
		}
		return own.manifest, own.err
	}
}

// newStorage returns a storage service that owns every job, since safety must not depend on ownership.
func (n *node) newStorage() *compactor.Compactor {
	w := n.world
	return compactor.New(compactor.Config{
		Store: n.catalog.Store, NodeID: n.member.ID, IsOwner: func(string) bool { return true }, Logger: slog.New(omissionCounter{w}),
		CompactionInterval: w.compactionInterval, DeletionDelay: w.deletionDelay, ReadConfirmedTime: n.clock.ConfirmTime,
		Cluster: storageCluster{n}, ReadRecords: n.readRecords,
		GetTables:         func() *table.Service { return n.tables },
		PackedTenantBytes: packedTenantBytes, ReadIrrevocableDeletions: w.readIrrevocableDeletions,
		RecordCutoff:  w.recordCutoff,
		ReadRetention: func(_ context.Context, tenant string) (time.Duration, error) { return w.getRetention(tenant), nil },
	})
}

// getMaintenanceJobs returns the jobs that may start on any node at any time.
func (n *node) getMaintenanceJobs() []func(context.Context) error {
	w := n.world
	return []func(context.Context) error{
		n.storage.Maintain,
		n.storage.CollectGarbage,
		func(ctx context.Context) error {
			return n.storage.RunTask(ctx, compactor.Task{
				Tenants: []string{drawElement(w.random, tenants...)}, DeletionDelay: drawElement(w.random, 0, w.deletionDelay),
			})
		},
		n.storage.PublishAll,
	}
}

// runMaintenance performs one random job. Its errors are those of the injected faults.
func (n *node) runMaintenance() {
	_ = drawElement(n.world.random, n.getMaintenanceJobs()...)(context.Background())
}

func (n *node) startStorageJob(job func()) {
	n.world.storageJobs = append(n.world.storageJobs, n.world.startTask(n.process, job).execution)
}
