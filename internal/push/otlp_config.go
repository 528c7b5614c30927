package push

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

const (
	maxAttributeRules      = 64
	maxAttributeRegexBytes = 256
	maxCachedRecordStreams = 128
	severityTextName       = "severity_text"
)

// The actions of an attributeRule.
const (
	actionIndexLabel = "index_label"
	actionMetadata   = "structured_metadata"
	actionDrop       = "drop"
)

// OTLPConfig is the tenant limit otlp_config, which has the keys of Loki's. It is immutable.
type OTLPConfig struct {
	Resource struct {
		IgnoresDefaults bool            `json:"ignore_defaults,omitzero"`
		Rules           []attributeRule `json:"attributes_config,omitempty"`
	} `json:"resource_attributes,omitzero"`
	ScopeRules       []attributeRule `json:"scope_attributes,omitempty"`
	RecordRules      []attributeRule `json:"log_attributes,omitempty"`
	HasSeverityLabel bool            `json:"severity_text_as_label,omitzero"`

	// hasRecordLabels is set if the stream of a record may differ from that of its resource.
	hasRecordLabels bool
}

type attributeRule struct {
	Action     string   `json:"action"`
	Attributes []string `json:"attributes,omitempty"`
	Regex      string   `json:"regex,omitempty"`

	compiledRegex *textsearch.Regexp
}

// CompileOTLPConfig compiles the JSON form of an OTLPConfig.
func CompileOTLPConfig(encoded []byte) (*OTLPConfig, error) {
	config := &OTLPConfig{}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(config); err != nil {
		if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
			return nil, fmt.Errorf("%s has a value of the wrong type (%s)", cmp.Or(typeError.Field, "the limit"), typeError.Value)
		}
		return nil, errors.New(strings.Replace(err.Error(), "json: unknown field", "unknown key", 1))
	}
	for rank, key := range [...]string{
		rankResource: "resource_attributes.attributes_config", rankScope: "scope_attributes", rankRecord: "log_attributes",
	} {
		rules := config.getRules(pairRank(rank))
		if len(rules) > maxAttributeRules {
			return nil, fmt.Errorf("%s has %d elements; the limit is %d", key, len(rules), maxAttributeRules)
		}
		for index := range rules {
			if err := rules[index].compile(pairRank(rank)); err != nil {
				return nil, fmt.Errorf("%s, element %d: %w", key, index+1, err)
			}
		}
	}
	config.hasRecordLabels = config.HasSeverityLabel ||
		slices.ContainsFunc(config.RecordRules, func(rule attributeRule) bool { return rule.Action == actionIndexLabel })
	return config, nil
}

func (r *attributeRule) compile(rank pairRank) (err error) {
	switch {
	case r.Action != actionIndexLabel && r.Action != actionMetadata && r.Action != actionDrop:
		return fmt.Errorf("action is %.40q; expected %s, %s or %s", r.Action, actionIndexLabel, actionMetadata, actionDrop)
	case r.Action == actionIndexLabel && rank == rankScope:
		return fmt.Errorf("a scope attribute cannot have the action %s", actionIndexLabel)
	case (len(r.Attributes) == 0) == (r.Regex == ""):
		return errors.New("expected either attributes or regex")
	case len(r.Regex) > maxAttributeRegexBytes:
		return fmt.Errorf("regex has %d bytes; the limit is %d", len(r.Regex), maxAttributeRegexBytes)
	case r.Regex != "":
		r.compiledRegex, err = textsearch.CompileAnchoredRegexp(r.Regex)
	}
	return err
}

func (c *OTLPConfig) getRules(rank pairRank) []attributeRule {
	return [...][]attributeRule{rankResource: c.Resource.Rules, rankScope: c.ScopeRules, rankRecord: c.RecordRules}[rank]
}

