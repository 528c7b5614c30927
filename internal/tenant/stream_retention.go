package tenant

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// A stream retention exists only as an override in the bucket, and every change of it needs a confirmation (I10). The bound
// of queries and the expiry of whole objects use the longest period. Each shorter one becomes a model.Deletion, which pushes apply too.

const (
	minStreamPeriod       = Duration(24 * time.Hour)
	maxRetentionRuleCount = 32
	maxSelectorBytes      = 1024
	// maxSelectorMemoryBytes bounds the regular expressions of a selector.
	maxSelectorMemoryBytes = 32 << 10
)

type retentionRule struct {
	Selector string   `yaml:"selector" json:"selector"`
	Priority int      `yaml:"priority" json:"priority"`
	Period   Duration `yaml:"period" json:"period"`
}

func (r retentionRule) validate() error {
	if len(r.Selector) > maxSelectorBytes || syntax.EstimateMemory(r.Selector) > maxSelectorMemoryBytes {
		return fmt.Errorf("the selector exceeds the limit of %d bytes, or of %d bytes when compiled", maxSelectorBytes, maxSelectorMemoryBytes)
	}
	if !utf8.ValidString(r.Selector) {
		return errors.New("the selector is not valid UTF-8")
	}
	if r.Period < minStreamPeriod || r.Period > unlimitedRetention {
		return fmt.Errorf("the period is %s; it must be from %s to %s", r.Period, minStreamPeriod, unlimitedRetention)
	}
	_, err := syntax.ParseSelector(r.Selector)
	return err
}

// StreamRetention is a list of rules that give the streams of a selector their own retention. It is comparable.
type StreamRetention struct {
	// encoded is the JSON of the rules, in the order of their precedence.
	encoded       string
	longestPeriod Duration
}

func (s *StreamRetention) setRules(rules []retentionRule) error {
	if len(rules) == 0 || len(rules) > maxRetentionRuleCount {
		return fmt.Errorf("the list has %d rules; it must have 1 to %d, or be unset", len(rules), maxRetentionRuleCount)
	}
	var longestPeriod Duration
	for index, rule := range rules {
		if err := rule.validate(); err != nil {
			return fmt.Errorf("rule %d: %w", index+1, err)
		}
		longestPeriod = max(longestPeriod, rule.Period)
	}
	slices.SortStableFunc(rules, func(a, b retentionRule) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Period, b.Period))
	})
	encoded, err := json.Marshal(rules)
	*s = StreamRetention{string(encoded), longestPeriod}
	return err
}

func (s StreamRetention) String() string { return s.encoded }

// Equal reports whether s and other have the same rules.
func (s StreamRetention) Equal(other StreamRetention) bool { return s == other }

// MarshalJSON implements json.Marshaler.
func (s StreamRetention) MarshalJSON() ([]byte, error) { return []byte(s.encoded), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (s *StreamRetention) UnmarshalJSON(data []byte) error {
	var rules []retentionRule
	if err := json.Unmarshal(data, &rules); err != nil {
		return err
	}
	return s.setRules(rules)
}

// UnmarshalYAML accepts a list or, as on a command line, a string that holds one.
func (s *StreamRetention) UnmarshalYAML(node *yaml.Node) (err error) {
	var rules []retentionRule
	if node.Kind == yaml.ScalarNode {
		err = decodeStrictYAML([]byte(node.Value), &rules)
	} else {
		err = node.Decode(&rules)
	}
	if err != nil {
		return err
	}
	return s.setRules(rules)
}

// UnmarshalYAML refuses unknown keys, which yaml.Node.Decode would ignore, and names the line of an invalid rule.
func (r *retentionRule) UnmarshalYAML(node *yaml.Node) error {
	type fields retentionRule
	var decoded struct {
		Known   fields               `yaml:",inline"`
		Unknown map[string]yaml.Node `yaml:",inline"`
	}
	if err := node.Decode(&decoded); err != nil {
		return err
	}
	*r = retentionRule(decoded.Known)
	if len(decoded.Unknown) > 0 {
		return fmt.Errorf("line %d: unknown key %.100q", node.Line, slices.Min(slices.Collect(maps.Keys(decoded.Unknown))))
	}
	if err := r.validate(); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}

func (f *File) checkOverrideOnlyKeys() error {
	all := f.Limits
	for _, section := range f.Tenants {
		all = all.Merge(section)
	}
	if all.StreamRetention != (StreamRetention{}) {
		return errors.New("retention_stream is not allowed in a node's file, because it deletes lines; " +
			"run 'ringlog admin tenant set TENANT retention_stream=LIST --confirm'")
	}
	if all.IngestionRules != "" {
		return errors.New("ingestion_rules is not allowed in a node's file, because all nodes must have the same rules; " +
			"run 'ringlog admin tenant set TENANT ingestion_rules=LIST' or 'ringlog admin tenant apply FILE'")
	}
	return nil
}

// RetentionPolicy is all retentions of one tenant. It is comparable.
type RetentionPolicy struct {
	defaultPeriod Duration
	streams       StreamRetention
}

func (c *registryContent) getRetentionPolicy(tenant string) RetentionPolicy {
	policy := RetentionPolicy{defaultPeriod: c.getRetention(tenant)}
	if c.root.Value.Suspension != suspendedByRepair {
		policy.streams = c.getOverrides(tenant).StreamRetention
	}
	return policy
}

// GetRetentionPolicy returns the policy of tenant as last read.
func (r *Registry) GetRetentionPolicy(tenant string) RetentionPolicy {
	return r.content.Load().getRetentionPolicy(tenant)
}

func (p RetentionPolicy) getLongestPeriod() time.Duration {
	return time.Duration(max(p.defaultPeriod, p.streams.longestPeriod))
}

// mayExceed reports whether p may keep some stream for longer than other.
func (p RetentionPolicy) mayExceed(other RetentionPolicy) bool {
	switch other.streams {
	case p.streams:
		return p.defaultPeriod > other.defaultPeriod
	case StreamRetention{}:
		return p.getLongestPeriod() > time.Duration(other.defaultPeriod)
	}
	return true
}

// getLongestDeletion selects the entries that have expired at now by the longest period.
func (p RetentionPolicy) getLongestDeletion(now time.Time) model.Deletion {
	timeRange := model.TimeRange{Min: math.MinInt64, Max: now.UnixNano() - int64(p.getLongestPeriod()) - 1}
	return model.Deletion{Query: model.AllStreamsQuery, TimeRange: timeRange, IsRetention: true}
}

// ListDeletions selects the entries that have expired at now, but not by the longest period.
func (p RetentionPolicy) ListDeletions(now time.Time) (deletions []model.Deletion) {
	if p.streams.encoded == "" {
		return nil
	}
	var rules []retentionRule
	if err := json.Unmarshal([]byte(p.streams.encoded), &rules); err != nil {
		panic(fmt.Sprintf("the output of setRules does not decode: %v", err))
	}
	var preceding []string
	for _, rule := range append(rules, retentionRule{Selector: model.AllStreamsQuery, Period: p.defaultPeriod}) {
		if time.Duration(rule.Period) < p.getLongestPeriod() {
			deletions = append(deletions, model.Deletion{
				Query: rule.Selector, ExemptSelectors: preceding, IsRetention: true,
				TimeRange: model.TimeRange{Min: math.MinInt64, Max: now.UnixNano() - int64(rule.Period) - 1},
			})
		}
		preceding = append(preceding, rule.Selector)
	}
	return deletions
}
