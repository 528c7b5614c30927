package tenant

import (
	"cmp"
	"time"
)

// Spreading selects how a distributor assigns a tenant's streams to the partitions of its shard.
type Spreading string

// The spreading policies. They are compared in journal/decisions/hot-stream-spreading.md.
const (
	// SpreadLeastLoaded and SpreadRoundRobin both spread pushes evenly. Stored settings may have either.
	SpreadLeastLoaded Spreading = "least_loaded"
	SpreadRoundRobin  Spreading = "round_robin"
	// SpreadOff keeps every stream on the partition that its labels hash to, so that a stream is flushed in as few
	// objects as possible. It is not the default because a hot stream then overloads three nodes; use it to measure
	// the other policies.
	SpreadOff Spreading = "off"
)

// Limits is the effective settings of one tenant.
type Limits struct {
	// BaselineBytesPerSecond is the tenant's ordinary rate of line and structured metadata bytes, cluster-wide.
	BaselineBytesPerSecond int64
	// Retention is the longest of any stream.
	Retention    time.Duration
	MaxLineBytes int
	// MaxMetadataBytes and MaxMetadataPairs limit the structured metadata of one entry.
	MaxMetadataBytes int
	MaxMetadataPairs int
	Spreading        Spreading
	// AlertmanagerURLs and RemoteWriteURLs, unless empty, replace the node's receivers for the tenant's rules.
	AlertmanagerURLs, RemoteWriteURLs URLList
	Query                             QueryLimits
	// MaxBytesPerDay is 0 if there is no limit.
	MaxBytesPerDay int64
	IngestionRules IngestionRules
	OTLPConfig     OTLPConfig
}

// QueryLimits bounds the queries of one tenant. A zero field means no limit.
type QueryLimits struct {
	// MaxLength bounds the time range of one query, and MaxBytes the uncompressed bytes that it scans.
	MaxLength time.Duration
	MaxBytes  int64
	// MaxConcurrentCount applies to the whole cluster, and has a positive default. forward.DivideLimit raises that for
	// a large shard.
	MaxConcurrentCount int
}

var defaultOverrides = Overrides{
	BaselineBytesPerSecond: 4 << 20,
	Retention:              Duration(30 * 24 * time.Hour),
	MaxLineBytes:           1 << 20,
	MaxMetadataBytes:       64 << 10,
	MaxMetadataPairs:       128,
	Spreading:              SpreadLeastLoaded,
	MaxConcurrentQueries:   64,
}

// DefaultLimits applies where neither the configuration file nor an override sets a value.
var DefaultLimits = defaultOverrides.convertToLimits()

// Overrides is a partial Limits: a zero field leaves the inherited value unchanged.
type Overrides struct {
	BaselineBytesPerSecond Quantity        `yaml:"baseline_bytes_per_second,omitempty" json:"baseline_bytes_per_second,omitzero"`
	Retention              Duration        `yaml:"retention,omitempty"                 json:"retention,omitzero"`
	MaxLineBytes           Quantity        `yaml:"max_line_bytes,omitempty"            json:"max_line_bytes,omitzero"`
	MaxMetadataBytes       Quantity        `yaml:"max_metadata_bytes,omitempty"        json:"max_metadata_bytes,omitzero"`
	MaxMetadataPairs       Quantity        `yaml:"max_metadata_pairs,omitempty"        json:"max_metadata_pairs,omitzero"`
	Spreading              Spreading       `yaml:"spreading,omitempty"                 json:"spreading,omitzero"`
	StreamRetention        StreamRetention `yaml:"retention_stream,omitempty"          json:"retention_stream,omitzero"`
	DeleteCancelPeriod     Duration        `yaml:"delete_request_cancel_period,omitempty" json:"delete_request_cancel_period,omitzero"`
	AlertmanagerURLs       URLList         `yaml:"alertmanager_url,omitempty"          json:"alertmanager_url,omitzero"`
	RemoteWriteURLs        URLList         `yaml:"remote_write_url,omitempty"          json:"remote_write_url,omitzero"`
	MaxQueryLength         Duration        `yaml:"max_query_length,omitempty"          json:"max_query_length,omitzero"`
	MaxQueryBytes          Quantity        `yaml:"max_query_bytes,omitempty"           json:"max_query_bytes,omitzero"`
	MaxConcurrentQueries   Quantity        `yaml:"max_concurrent_queries,omitempty"    json:"max_concurrent_queries,omitzero"`
	MaxBytesPerDay         Quantity        `yaml:"max_bytes_per_day,omitempty"         json:"max_bytes_per_day,omitzero"`
	IngestionRules         IngestionRules  `yaml:"ingestion_rules,omitempty"           json:"ingestion_rules,omitzero"`
	OTLPConfig             OTLPConfig      `yaml:"otlp_config,omitempty"               json:"otlp_config,omitzero"`
}

// Merge returns o with the non-zero fields of other replacing its own.
func (o Overrides) Merge(other Overrides) Overrides {
	return Overrides{
		BaselineBytesPerSecond: cmp.Or(other.BaselineBytesPerSecond, o.BaselineBytesPerSecond),
		Retention:              cmp.Or(other.Retention, o.Retention),
		MaxLineBytes:           cmp.Or(other.MaxLineBytes, o.MaxLineBytes),
		MaxMetadataBytes:       cmp.Or(other.MaxMetadataBytes, o.MaxMetadataBytes),
		MaxMetadataPairs:       cmp.Or(other.MaxMetadataPairs, o.MaxMetadataPairs),
		Spreading:              cmp.Or(other.Spreading, o.Spreading),
		StreamRetention:        cmp.Or(other.StreamRetention, o.StreamRetention),
		DeleteCancelPeriod:     cmp.Or(other.DeleteCancelPeriod, o.DeleteCancelPeriod),
		AlertmanagerURLs:       cmp.Or(other.AlertmanagerURLs, o.AlertmanagerURLs),
		RemoteWriteURLs:        cmp.Or(other.RemoteWriteURLs, o.RemoteWriteURLs),
		MaxQueryLength:         cmp.Or(other.MaxQueryLength, o.MaxQueryLength),
		MaxQueryBytes:          cmp.Or(other.MaxQueryBytes, o.MaxQueryBytes),
		MaxConcurrentQueries:   cmp.Or(other.MaxConcurrentQueries, o.MaxConcurrentQueries),
		MaxBytesPerDay:         cmp.Or(other.MaxBytesPerDay, o.MaxBytesPerDay),
		IngestionRules:         cmp.Or(other.IngestionRules, o.IngestionRules),
		OTLPConfig:             cmp.Or(other.OTLPConfig, o.OTLPConfig),
	}
}

func (o Overrides) convertToLimits() Limits {
	return Limits{
		BaselineBytesPerSecond: int64(o.BaselineBytesPerSecond),
		Retention:              time.Duration(max(o.Retention, o.StreamRetention.longestPeriod)),
		MaxLineBytes:           int(o.MaxLineBytes),
		MaxMetadataBytes:       int(o.MaxMetadataBytes),
		MaxMetadataPairs:       int(o.MaxMetadataPairs),
		Spreading:              o.Spreading,
		AlertmanagerURLs:       o.AlertmanagerURLs,
		RemoteWriteURLs:        o.RemoteWriteURLs,
		Query:                  QueryLimits{time.Duration(o.MaxQueryLength), int64(o.MaxQueryBytes), int(o.MaxConcurrentQueries)},
		MaxBytesPerDay:         int64(o.MaxBytesPerDay),
		IngestionRules:         o.IngestionRules,
		OTLPConfig:             o.OTLPConfig,
	}
}
