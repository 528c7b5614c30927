package ingester

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/storage/flush"
	"ringlog/internal/transport"
)

// Storage moves a partition's data to the bucket. *compactor.Compactor implements it.
type Storage interface {
	// CheckRecord verifies the checksums of a payload.
	CheckRecord(payload []byte) error
	Flush(ctx context.Context, partition model.PartitionID, id model.ID, tenants []flush.TenantRecords) (model.Level0Object, error)
	Publish(ctx context.Context, objects []model.Level0Object) error
	PublishSlice(ctx context.Context, partition model.PartitionID, records []*replica.Record, onUpload func()) error
	ListUnpublished(ctx context.Context, partition model.PartitionID) ([]model.Level0Object, error)
	FindLatestTimestamp(ctx context.Context, partition model.PartitionID) (int64, error)
}

// Config configures an Ingester. Zero limits and durations take defaults.
type Config struct {
	NodeID       model.NodeID
	RPCName      string // The result of identity.Identity.GetRPCName, which Disk records.
	Disk         *Disk
	Registration ring.Registration
	Server       *transport.Server
	Client       *transport.Client
	Rings        ring.Provider
	Storage      Storage
	Membership   Membership
	// CheckNodeFault returns the node's local fault other than one of Disk, such as a wrong clock. It is optional.
	CheckNodeFault func() error
	// PrepareRetiredRecords precedes the upload of records whose partition the ring no longer lists. It is optional.
	// It returns the records that must count as published without an upload.
	PrepareRetiredRecords func(ctx context.Context, records []*replica.Record,
		readPayload func(*replica.Record) ([]byte, error)) model.IDSet
	// PackStorage is required by Policy.PackAge.
	PackStorage PackStorage
	// Scheduler is as in quorum.Server.
	Scheduler *sched.Scheduler
	// IsBusy, IsOutlier and UsesSlices are as in replica.Config.
	IsBusy, IsOutlier, UsesSlices func() bool

	Memory *memory.Manager
	// MemoryBytes is four times the limit of the WAL queue, and bounds the default size of a flush. It follows from Memory by default.
	MemoryBytes int64
	// IndexBytes bounds the index of the unflushed records, which is large only while the bucket is unreachable.
	IndexBytes int64
	// DiskBytes bounds the unflushed records. The default is the free space of the disk.
	DiskBytes int64
	// GetCacheBytes, if not nil, returns the disk space that a cache gives up as the WAL grows.
	GetCacheBytes func() int64
	Policy        replica.Policy
	// CommitInterval is wal.Config.CommitInterval.
	CommitInterval time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// noticeBytesPerSection is the memory of one section of a notice while it is published.
const noticeBytesPerSection = 256

func (c *Config) applyDefaults() {
	c.Membership.applyDefaults()
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 4*c.Memory.GetGuaranteedBytes(memory.Replica))
	c.IndexBytes = cmp.Or(c.IndexBytes, c.MemoryBytes)
	c.DiskBytes = cmp.Or(c.DiskBytes, math.MaxInt64)
	c.CommitInterval = cmp.Or(c.CommitInterval, 4*time.Millisecond)
	c.Policy.FlushAge = cmp.Or(c.Policy.FlushAge, time.Minute)
	// A node has about three replicas, and each must flush before they fill the disk together. The size also follows
	// the cores, because an upload delays the pushes of a small node; see journal/decisions/burst-isolation.md.
	flushBytes := min(int64(sched.GetCoreCount())*(32<<20), 128<<20)
	c.Policy.FlushBytes = cmp.Or(c.Policy.FlushBytes, min(c.MemoryBytes, flushBytes, c.DiskBytes/4+1))
	c.Policy.FlushConcurrency = cmp.Or(c.Policy.FlushConcurrency, max(1, min(int(c.MemoryBytes/(2*c.Policy.FlushBytes)), sched.GetCoreCount())))
	c.Policy.MinSliceAge = cmp.Or(c.Policy.MinSliceAge, 250*time.Millisecond)
	c.Policy.PublishAge = cmp.Or(c.Policy.PublishAge, 30*time.Minute)
	c.Policy.PublishBytes = cmp.Or(c.Policy.PublishBytes, 1<<30)
	c.Policy.PublishSections = cmp.Or(c.Policy.PublishSections, int(c.MemoryBytes/noticeBytesPerSection))
	c.Logger = cmp.Or(c.Logger, slog.Default())
}
