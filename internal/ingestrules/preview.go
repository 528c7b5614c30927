package ingestrules

import (
	"slices"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/status"
)

const (
	maxExampleCount = 5
	maxExampleBytes = 2048
)

// Preview is the effect that a rule would have had on the stored lines of a time range.
type Preview struct {
	Rule Rule `json:"rule"`
	// Selected counts all lines that the rule's query selects, and their bytes without metadata.
	Selected Effect `json:"selected"`
	// ExaminedCount is the number of the newest selected lines to which all rules were applied. AffectedCount counts
	// those that this rule has dropped or changed.
	ExaminedCount int       `json:"examined_lines"`
	AffectedCount int       `json:"affected_lines"`
	Examples      []Example `json:"examples"`
}

// Example is an affected line. Result is nil if the line is dropped.
type Example struct {
	Timestamp int64        `json:"timestamp,string"`
	Pushed    ExampleText  `json:"pushed"`
	Result    *ExampleText `json:"result,omitempty"`
}

// ExampleText is the text of an entry. Each part is truncated to maxExampleBytes.
type ExampleText struct {
	Labels   string `json:"labels"`
	Metadata string `json:"metadata,omitempty"`
	Line     string `json:"line"`
}

// GetQuery returns the query that selects the lines of the rule at ruleIndex.
func (s *Set) GetQuery(ruleIndex int) *logql.Query { return s.rules[ruleIndex].query }

// PreviewRule applies all rules to stored, which are results of GetQuery, and returns the effect of the rule at
// ruleIndex. It does not set Preview.Selected.
func (s *Set) PreviewRule(ruleIndex int, stored []logql.Entry, limits push.Limits) (Preview, error) {
	preview := Preview{Rule: s.rules[ruleIndex].Rule, ExaminedCount: len(stored), Examples: []Example{}}
	e := s.newEvaluator(limits, 2*limits.MaxLineBytes+push.MaxStreamLabelBytes+limits.MaxMetadataBytes)
	rule := &e.rules[ruleIndex]
	for index := 0; index < len(stored) && e.getError() == nil; index++ {
		e.storedBytes = 0
		key, pushed := convertEntry(&stored[index])
		entry, redactedKey := pushed, e.beginStream(key)
		droppingRule := e.findDroppingRule(&entry)
		if droppingRule != rule && (droppingRule != nil || !e.redactEntry(&entry) || !rule.hasChangedEntry) {
			continue
		}
		if preview.AffectedCount++; len(preview.Examples) == maxExampleCount {
			continue
		}
		example := Example{Timestamp: entry.Timestamp, Pushed: newExampleText(key, &pushed)}
		if droppingRule == nil {
			if redactedKey != nil {
				key = redactedKey
			}
			example.Result = new(newExampleText(key, &entry))
		}
		preview.Examples = append(preview.Examples, example)
	}
	if e.sizeError != nil {
		return preview, status.Errorf(status.InvalidArgument, "the replacements expand an entry beyond %d bytes", e.sizeLimit)
	}
	return preview, e.getError()
}

// convertEntry returns the stored form of the result of a query that changes no entry.
func convertEntry(result *logql.Entry) (model.StreamKey, model.Entry) {
	entry := model.Entry{Timestamp: result.Timestamp, Line: []byte(result.Line)}
	levelName := model.DetectedLevelLabel
	if result.Stream.Get(levelName) != "" {
		levelName += model.CollisionSuffix
	}
	for _, pair := range result.Metadata {
		if pair.Name != levelName {
			entry.Metadata = model.AppendMetadataPair(entry.Metadata, pair.Name, pair.Value)
		}
	}
	for level := range model.LevelCount {
		if level.String() == result.Metadata.Get(levelName) {
			entry.Level = level
		}
	}
	return model.AppendStreamKey(nil, slices.Clone(result.Stream)), entry
}

func newExampleText(key model.StreamKey, entry *model.Entry) ExampleText {
	shorten := func(text string) string { return string(shortenText([]byte(text), maxExampleBytes)) }
	text := ExampleText{Labels: shorten(key.Labels().String()), Line: shorten(string(entry.Line))}
	var metadata model.Labels
	for name, value := range entry.Metadata.All() {
		metadata = append(metadata, model.Label{Name: string(name), Value: string(value)})
	}
	if len(metadata) > 0 {
		text.Metadata = shorten(metadata.String())
	}
	return text
}
