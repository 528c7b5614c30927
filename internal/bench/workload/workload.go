// Package workload generates seeded log traffic with realistic entropy.
//
// Everything is a pure function of the Config and a Push, so a record of the pushes reproduces every line. The
// properties of a line that searches select on (see Line) are computed without its text, in a few nanoseconds.
package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
)

// The limits of a Config.
const (
	MinLineBytes      = 256
	MaxLinesPerPush   = 1 << lineIndexBits
	MaxGeneratorCount = 1 << generatorBits
	MaxServiceCount   = 40

	maxStreamsPerTenant = 1 << (5 * podSuffixLength)
)

// Config is the shape of a workload.
type Config struct {
	Seed        uint64  `json:"seed"`
	Content     Content `json:"content"`
	TenantCount int     `json:"tenant_count"`
	// TenantSkew is the exponent of the Zipf distribution of traffic and streams over tenants; 0 is uniform.
	TenantSkew float64 `json:"tenant_skew"`
	// StreamCount is the number of streams over all tenants and generators.
	StreamCount int `json:"stream_count"`
	// ZipfFraction is the fraction of a tenant's lines that are Zipf-distributed over its streams. The others are
	// uniformly distributed, which keeps every stream active.
	ZipfFraction float64 `json:"zipf_fraction"`
	// LineBytes is the mean length of a line.
	LineBytes    int `json:"line_bytes"`
	LinesPerPush int `json:"lines_per_push"`
	// GeneratorCount processes share the workload. Each writes to all tenants, but to streams of its own.
	GeneratorCount int `json:"generator_count"`
	GeneratorIndex int `json:"generator_index"`
	// HasSearchGenerator means that generator 0 sends no lines, so that no load delays its searches and measurements.
	HasSearchGenerator bool `json:"has_search_generator,omitempty"`
}

// GetSenderCount returns the number of generators that send lines.
func (c Config) GetSenderCount() int {
	if c.HasSearchGenerator {
		return c.GeneratorCount - 1
	}
	return c.GeneratorCount
}

// IsSender reports whether the generator with GeneratorIndex sends lines.
func (c Config) IsSender() bool { return c.GeneratorIndex > 0 || !c.HasSearchGenerator }

// Preset is a named workload with its amount of traffic: either LineCount or LinesPerSecond.
type Preset struct {
	Config
	LineCount      int
	LinesPerSecond float64
	// IsWriteOnly turns the default searches of an open loop off, so that its CPU time is that of the write path.
	IsWriteOnly bool
	// SpansMonth spreads the lines over the past 30 days.
	SpansMonth bool
}

var presets = map[string]Preset{
	"mixed": {Config: newConfig(ContentRegular, 300, 230_000, 365, 120), LineCount: 3_000_000},
	"long":  {Config: newConfig(ContentRegular, 300, 230_000, 1500, 120), LineCount: 750_000},
	"bulk":  {Config: newConfig(ContentRegular, 1, 24, 375, 2500), LineCount: 3_000_000},

	"varied-mixed": {Config: newConfig(ContentVaried, 300, 230_000, 365, 120), LineCount: 3_000_000},
	"varied-long":  {Config: newConfig(ContentVaried, 300, 230_000, 1500, 120), LineCount: 750_000},
	"varied-bulk":  {Config: newConfig(ContentVaried, 1, 24, 375, 2500), LineCount: 3_000_000},
	"wide":         {Config: newConfig(ContentWide, 1, 1000, 650, 1000), LineCount: 4_000_000},
	"month":        {Config: newConfig(ContentWide, 1, 1000, 650, 250), LineCount: 31_000_000, SpansMonth: true},
	"small":        {Config: newConfig(ContentVaried, 30_000, 2_250_000, 365, 30), LinesPerSecond: 30_000},
	"test-scale":   {Config: newConfig(ContentVaried, 300, 3_000_000, 1500, 120), LinesPerSecond: 40_000},
	// The share of three of the 72 nodes of the production load.
	"dense": {Config: newConfig(ContentVaried, 1250, 12_500_000, 1500, 120), LinesPerSecond: 165_000, IsWriteOnly: true},
}

func newConfig(content Content, tenantCount, streamCount, lineBytes, linesPerPush int) Config {
	return Config{Seed: 1, Content: content, TenantCount: tenantCount, TenantSkew: 1, StreamCount: streamCount, ZipfFraction: 0.5,
		LineBytes: lineBytes, LinesPerPush: linesPerPush, GeneratorCount: 1}
}

