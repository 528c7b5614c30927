package ingestrules

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"ringlog/internal/model"
	"ringlog/internal/push"
)

// minStorageBytes is the least capacity of redactionBuffers.storage.
const minStorageBytes = 4 << 10

// exemptValueLengths has the metadata that no pattern applies to, if its value has this length. Package push writes
// these fields of each OTLP record as long runs of digits, which a pattern for card numbers would match.
var exemptValueLengths = map[string]int{"observed_timestamp": 19, "trace_id": 32, "span_id": 16}

// markerValuePattern matches the values that package push gives its markers. A client can send any other.
var markerValuePattern = regexp.MustCompile(
	`^(((labels|line|metadata|nesting),?)+|invalid|deleted|too_(new|old|long))$`)

// redactionBuffers is the memory of an evaluator's redacted texts.
type redactionBuffers struct {
	// storage holds the results. A full one is replaced, which leaves earlier slices of it valid.
	storage []byte
	// storedBytes counts the bytes of all results. sizeError is set once they or one text exceed sizeLimit.
	storedBytes, sizeLimit int
	sizeError              error
	// intermediates hold the input and the output of each pattern in turn.
	intermediates [2][]byte
	metadata      model.Metadata
}

// storeText returns a copy of text that stays valid.
func (b *redactionBuffers) storeText(text []byte) []byte {
	if b.storedBytes += len(text); b.storedBytes > b.sizeLimit {
		b.sizeError = push.GetSizeError(b.sizeLimit)
		return nil
	}
	if len(text) > cap(b.storage)-len(b.storage) {
		b.storage = make([]byte, 0, max(len(text), minStorageBytes, b.storedBytes/4))
	}
	b.storage = append(b.storage, text...)
	return slices.Clip(b.storage[len(b.storage)-len(text):])
}

// redactText applies the patterns of rules in order, and sets hasChangedEntry of those that change the text. The result
// is valid until the next call. Nothing is truncated between two patterns, since that could split a later match.
func (e *evaluator) redactText(rules []*ruleState, text []byte) []byte {
	for _, rule := range rules {
		output, hasMatch := rule.replacer.appendReplaced(e.intermediates[0][:0], text, e.sizeLimit)
		if len(output) > e.sizeLimit {
			e.sizeError = push.GetSizeError(e.sizeLimit)
			return nil
		}
		if hasMatch && !bytes.Equal(output, text) {
			e.intermediates = [2][]byte{e.intermediates[1], output}
			text, rule.hasChangedEntry = output, true
		}
	}
	return text
}

// redactMetadata returns metadata with redacted values, and without the pairs whose value becomes empty.
func (e *evaluator) redactMetadata(rules []*ruleState, metadata model.Metadata) model.Metadata {
	e.metadata = e.metadata[:0]
	spareBytes := max(e.limits.MaxMetadataBytes-len(metadata), 0)
	for name, value := range metadata.All() {
		isMarker := (string(name) == push.TruncationMarker || string(name) == push.RejectionMarker) &&
			markerValuePattern.Match(value)
		if !isMarker && exemptValueLengths[string(name)] != len(value) {
			redacted := shortenText(e.redactText(rules, value), len(value)+spareBytes)
			value, spareBytes = redacted, spareBytes+len(value)-len(redacted)
		}
		if len(value) > 0 {
			e.metadata = model.AppendMetadataPair(e.metadata, name, value)
		}
	}
	if bytes.Equal(e.metadata, metadata) {
		return metadata
	}
	return e.storeText(e.metadata)
}

// redactLabels returns the key of the current stream with redacted values, or nil if none changes. Labels belong to
// all entries of the stream, so only the selector of a rule decides, and not its filters.
func (e *evaluator) redactLabels() model.StreamKey {
	e.selected = e.selected[:0]
	for _, rule := range e.redactions {
		if rule.hasChangedLabels, rule.hasChangedEntry = false, false; rule.matchesStream {
			e.selected = append(e.selected, rule)
		}
	}
	if len(e.selected) == 0 {
		return nil
	}
	var labels model.Labels
	spareBytes := max(push.MaxStreamLabelBytes-len(e.key), 0)
	for name, value := range e.key.All() {
		redacted := e.redactText(e.selected, value)
		if bytes.Equal(redacted, value) {
			continue
		}
		if len(redacted) == 0 {
			redacted = []byte(defaultReplacement) // An empty label would be absent, and a stream needs its service_name.
		}
		if labels == nil {
			labels = e.key.Labels()
		}
		redacted = shortenText(redacted, min(len(value)+spareBytes, push.MaxLabelValueBytes))
		spareBytes += len(value) - len(redacted)
		index := slices.IndexFunc(labels, func(label model.Label) bool { return label.Name == string(name) })
		labels[index].Value = strings.ToValidUTF8(string(redacted), "?")
	}
	if labels == nil {
		return nil
	}
	for _, rule := range e.selected {
		rule.hasChangedLabels = rule.hasChangedEntry
	}
	return e.storeText(model.AppendStreamKey(nil, labels))
}

// shortenText truncates a text that its replacements have made longer than maxBytes, which is positive.
func shortenText(text []byte, maxBytes int) []byte {
	if len(text) <= maxBytes {
		return text
	}
	suffix := push.TruncationSuffix[:min(len(push.TruncationSuffix), maxBytes)]
	length := maxBytes - len(suffix)
	for length > 0 && !utf8.RuneStart(text[length]) {
		length--
	}
	return append(text[:length], suffix...)
}

// adjustTruncation implements push.Limits.AdjustTruncation. The start of a match would not match by itself.
func (e *evaluator) adjustTruncation(text []byte, length int) int {
	for previousLength := -1; length != previousLength; {
		previousLength = length
		for _, rule := range e.redactions {
			for bounds := range rule.replacer.findMatches(text) {
				if bounds[1] > length {
					length = min(length, bounds[0])
					break
				}
			}
		}
	}
	return length
}
