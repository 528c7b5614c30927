package simulation

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
)

// client is a distributor and a querier. It learns of new ring versions only from replies, and after a failed push.
type client struct {
	ringFollower
	quorum    *quorum.Client
	snapshots *snapshot.Reader
	// listingDelays holds the pauses that follow the next listings.
	listingDelays []time.Duration
}

func (w *world) newClient(index int) *client {
	c := &client{ringFollower: ringFollower{process: &process{host: firstClientHost + index}, world: w, stored: w.readRing()}}
	c.quorum = quorum.NewClientWithEnvironment(quorumEnvironment{w}, c, w.drawIncarnation())
	c.snapshots = c.newSnapshotReader(w.getTime)
	return c
}

func (c *client) newSnapshotReader(now func() time.Time) *snapshot.Reader {
	w := c.world
	return snapshot.NewReader(snapshot.Config{
		Catalog: w.newCatalog(now, c.getRecentPeers(), nil), Logger: discardingLogger, CountReplan: func() { w.countEvent("a query replans") },
	})
}

// writeEntry makes one attempt to store e in p, under the client's ring.
func (c *client) writeEntry(e *entry, p ring.Partition) error {
	r, lossCount, lostQuorumCount := c.stored.Ring, e.lossCount, len(e.lostQuorums)
	err := c.quorum.Append(context.Background(), r, p, quorum.Record{
		Tenant: e.tenant, Placement: r.GetWritePlacement().Number, EntryCount: 1, Payload: e.payload,
		TimeRange:     model.TimeRange{Min: e.timestamp - int64(e.batchSpan), Max: e.timestamp},
		IsLargeTenant: c.world.random.Float64() < c.world.largeRecordRate,
	})
	if err == nil && c.world.entries[e.index].isAcknowledged && slices.Contains(e.lostQuorums[lostQuorumCount:], p.ID) {
		// The replies have outlasted their disks. The checks continue with the partition of the earlier acknowledgement.
		c.world.countEvent("a lost quorum acknowledges a resent entry")
	} else if err == nil {
		e.mayBeLost = e.mayBeLost && (e.isAcknowledged || e.lossCount > lossCount)
		c.world.acknowledgeEntry(e, p)
	}
	return err
}

// pushEntry tries to store e in a few partitions of its tenant's shard.
func (c *client) pushEntry(e *entry) (err error) {
	for range 3 {
		_, shard := c.stored.Ring.GetWriteShard(e.tenant)
		if err = c.writeEntry(e, drawElement(c.world.random, shard...)); err == nil {
			return nil
		}
		_ = c.refreshRing() // The next attempt uses whichever ring the client has.
	}
	return err
}

// runQuery checks that a successful query returns every entry that was acknowledged before it started.
func (c *client) runQuery(tenant string, timeRange model.TimeRange) error {
	ctx, w := context.Background(), c.world
	expected := w.getAcknowledged(tenant, timeRange)
	tracker, err := c.snapshots.TrackSources(ctx, snapshot.Request{
		Tenant: tenant, TimeRange: timeRange,
		List: func(ctx context.Context) (quorum.Listing, error) {
			if len(c.listingDelays) > 0 {
				defer w.sleep(c.listingDelays[0])
				c.listingDelays = c.listingDelays[1:]
			}
			return c.quorum.List(ctx, tenant, timeRange, math.MaxInt, nil)
		},
	})
	if err != nil {
		return err
	}
	// After a replan, a log query keeps what it has read, and a metric query starts again.
	keepsSources := w.drawChance(0.5)
	var running *scan
	if err := tracker.RunWithReplans(ctx, func(sources *snapshot.Snapshot) error {
		if running == nil || !keepsSources {
			running = &scan{world: w, readRecords: map[quorum.RecordKey]bool{}, readSections: map[string]bool{}}
		}
		return running.readSources(sources)
	}); err != nil {
		return err
	}
	w.countEvent("a query succeeds")
	w.checkResult("a query", tenant, timeRange, expected, running.sources)
	return nil
}

// scan holds the sources that a query has read.
type scan struct {
	*world
	readRecords  map[quorum.RecordKey]bool
	readSections map[string]bool
	sources      []block.Source
}

func (s *scan) readSources(sources *snapshot.Snapshot) error {
	for _, holder := range sources.Ring.Nodes {
		s.fetchRecords(holder, slices.DeleteFunc(slices.Clone(sources.Records), func(record *quorum.ListedRecord) bool {
			return !slices.Contains(record.Holders, holder.ID) || s.readRecords[record.GetKey()]
		}))
	}
	if slices.ContainsFunc(sources.Records, func(record *quorum.ListedRecord) bool { return !s.readRecords[record.GetKey()] }) {
		return &snapshot.StaleError{Message: "no holder has returned a record"}
	}
	for _, section := range sources.Sections {
		key := section.Key
		if s.readSections[key] {
			continue
		}
		source, err := s.openSection(key, section.Summary)
		if errors.Is(err, bucket.ErrNotFound) {
			return &snapshot.StaleError{ObjectKey: key, Message: err.Error()}
		} else if err != nil {
			return err
		}
		s.readSections[key] = true
		s.sources = append(s.sources, source)
	}
	return nil
}

func (s *scan) fetchRecords(holder ring.Node, records []*quorum.ListedRecord) {
	if len(records) == 0 {
		return
	}
	// After a timeout, the records stay unread.
	payloads, _ := awaitNode(s.world, readMessage, holder.GetPeer(), func(n *node) [][]byte {
		payloads := make([][]byte, len(records))
		for index, record := range records {
			for _, fetched := range n.getReplica(record.Partition).fetchHeld(record.ID).Records {
				payloads[index] = fetched.Payload
			}
		}
		return payloads
	})
	for index, payload := range payloads {
		if payload != nil {
			s.readRecords[records[index].GetKey()] = true
			s.sources = append(s.sources, block.NewRecordSource(payload))
		}
	}
}
