package api

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

const (
	defaultFieldLimit = 1000
	// maxSampledLines bounds the parameter line_limit, and maxSampledValues the distinct values of all fields together.
	maxSampledLines  = 5000
	maxSampledValues = 200_000
)

// fieldType is the narrowest type that all sampled values of a field have.
type fieldType string

const (
	typeString   fieldType = "string"
	typeInt      fieldType = "int"
	typeFloat    fieldType = "float"
	typeBoolean  fieldType = "boolean"
	typeDuration fieldType = "duration"
	typeBytes    fieldType = "bytes"
)

// detectedField is structured metadata, or a label that a parser extracts.
type detectedField struct {
	Label       string    `json:"label"`
	Type        fieldType `json:"type"`
	Cardinality int       `json:"cardinality"`
	// Parsers is null for structured metadata.
	Parsers  []string `json:"parsers"`
	JSONPath []string `json:"jsonPath,omitempty"`

	values map[string]struct{}
}

// fieldSample holds the fields of some entries, by name.
type fieldSample struct {
	fields     map[string]*detectedField
	valueCount int
}

func sampleFields(entries []logql.Entry) map[string]*detectedField {
	sample := fieldSample{fields: map[string]*detectedField{}}
	for _, entry := range entries {
		for _, label := range entry.Metadata {
			sample.addValue("", logql.Field{Name: label.Name, Value: label.Value})
		}
		parser, fields := logql.ExtractFields([]byte(entry.Line))
		for _, field := range fields {
			if entry.Stream.Get(field.Name) != "" || entry.Metadata.Get(field.Name) != "" {
				field.Name += model.CollisionSuffix
			}
			sample.addValue(parser, field)
		}
	}
	return sample.fields
}

// addValue ignores empty values, and all values once the sample is full. parser is "" for structured metadata.
func (s *fieldSample) addValue(parser string, extracted logql.Field) {
	if extracted.Value == "" || s.valueCount == maxSampledValues {
		return
	}
	field := s.fields[extracted.Name]
	if field == nil {
		field = &detectedField{Label: extracted.Name, values: map[string]struct{}{}}
		s.fields[extracted.Name] = field
	}
	if parser != "" && !slices.Contains(field.Parsers, parser) {
		field.Parsers = append(field.Parsers, parser)
		slices.Sort(field.Parsers)
	}
	if field.JSONPath == nil {
		field.JSONPath = extracted.JSONPath
	}
	if _, isKnown := field.values[extracted.Value]; !isKnown {
		field.values[extracted.Value] = struct{}{}
		field.Cardinality++
		field.Type = uniteTypes(field.Type, detectType(extracted.Value))
		s.valueCount++
	}
}

func detectType(value string) fieldType {
	if strings.EqualFold(value, "true") || strings.EqualFold(value, "false") {
		return typeBoolean
	}
	// The parsers below also accept words such as "Inf" and "NaN".
	if !strings.ContainsAny(value, "0123456789") {
		return typeString
	}
	if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		return typeInt
	}
	if _, err := strconv.ParseFloat(value, 64); err == nil {
		return typeFloat
	}
	if _, err := time.ParseDuration(value); err == nil {
		return typeDuration
	}
	if _, err := logql.ParseBytes(value); err == nil {
		return typeBytes
	}
	return typeString
}

// uniteTypes returns the type of a field that has values of both types. known is "" for a field without values.
func uniteTypes(known, added fieldType) fieldType {
	switch {
	case known == "" || known == added:
		return added
	case known == typeInt && added == typeFloat, known == typeFloat && added == typeInt:
		return typeFloat
	}
	return typeString
}

// serveDetectedFields lists the values of the field in the path, or the fields if the path has none.
func (s *server) serveDetectedFields(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.getQuery()
	start, end := parameters.getRange(defaultQueryRange)
	limit := parameters.getInteger("limit", parameters.getInteger("field_limit", defaultFieldLimit, 1), 1)
	lineLimit := parameters.getInteger("line_limit", defaultLogLimit, 1)
	if lineLimit > maxSampledLines {
		parameters.fail("line_limit is %d; it must be at most %d", lineLimit, maxSampledLines)
	}
	if parameters.err != nil {
		return parameters.err
	}
	result, err := s.Querier.Logs.QueryLogs(request.Context(), logs.Request{
		Tenant: tenantID, Query: query, TimeRange: model.TimeRange{Min: start, Max: end - 1}, Limit: lineLimit,
	})
	if err != nil {
		return err
	}
	fields := sampleFields(result.Entries)
	if name := request.PathValue("name"); name != "" {
		values := []string{}
		if field := fields[name]; field != nil {
			values = getFirstKeys(field.values, limit)
		}
		return writeJSON(writer, request, map[string]any{"values": values, "limit": limit})
	}
	listed := []*detectedField{}
	for _, name := range getFirstKeys(fields, limit) {
		listed = append(listed, fields[name])
	}
	return writeJSON(writer, request, map[string]any{"fields": listed, "limit": limit})
}

func getFirstKeys[Value any](values map[string]Value, limit int) []string {
	return slices.Sorted(maps.Keys(values))[:min(limit, len(values))]
}
