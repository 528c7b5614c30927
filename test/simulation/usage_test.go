package simulation

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/module"
	"ringlog/internal/status"
	"ringlog/internal/usage"
)

// getLineBytes returns the size of the line of the entry with index.
func (w *world) getLineBytes(index int) int {
	const indexBytes = 4
	if !w.checksUsage {
		return indexBytes
	}
	return []int{indexBytes, 5, 2000, 7, 60}[index%5]
}

// readIrrevocableDeletions implements compactor.Config.ReadIrrevocableDeletions.
func (w *world) readIrrevocableDeletions(_ context.Context, tenant string) (model.Deletions, error) {
	if retention := w.getRetention(tenant); retention > 0 {
		expired := model.TimeRange{Min: math.MinInt64, Max: w.getTime().Add(-retention).UnixNano()}
		return model.Deletions{{Query: model.AllStreamsQuery, TimeRange: expired, IsRetention: true}}, nil
	}
	return w.deletions[tenant], nil
}

// classifiedBucket gives the failed reads of data objects the code with which the S3 client reports them.
type classifiedBucket struct{ bucket.Bucket }

func (b classifiedBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	return classifyTimeout(b.Bucket.ReadRange(ctx, key, offset, dst))
}

func (b classifiedBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	data, etag, err := b.Bucket.Get(ctx, key, cached)
	return data, etag, classifyTimeout(err)
}

func classifyTimeout(err error) error {
	if errors.Is(err, errTimeout) {
		return status.Errorf(status.Unavailable, "%w", err)
	}
	return err
}

// usageChecker samples the usage with the product's service, which has a bucket of its own for the days.
type usageChecker struct {
	*faultInjector
	module.Router
	meter    *usage.Service
	handlers map[string]module.Handler
	// isBillable marks the entries that a manifest has listed before any deletion or retention selected them.
	isBillable map[int]bool
}

func (c *usageChecker) IsUsageOwner(context.Context) bool    { return true }
func (c *usageChecker) CountNodes() int                      { return 1 }
func (c *usageChecker) PublishCluster(context.Context) error { return nil }

func (c *usageChecker) MeasureBatch(ctx context.Context, tenants []string) (usage.BatchResult, error) {
	return c.meter.MeasureTenants(ctx, tenants)
}

func (c *usageChecker) HandleTenantRead(string, module.TenantHandler) {}

func (c *usageChecker) HandleOperator(pattern string, handler module.Handler, _ ...string) {
	c.handlers[pattern] = handler
}

// sampleIngestedBytes returns the sum of the tenant's days.
func (c *usageChecker) sampleIngestedBytes(tenant string) (ingestedBytes int64) {
	request, response := httptest.NewRequest(http.MethodGet, "/?tenant="+tenant, nil), httptest.NewRecorder()
	c.checkError(c.handlers["POST /admin/usage/sample"](httptest.NewRecorder(), request))
	c.checkError(c.handlers["GET /admin/usage"](response, request))
	var rows []usage.Row
	c.checkError(json.Unmarshal(response.Body.Bytes(), &rows))
	for _, row := range rows {
		ingestedBytes += row.IngestedBytes
	}
	return ingestedBytes
}

// checkUsage requires that the tenant is billed for no more than the distinct lines that were sent. Unless its manifest was rebuilt
// or a node has logged an omission, it must be billed for all of isBillable.
func (c *usageChecker) checkUsage(tenant string) {
	if c.damagedDocuments[catalog.ManifestKey(tenant)] {
		return
	}
	merged := block.Merge(c.openManifest(tenant), block.ScanOptions{TimeRange: model.AllTime})
	defer merged.Close()
	for merged.Next() {
		for _, stored := range merged.Run().Entries {
			if e := c.entries[binary.LittleEndian.Uint32(stored.Line)]; !c.isExpired(e) {
				c.isBillable[e.index] = true
			}
		}
	}
	var minBytes, maxBytes int64
	for _, e := range c.entries {
		if e.tenant != tenant {
			continue
		}
		if maxBytes += int64(c.getLineBytes(e.index)); c.isBillable[e.index] {
			minBytes += int64(c.getLineBytes(e.index))
		}
	}
	manifest, err := c.checkerCatalog.ReadManifest(context.Background(), tenant)
	if c.checkError(errors.Join(err, merged.Err())); err != nil {
		return
	}
	if manifest.GetIngestionCounter().ResetVersion != 0 {
		c.countEvent(rebuiltUsageEvent)
		minBytes = 0
	} else if c.eventCounts[omissionEvent+tenant] > 0 {
		minBytes = 0
	} else {
		c.countEvent(completeUsageEvent)
	}
	if actual := c.sampleIngestedBytes(tenant); actual < minBytes || actual > maxBytes {
		c.fail("tenant %s is billed for %d bytes, expected %d to %d", tenant, actual, minBytes, maxBytes)
	}
}

