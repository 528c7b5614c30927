package ingestrules

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/sched/checkpoint"
)

// Effect counts the entries that one rule has dropped or changed, and their line and metadata bytes as they were pushed.
type Effect struct {
	LineCount int64 `json:"lines" cbor:"1,keyasint,omitempty"`
	ByteCount int64 `json:"bytes" cbor:"2,keyasint,omitempty"`
}

// Add returns the sum of e and other.
func (e Effect) Add(other Effect) Effect {
	return Effect{e.LineCount + other.LineCount, e.ByteCount + other.ByteCount}
}

// ruleState is a rule in one evaluator.
type ruleState struct {
	*compiledRule
	replacer replacer
	// processor is created for the first stream that the selector matches.
	processor *logql.Processor
	effect    Effect

	matchesStream bool
	// hasChangedLabels refers to the current stream, and hasChangedEntry to the current entry.
	hasChangedLabels, hasChangedEntry bool
}

// evaluator applies a Set to entries. It serves one goroutine.
type evaluator struct {
	limits      push.Limits
	checkpoints *checkpoint.Counter
	rules       []ruleState
	// redactions is the rules with a pattern. selected is the buffer of selectRedactions.
	redactions, selected []*ruleState

	// key is that of the current stream as it was pushed.
	key model.StreamKey
	redactionBuffers
}

// newEvaluator returns an evaluator whose redacted texts may have sizeLimit bytes in total.
func (s *Set) newEvaluator(limits push.Limits, sizeLimit int) *evaluator {
	if limits.Checkpoint == nil {
		limits.Checkpoint = func() error { return nil }
	}
	e := &evaluator{limits: limits, checkpoints: checkpoint.NewCounter(limits.Checkpoint), rules: make([]ruleState, len(s.rules))}
	e.sizeLimit = sizeLimit
	for index := range s.rules {
		rule := &e.rules[index]
		rule.compiledRule = &s.rules[index]
		if rule.pattern != nil {
			rule.replacer = replacer{pattern: rule.pattern, checkpoints: e.checkpoints}
			e.redactions = append(e.redactions, rule)
		}
	}
	return e
}

// getError returns the first error, after which all results are void.
func (e *evaluator) getError() error {
	err := cmp.Or(e.checkpoints.Err(), e.sizeError)
	for index := range e.rules {
		if processor := e.rules[index].processor; processor != nil {
			err = cmp.Or(err, processor.Err())
		}
	}
	return err
}

// beginStream selects the stream of the entries that follow. It returns the redacted key, or nil if no label changes.
func (e *evaluator) beginStream(key model.StreamKey) (redactedKey model.StreamKey) {
	e.key = key
	for index := range e.rules {
		rule := &e.rules[index]
		rule.matchesStream = rule.query.Log.Selector().MatchesWithCheckpoints(key, e.checkpoints)
		if !rule.matchesStream {
			continue
		}
		if rule.processor == nil {
			rule.processor = rule.query.Log.NewProcessor()
			rule.processor.SetCheckpoint(e.limits.Checkpoint)
		}
		rule.processor.SetStream(key)
	}
	return e.redactLabels()
}

func (e *evaluator) selectsEntry(rule *ruleState, entry *model.Entry) bool {
	return rule.matchesStream && e.checkpoints.AddWork(1+len(entry.Line)) == nil && rule.processor.Matches(entry)
}

// findDroppingRule returns the first rule that drops entry, or nil. All sample rules compare one hash with their ratio,
// so the lowest ratio applies to an entry of several, and a higher ratio keeps each entry that a lower one does.
func (e *evaluator) findDroppingRule(entry *model.Entry) *ruleState {
	for index := range e.rules {
		rule := &e.rules[index]
		if rule.Action == Redact || !e.selectsEntry(rule, entry) {
			continue
		}
		if rule.Action == Drop || math.Ldexp(float64(hashEntry(e.key, entry).Lo>>11), -53) >= *rule.Ratio {
			return rule
		}
	}
	return nil
}

// selectRedactions returns the rules whose patterns apply to entry. A query may fail to select an entry because the
// push has damaged it: a truncated one lacks some text, and a rejected document may also lack its labels.
func (e *evaluator) selectRedactions(entry *model.Entry) []*ruleState {
	var isTruncated, isRejected bool
	for name := range entry.Metadata.All() {
		isTruncated = isTruncated || string(name) == push.TruncationMarker
		isRejected = isRejected || string(name) == push.RejectionMarker
	}
	e.selected = e.selected[:0]
	for _, rule := range e.redactions {
		rule.hasChangedEntry = rule.hasChangedLabels
		if isRejected || rule.matchesStream && isTruncated || e.selectsEntry(rule, entry) {
			e.selected = append(e.selected, rule)
		}
	}
	return e.selected
}

// redactEntry replaces the line and the metadata of entry by redacted copies. It reports whether a rule has changed
// them or the labels, and sets hasChangedEntry of those rules.
func (e *evaluator) redactEntry(entry *model.Entry) (isChanged bool) {
	if len(e.redactions) == 0 {
		return false
	}
	if rules := e.selectRedactions(entry); len(rules) > 0 {
		if line := e.redactText(rules, entry.Line); !bytes.Equal(line, entry.Line) {
			maxLineBytes := min(e.limits.MaxLineBytes, cmp.Or(e.limits.NodeLineBytes, math.MaxInt))
			entry.Line = e.storeText(shortenText(line, max(maxLineBytes, len(entry.Line))))
		}
		entry.Metadata = e.redactMetadata(rules, entry.Metadata)
	}
	return slices.ContainsFunc(e.redactions, func(rule *ruleState) bool { return rule.hasChangedEntry })
}

// measureEntry returns the Effect of one entry. Its bytes are those of push.Batch.RawBytes.
func measureEntry(entry *model.Entry) Effect {
	byteCount := len(entry.Line)
	for name, value := range entry.Metadata.All() {
		byteCount += len(name) + len(value)
	}
	return Effect{LineCount: 1, ByteCount: int64(byteCount)}
}