// getAction returns the action for the attribute at path, whose keys pathSeparator joins. A rule for a map applies to
// all of its members. The first rule that applies decides, but a regex leaves the default labels unchanged.
func (d *otlpDecoder) getAction(path string, rank pairRank) string {
	config, dottedPath := d.limits.OTLP, strings.ReplaceAll(path, string(rune(pathSeparator)), ".")
	isDefaultLabel := rank == rankResource && !config.Resource.IgnoresDefaults &&
		slices.Contains(labelAttributes, viewString(d.normalizeName(viewBytes(path))))
	for _, rule := range config.getRules(rank) {
		for end := 0; end <= len(path); end++ {
			if end < len(path) && path[end] != pathSeparator {
				continue
			}
			if slices.Contains(rule.Attributes, dottedPath[:end]) || rule.compiledRegex != nil && !isDefaultLabel &&
				rule.compiledRegex.MatchWithCheckpoints(viewBytes(dottedPath[:end]), d.checkpoints) {
				return rule.Action
			}
			if d.fail(d.checkpoints.AddWork(end + len(rule.Attributes))); d.err != nil {
				return actionDrop
			}
		}
	}
	if isDefaultLabel {
		return actionIndexLabel
	}
	return actionMetadata
}

// isDropped reports whether the configuration drops the attribute at path.
func (d *otlpDecoder) isDropped(path []byte, rank pairRank) bool {
	return d.limits.OTLP != nil && d.getAction(viewString(path), rank) == actionDrop
}

// isResourceLabel reports whether pair, which is a resource attribute, becomes a label.
func (d *otlpDecoder) isResourceLabel(pair *metadataPair) bool {
	if d.limits.OTLP == nil {
		return slices.Contains(labelAttributes, viewString(pair.name))
	}
	// Of the attributes with one name, only the first is a default label. The others have a suffix, and stay metadata.
	return d.getAction(pair.key, rankResource) == actionIndexLabel && bytes.Equal(pair.name, d.normalizeName(viewBytes(pair.key)))
}

func (d *otlpDecoder) hasRecordLabels() bool {
	return d.limits.OTLP != nil && d.limits.OTLP.hasRecordLabels
}

// deferResourceStream keeps the pending labels for selectRecordStream.
func (d *otlpDecoder) deferResourceStream() {
	d.resourceLabels, d.recordStreams, d.problem = d.resourceLabels[:0], map[string]currentStream{}, ""
	for _, label := range d.labels {
		d.resourceLabels = append(d.resourceLabels, model.Label{Name: strings.Clone(label.Name), Value: strings.Clone(label.Value)})
	}
	d.labels = d.labels[:0]
}

// selectRecordStream moves the pending pairs that become labels to the stream of the current record. They override the
// labels of the resource.
func (d *otlpDecoder) selectRecordStream() {
	d.normalizeNames()
	d.pairs = slices.DeleteFunc(d.pairs, func(pair metadataPair) bool {
		isLabel := pair.rank == rankRecord && d.getAction(pair.key, rankRecord) == actionIndexLabel ||
			pair.rank == rankField && pair.key == severityTextName && d.limits.OTLP.HasSeverityLabel
		if isLabel = isLabel && d.labels.Get(viewString(pair.name)) == ""; isLabel {
			d.addAttributeLabel(&pair)
		}
		// severity_text also stays metadata, which decides the level.
		return isLabel && pair.rank == rankRecord
	})
	var recordLabels string
	if len(d.labels) > 0 {
		recordLabels = d.labels.String()
	}
	if stream, isCached := d.recordStreams[recordLabels]; isCached {
		if recordLabels != d.currentRecordLabels {
			d.stream = stream
		}
		d.labels, d.currentRecordLabels, d.problem = d.labels[:0], recordLabels, ""
		return
	}
	recordLabelCount := len(d.labels)
	for _, label := range d.resourceLabels {
		if !slices.ContainsFunc(d.labels[:recordLabelCount], func(own model.Label) bool { return own.Name == label.Name }) {
			d.addLabel(viewBytes(label.Name), viewBytes(label.Value))
		}
	}
	// The pending pairs may have names and values in scratch, which beginStream empties.
	scratch := d.scratch
	d.beginAttributeStream()
	d.scratch, d.currentRecordLabels = scratch, recordLabels
	if len(d.recordStreams) < maxCachedRecordStreams && len(recordLabels) <= MaxLabelValueBytes {
		d.recordStreams[recordLabels] = d.stream
	}
}
