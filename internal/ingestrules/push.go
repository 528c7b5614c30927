package ingestrules

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/status"
)

// Result is what the rules have done to one push.
type Result struct {
	// PushedBytes is push.Batch.RawBytes before the rules.
	PushedBytes int64
	// Effects has the rules with any effect, by name.
	Effects map[string]Effect
}

// DecodeFunc is push.Decoder.DecodeAttempt for one request.
type DecodeFunc func(limits push.Limits) (push.Batch, error)

// DecodePush calls decode, and applies the rules to its batch and to its error messages. The redacted texts take up to
// sizeLimit further bytes; beyond that, the error is that of push.GetSizeError.
func (s *Set) DecodePush(
	decode DecodeFunc, format push.Format, limits push.Limits, sizeLimit int, key IdentityKey,
) (batch push.Batch, result Result, err error) {
	e := s.newEvaluator(limits, sizeLimit)
	if s.hasRedaction {
		limits.AdjustTruncation = e.adjustTruncation
	}
	batch, err = decode(limits)
	if s.hasRedaction && err != nil && status.GetCode(err) == status.InvalidArgument {
		err = status.Errorf(status.InvalidArgument, "%s", e.redactMessage(err.Error()))
	} else if s.hasRedaction && batch.Rejection.Message != "" {
		batch.Rejection.Message = e.redactMessage(batch.Rejection.Message)
	}
	result.PushedBytes = batch.RawBytes
	// The origins of an import are its key, or those of the source. They must stay, for a second import to find them.
	if err == nil && e.applyRules(&batch, key) && format != push.LokiImport {
		key.encryptOrigins(batch.Runs)
	}
	if err = cmp.Or(e.getError(), err); err != nil {
		return push.Batch{}, result, err
	}
	result.Effects = map[string]Effect{}
	for index := range e.rules {
		if rule := &e.rules[index]; rule.effect.LineCount > 0 {
			result.Effects[rule.Name] = rule.effect
		}
	}
	return batch, result, nil
}

// applyRules reports whether batch had any text to redact. That includes the dropped entries, so that it does not
// depend on the drop and sample rules.
func (e *evaluator) applyRules(batch *push.Batch, key IdentityKey) (hasRedactedText bool) {
	hasRedactedLabels := false
	for runIndex := 0; runIndex < len(batch.Runs) && e.getError() == nil; runIndex++ {
		run := &batch.Runs[runIndex]
		if redactedKey := e.beginStream(run.Key); redactedKey != nil {
			run.Key, hasRedactedLabels, hasRedactedText = redactedKey, true, true
		}
		kept := run.Entries[:0]
		for index := 0; index < len(run.Entries) && e.checkpoints.Err() == nil && e.sizeError == nil; index++ {
			entry := &run.Entries[index]
			original := *entry
			if rule := e.findDroppingRule(entry); rule != nil {
				effect := measureEntry(entry)
				rule.effect = rule.effect.Add(effect)
				batch.EntryCount, batch.RawBytes = batch.EntryCount-1, batch.RawBytes-effect.ByteCount
				hasRedactedText = hasRedactedText || e.redactEntry(entry)
				continue
			}
			if e.redactEntry(entry) {
				effect := measureEntry(&original)
				for _, rule := range e.redactions {
					if rule.hasChangedEntry {
						rule.effect = rule.effect.Add(effect)
					}
				}
				batch.RawBytes += measureEntry(entry).ByteCount - effect.ByteCount
				entry.Occurrence, hasRedactedText = key.getRedactedOccurrence(e.key, &original), true
			}
			kept = append(kept, *entry)
		}
		run.Entries = slices.Clip(kept)
	}
	batch.Runs = slices.DeleteFunc(batch.Runs, func(run model.Run) bool { return len(run.Entries) == 0 })
	if hasRedactedLabels {
		batch.Runs = mergeEqualStreams(batch.Runs)
	}
	for index := 0; hasRedactedText && index < len(batch.Runs); index++ {
		resolveOccurrenceCollisions(batch.Runs[index].Entries)
	}
	return hasRedactedText
}

var (
	// quotationPattern matches a result of %q, whose end a precision may have removed.
	quotationPattern = regexp.MustCompile(`"(?:[^"\\]|\\.?)*(?:"|$)`)
	// keyPattern matches the quotations with which a message names a key of the format.
	keyPattern = regexp.MustCompile(`^"[a-z_@]{1,16}"$`)
)

// redactMessage removes the quotations of the body from an error message, since agents log it. No pattern can be relied
// on for them: they are escaped, and may begin or end within a match.
func (e *evaluator) redactMessage(message string) string {
	message = quotationPattern.ReplaceAllStringFunc(message, func(quotation string) string {
		if keyPattern.MatchString(quotation) {
			return quotation
		}
		return `"..."`
	})
	for _, rule := range e.redactions {
		if output, hasMatch := rule.replacer.appendReplaced(nil, []byte(message), min(e.sizeLimit, math.MaxUint16)); hasMatch {
			message = string(output)
		}
	}
	return message
}