const (
	omissionEvent      = "the usage omits lines of tenant "
	rebuiltUsageEvent  = "a sample follows a rebuild"
	completeUsageEvent = "a sample must have all billable lines"
)

// omissionCounter counts the log records that report an omission from the usage.
type omissionCounter struct{ *world }

func (omissionCounter) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}
func (c omissionCounter) WithAttrs([]slog.Attr) slog.Handler { return c }
func (c omissionCounter) WithGroup(string) slog.Handler      { return c }

func (c omissionCounter) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if attribute.Key == "tenant" && strings.HasPrefix(record.Message, "the usage omits") {
			c.countEvent(omissionEvent + attribute.Value.String())
		}
	}
	return nil
}

func configureUsageChecks(w *world) {
	w.checksUsage, w.retention = true, w.drawDuration(3*time.Second, 20*time.Second)
}

// startUsageChecks resends entries of any age, as clients and returning nodes do, rebuilds a manifest, and checks the usage of each tenant.
func (f *faultInjector) startUsageChecks() (checkFinalUsage func()) {
	c := &usageChecker{faultInjector: f, handlers: map[string]module.Handler{}, isBillable: map[int]bool{}}
	config := usage.Config{
		Store: f.checkerCatalog.Store, Cluster: c, Now: f.getTime, Logger: discardingLogger,
		ReadConfirmedTime: func(context.Context) (time.Time, error) { return f.getTime(), nil },
		GetLastRemovedTimestamp: func(tenant string) int64 {
			deletions, _ := f.readIrrevocableDeletions(context.Background(), tenant)
			return deletions.GetTimeRange().Max
		},
	}
	c.meter = usage.New(config)
	config.Store = catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory()})
	usage.New(config).RegisterRoutes(c)
	sender := f.newClient(0)
	f.repeatUntilHealed(250*time.Millisecond, func() {
		if len(f.entries) > 0 {
			resent := drawElement(f.random, f.entries[f.random.IntN(len(f.entries)):]...)
			f.startTask(sender.process, func() { _ = sender.pushEntry(resent) })
		}
	})
	f.schedule(nil, f.drawDuration(faultPeriod/2, faultPeriod), func() {
		if key := catalog.ManifestKey(drawElement(f.random, tenants...)); !f.damagedDocuments[key] && len(f.listKeys(key)) > 0 {
			f.damagedDocuments[key] = true
			f.rebuildDocument(key)
		}
	})
	checkAllTenants := func() {
		for _, tenant := range tenants {
			c.checkUsage(tenant)
		}
	}
	f.repeatUntilHealed(2*time.Second, checkAllTenants)
	return checkAllTenants
}

func TestRandomFaultsNeverBillALineTwice(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{}
	for index := range max(*seedCount/10, 2) {
		w := runConfiguredSeed(*firstSeed+index, configureUsageChecks, (*faultInjector).startDeletions, (*faultInjector).startUsageChecks)
		if w.violation != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, w.violation)
		}
		for _, name := range []string{purgeEvent, "retention has removed an entry", rebuiltUsageEvent, completeUsageEvent} {
			eventCounts[name] += w.eventCounts[name]
		}
	}
	t.Log(eventCounts)
	for name, count := range eventCounts {
		if count == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("in no seed %s", name)
		}
	}
}