// GetPreset returns the preset with name, or an error that lists the names.
func GetPreset(name string) (Preset, error) {
	preset, ok := presets[name]
	if !ok {
		return Preset{}, fmt.Errorf("unknown workload %q: expected one of %v", name, slices.Sorted(maps.Keys(presets)))
	}
	return preset, nil
}

func (c Config) validate() error {
	switch {
	case contents[c.Content] == nil:
		return fmt.Errorf("unknown content %q: expected one of %v", c.Content, slices.Sorted(maps.Keys(contents)))
	case c.TenantCount < 1 || c.StreamCount < 1:
		return fmt.Errorf("tenant count %d and stream count %d must be positive", c.TenantCount, c.StreamCount)
	case !(c.TenantSkew >= 0):
		return fmt.Errorf("tenant skew %v must not be negative", c.TenantSkew)
	case !(c.ZipfFraction >= 0 && c.ZipfFraction <= 1):
		return fmt.Errorf("the Zipf fraction %v must be from 0 to 1", c.ZipfFraction)
	case c.LineBytes < MinLineBytes:
		return fmt.Errorf("line bytes %d must be at least %d", c.LineBytes, MinLineBytes)
	case c.LinesPerPush < 1 || c.LinesPerPush > MaxLinesPerPush:
		return fmt.Errorf("lines per push %d must be from 1 to %d", c.LinesPerPush, MaxLinesPerPush)
	case c.GeneratorCount < 1 || c.GeneratorCount > MaxGeneratorCount:
		return fmt.Errorf("generator count %d must be from 1 to %d", c.GeneratorCount, MaxGeneratorCount)
	case c.GeneratorIndex < 0 || c.GeneratorIndex >= c.GeneratorCount:
		return fmt.Errorf("generator index %d must be from 0 to %d", c.GeneratorIndex, c.GeneratorCount-1)
	case c.GetSenderCount() < 1:
		return fmt.Errorf("a generator that only searches needs a generator count of at least 2, not %d", c.GeneratorCount)
	}
	return nil
}

// Workload is one generator's part of a Config. It is immutable. Tenants are numbered from 0, largest first.
type Workload struct {
	Config
	tables  *contentTables
	tenants []tenant
	idMask  uint64 // makes request IDs depend on Seed
}

type tenant struct {
	share, cumulativeShare    float64
	streamCount, serviceCount uint32
	logStreamCount            float64 // ln(streamCount + 1)
}

// New returns the workload of config, or an error that names an invalid parameter.
func New(config Config) (*Workload, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	tenants := make([]tenant, config.TenantCount)
	var totalWeight, cumulativeShare float64
	for index := range tenants {
		tenants[index].share = math.Pow(float64(index+1), -config.TenantSkew)
		totalWeight += tenants[index].share
	}
	for index := range tenants {
		share := tenants[index].share / totalWeight
		cumulativeShare += share
		totalStreamCount := share * float64(config.StreamCount)
		streamCount := max(1, math.Round(totalStreamCount/float64(config.GetSenderCount())))
		if streamCount > maxStreamsPerTenant {
			return nil, fmt.Errorf("tenant %d would have %.0f streams for each generator; the limit is %d",
				index, streamCount, maxStreamsPerTenant)
		}
		serviceCount := min(math.Ceil(math.Sqrt(totalStreamCount)), MaxServiceCount)
		if config.Content == ContentWide {
			// The format of a service must follow from the index of any of its streams.
			formatCount := float64(len(wideFormats))
			serviceCount = math.Ceil(serviceCount/formatCount) * formatCount
		}
		tenants[index] = tenant{share, cumulativeShare, uint32(streamCount), uint32(max(1, serviceCount)), math.Log1p(streamCount)}
	}
	return &Workload{config, contents[config.Content](), tenants, mixBits(config.Seed + goldenGamma)}, nil
}

// GetTenantName returns the ID under which tenant pushes.
func GetTenantName(tenant int) string { return "tenant-" + strconv.Itoa(tenant) }

// GetShare returns the fraction of the ordinary traffic that belongs to tenant.
func (w *Workload) GetShare(tenant int) float64 { return w.tenants[tenant].share }

// GetServiceCount returns the number of services of tenant.
func (w *Workload) GetServiceCount(tenant int) int { return int(w.tenants[tenant].serviceCount) }

// ChooseTenant returns the tenant of the push with pushIndex: one of the largest tenantCount, by their shares.
func (w *Workload) ChooseTenant(pushIndex, tenantCount int) int {
	point := toUnitInterval(mixBits(w.idMask+uint64(newLineID(w.GeneratorIndex, pushIndex, 0)))) *
		w.tenants[tenantCount-1].cumulativeShare
	return sort.Search(tenantCount-1, func(index int) bool { return point < w.tenants[index].cumulativeShare })
}
