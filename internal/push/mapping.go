package push

import (
	"net/url"
	"strings"
	"unicode/utf8"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

const (
	// maxMappingBytes limits the URL query of a push, which travels in the header of a forwarded push.
	maxMappingBytes    = 8 << 10
	maxLabelFieldCount = 32
)

// Mapping selects the stream and the timestamp of JSON events, whose formats have no labels. A field is named by its path, in
// which a dot may stand for nesting or be part of a key.
type Mapping struct {
	// Index is the Elasticsearch index of the documents that name none.
	Index string `cbor:"1,keyasint,omitempty"`
	// Labels holds NAME=VALUE pairs. Each applies to the events that give the label no value themselves.
	Labels []string `cbor:"2,keyasint,omitempty"`
	// LabelFields lists the fields that become labels.
	LabelFields []string `cbor:"3,keyasint,omitempty"`
	// TimeField replaces defaultTimeFields, unless it is empty.
	TimeField string `cbor:"4,keyasint,omitempty"`
	// DefaultTimestamp, unless it is missingTimestamp, is that of the Splunk events that have no time.
	DefaultTimestamp int64 `cbor:"5,keyasint,omitempty" since:"2"`
	// UsesCurrentRules selects assignDocumentOrigins, further members in an action line, and CR as a line ending of
	// SplunkRaw. It is set for those formats, except in a push that a node of 7bdf6f3e has forwarded and may decode again.
	UsesCurrentRules bool `cbor:"6,keyasint,omitempty" since:"3"`
	// KeepsRejected applies keepRejected to a bulk request, for a client that cannot be told of a rejection.
	KeepsRejected bool `cbor:"7,keyasint,omitempty" since:"3"`
}

func (r *Request) usesCurrentRules() bool { return r.Mapping != nil && r.Mapping.UsesCurrentRules }

func (r *Request) getDefaultTimestamp() int64 {
	if r.Mapping == nil {
		return missingTimestamp
	}
	return r.Mapping.DefaultTimestamp
}

// ParseMapping returns the mapping that the URL of a push selects, or nil if format needs none. index is from the path.
// Unknown parameters are ignored, since agents send those of the original servers.
func ParseMapping(format Format, index, rawQuery string) (mapping *Mapping, err error) {
	if format < JSONLines || format > SplunkRaw {
		return mapping, nil
	}
	if size := len(index) + len(rawQuery); size > maxMappingBytes {
		return nil, status.Errorf(status.InvalidArgument, "the index and the URL query have %d bytes; the limit is %d", size, maxMappingBytes)
	}
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "invalid URL query: %w", err)
	}
	if unescaped, _ := url.QueryUnescape(rawQuery); !utf8.ValidString(unescaped) || !utf8.ValidString(index) {
		return nil, status.Errorf(status.InvalidArgument, "the URL is not valid UTF-8")
	}
	mapping = &Mapping{Index: index, Labels: parameters["label"], TimeField: parameters.Get("time_field")}
	mapping.UsesCurrentRules = format == ElasticsearchBulk || format == ElasticsearchDocument || format == SplunkRaw
	for _, label := range mapping.Labels {
		if name, _, hasValue := strings.Cut(label, "="); !hasValue || !model.IsValidLabelName(name) {
			return nil, status.Errorf(status.InvalidArgument, "invalid parameter label=%.100q; expected NAME=VALUE, where NAME matches %s",
				label, model.LabelNamePattern)
		}
	}
	isSeparator := func(character rune) bool { return character == ',' }
	for path := range strings.FieldsFuncSeq(strings.Join(parameters["label_fields"], ","), isSeparator) {
		mapping.LabelFields = append(mapping.LabelFields, strings.TrimSpace(path))
	}
	if count := len(mapping.Labels) + len(mapping.LabelFields); count > maxLabelFieldCount {
		return nil, status.Errorf(status.InvalidArgument, "the parameters label and label_fields name %d labels; the limit is %d",
			count, maxLabelFieldCount)
	}
	if format == SplunkEvents || format == SplunkRaw {
		for _, name := range splunkLabelNames {
			if value := parameters.Get(name); value != "" {
				mapping.Labels = append(mapping.Labels, name+"="+value)
			}
		}
		if text := parameters.Get("time"); text != "" {
			var isValid bool
			if mapping.DefaultTimestamp, isValid = parseEventTime(text); !isValid || mapping.DefaultTimestamp == missingTimestamp {
				return nil, status.Errorf(status.InvalidArgument, "invalid parameter time=%.40q; expected ISO 8601 or Unix time, after the Unix epoch", text)
			}
		}
	}
	return mapping, nil
}
