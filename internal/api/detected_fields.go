package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/status"
)

const (
	defaultFieldLimit = 1000
	// maxSampledLines bounds the parameter line_limit, and maxSampledValues the distinct values of all fields together.
	maxSampledLines  = 5000
	maxSampledValues = 200_000
	// maxFieldBytes bounds the names and paths of the fields, with their overheads.
	maxFieldBytes                                            = 16 << 20
	fieldOverheadBytes, pathElementBytes, valueOverheadBytes = 256, 16, 16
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

	valueHashes map[uint64]struct{}
	// excludedTypes has the bit of each index of typeTests that some value fails.
	excludedTypes uint8
}

// fieldSample holds the fields of some entries, by name. It shares no memory with what a parser has extracted.
type fieldSample struct {
	fields map[string]*detectedField
	// listedValues holds the values of the field listedName.
	listedName   string
	listedValues map[string]struct{}
	valueCount   int
	// fieldBytes and valueBytes approximate the memory of the sample.
	fieldBytes, valueBytes int
}

// sampleFields parses entries within the memory, the CPU share and the deadline of the request of ctx. It never waits for
// memory, since the entries may hold what it would wait for.
func (s *server) sampleFields(ctx context.Context, entries []logql.Entry, listedName string) (*fieldSample, error) {
	sample := &fieldSample{fields: map[string]*detectedField{}, listedName: listedName, listedValues: map[string]struct{}{}}
	slotRequest := getSlotRequest(ctx)
	slotRequest.Priority = 0
	ctx, cancel := plan.WithQueryDeadline(ctx, s.QueryTimeout)
	defer cancel()
	reservation := s.Memory.NewReservation(memory.Aggregate, slotRequest.Tenant)
	reservation.ReleaseAfterResponse(ctx)
	return sample, s.Scheduler.Run(ctx, slotRequest, func(checkpoint func() error) error {
		for index := 0; index < len(entries) && sample.valueCount < maxSampledValues; index++ {
			if err := cmp.Or(context.Cause(ctx), checkpoint()); err != nil {
				return err
			}
			sample.addEntry(&entries[index])
			if size := sample.fieldBytes + sample.valueBytes; !reservation.TryGrow(int64(size - baseQueryBytes)) {
				return status.Errorf(status.RateLimited, "no memory is free for %d bytes of fields; retry, or lower line_limit", size)
			}
		}
		return nil
	})
}

func (s *fieldSample) addEntry(entry *logql.Entry) {
	for _, label := range entry.Metadata {
		s.addValue("", logql.Field{Name: label.Name, Value: label.Value})
	}
	parser, fields := logql.ExtractFields([]byte(entry.Line), entry.ListStoredNames()...)
	for _, field := range fields {
		s.addValue(parser, field)
	}
}

// addValue ignores empty values, and all values once the sample is full. parser is "" for structured metadata.
func (s *fieldSample) addValue(parser string, extracted logql.Field) {
	if extracted.Value == "" || s.valueCount == maxSampledValues {
		return
	}
	field := s.fields[extracted.Name]
	if field == nil {
		if s.fieldBytes >= maxFieldBytes && extracted.Name != s.listedName {
			return
		}
		field = &detectedField{Label: strings.Clone(extracted.Name), valueHashes: map[uint64]struct{}{}}
		s.fields[field.Label] = field
		s.fieldBytes += fieldOverheadBytes + 2*len(field.Label) + pathElementBytes*len(extracted.JSONPath)
	}
	if parser != "" && !slices.Contains(field.Parsers, parser) {
		field.Parsers = append(field.Parsers, parser)
		slices.Sort(field.Parsers)
	}
	if field.JSONPath == nil {
		field.JSONPath = extracted.JSONPath
	}
	hash := xxh3.HashString(extracted.Value)
	if _, isKnown := field.valueHashes[hash]; !isKnown {
		field.valueHashes[hash] = struct{}{}
		s.valueBytes += valueOverheadBytes
		if field.Label == s.listedName {
			s.valueBytes += len(extracted.Value)
			s.listedValues[strings.Clone(extracted.Value)] = struct{}{}
		}
		field.Cardinality++
		field.narrowType(extracted.Value)
		s.valueCount++
	}
}

// typeTests is ordered from the narrowest type. A value can pass several tests, as 0 and 512 do.
var typeTests = []struct {
	name    fieldType
	isValid func(value string) bool
}{
	{typeBoolean, func(value string) bool { return strings.EqualFold(value, "true") || strings.EqualFold(value, "false") }},
	{typeInt, newNumberTest(func(value string) (int64, error) { return strconv.ParseInt(value, 10, 64) })},
	{typeFloat, newNumberTest(func(value string) (float64, error) { return strconv.ParseFloat(value, 64) })},
	{typeDuration, newNumberTest(time.ParseDuration)},
	{typeBytes, newNumberTest(logql.ParseBytes)},
}

func newNumberTest[Number any](parse func(string) (Number, error)) func(string) bool {
	return func(value string) bool {
		// The parsers also accept words such as "Inf" and "NaN".
		if !strings.ContainsAny(value, "0123456789") {
			return false
		}
		_, err := parse(value)
		return err == nil
	}
}

// narrowType sets f.Type to the first type that value and all earlier values have.
func (f *detectedField) narrowType(value string) {
	f.Type = typeString
	for index, test := range slices.Backward(typeTests) {
		if bit := uint8(1) << index; f.excludedTypes&bit == 0 && test.isValid(value) {
			f.Type = test.name
		} else {
			f.excludedTypes |= bit
		}
	}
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
		Tenant: tenantID, Query: query, TimeRange: model.TimeRange{Min: start, Max: end - 1}, Limit: lineLimit, ListsRemovedNames: true,
	})
	if err != nil {
		return err
	}
	sample, err := s.sampleFields(request.Context(), result.Entries, request.PathValue("name"))
	if err != nil {
		return err
	}
	if sample.listedName != "" {
		return writeJSON(writer, request, map[string]any{"values": append([]string{}, getFirstKeys(sample.listedValues, limit)...), "limit": limit})
	}
	fields := sample.fields
	listed := []*detectedField{}
	for _, name := range getFirstKeys(fields, limit) {
		listed = append(listed, fields[name])
	}
	return writeJSON(writer, request, map[string]any{"fields": listed, "limit": limit})
}

func getFirstKeys[Value any](values map[string]Value, limit int) []string {
	return slices.Sorted(maps.Keys(values))[:min(limit, len(values))]
}
