// Package migration exports the entries of any server with the Loki API to a file, and imports such a file into Ringlog.
//
// A file is JSON Lines: a header, one row of client.OutputJSON for each entry, oldest first, and a trailer with their number. Its
// strings hold bytes that are not valid UTF-8 unchanged. A row from Ringlog also has the identity of its entry, so an
// import never depends on what the target has stored. The rows of a stream and timestamp are in their stored order.
package migration

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/valyala/fastjson"

	"ringlog/internal/model"
)

const (
	// importIdentityVersion is the first version that pushEncoder.encodeImportPushes stores. Its rows are those of
	// version 1. Servers other than Ringlog give this version.
	importIdentityVersion = 2
	// rowIdentityVersion adds identityMember and storedMetadataMember.
	rowIdentityVersion = 3
	formatVersion      = rowIdentityVersion

	headerMember, trailerMember  = "export", "exportedLines"
	metadataMember, parsedMember = "structuredMetadata", "parsed"
	// identityMember is a result of tenantHash.convertIdentity.
	identityMember = "identity"
	// storedMetadataMember is present if a query has renamed a pair of the metadata.
	storedMetadataMember = "storedMetadata"
)

// Progress is the state of an export or an import.
type Progress struct {
	LineCount int64
	// Timestamp is that of the last line, in Unix nanoseconds.
	Timestamp int64
}

// selection identifies the command that has begun a file.
type selection struct {
	// Source is a hash of the server and the tenant.
	Source string `json:"source"`
	Query  string `json:"query"`
	Range  string `json:"range"`
}

type header struct {
	Version int `json:"version"`
	selection
	// TenantHash is a hexadecimal tenantHash. It is empty for other servers than Ringlog.
	TenantHash string    `json:"tenantHash,omitempty"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
}

// row is a header, a trailer or an entry.
type row struct {
	header        *header
	exportedCount *int64

	timestamp        int64
	labels, metadata model.Labels
	line             []byte
	// identity may be nil.
	identity          *model.StoredIdentity
	storedMetadata    model.Labels
	hasStoredMetadata bool
}

var errNotAnEntry = errors.New(`expected "timestamp", "labels" and "line", as 'ringlog export' writes them; 'ringlog push' stores other files`)

// rowParser parses rows, each of which is valid until the next call.
type rowParser struct {
	parser                                   fastjson.Parser
	labels, metadata, storedMetadata, parsed model.Labels
}

func (p *rowParser) parseRow(text []byte) (row, error) {
	value, err := p.parser.ParseBytes(text)
	if err != nil {
		return row{}, fmt.Errorf("invalid JSON; %w", errNotAnEntry)
	}
	line := value.Get("line")
	if line == nil || line.Type() != fastjson.TypeString {
		return parseFraming(value)
	}
	var timestamp time.Time
	if !value.Exists("timestamp") || !parseLabels(&p.labels, value.Get("labels")) || len(p.labels) == 0 ||
		!parseLabels(&p.metadata, value.Get(metadataMember)) || !parseLabels(&p.storedMetadata, value.Get(storedMetadataMember)) {
		return row{}, errNotAnEntry
	}
	if timestamp.UnmarshalText(value.GetStringBytes("timestamp")) != nil {
		return row{}, fmt.Errorf("invalid timestamp %.60s; expected RFC 3339, such as \"2027-01-07T13:04:05+00:00\"", value.Get("timestamp"))
	}
	if timestamp.Unix() < 0 || !time.Unix(0, timestamp.UnixNano()).Equal(timestamp) {
		return row{}, fmt.Errorf("the timestamp %s is outside the range of Unix nanoseconds", timestamp.Format(time.RFC3339))
	}
	for _, label := range p.labels {
		if !model.IsValidLabelName(label.Name) {
			return row{}, fmt.Errorf("the label name %.100q does not match %s", label.Name, model.LabelNamePattern)
		}
	}
	parsed := row{
		timestamp: timestamp.UnixNano(), labels: p.labels, metadata: p.metadata, line: line.GetStringBytes(),
		storedMetadata: p.storedMetadata, hasStoredMetadata: value.Exists(storedMetadataMember),
	}
	if value.Exists(identityMember) {
		identity, isValid := model.ParseStoredIdentity(string(value.GetStringBytes(identityMember)))
		if !isValid {
			return row{}, fmt.Errorf("the member %q is not as 'ringlog export' writes it", identityMember)
		}
		parsed.identity = &identity
	}
	return parsed, nil
}

// parseFields reads client.Entry.Fields.
func (p *rowParser) parseFields(fields []byte) (metadata, parsed model.Labels, err error) {
	if len(fields) == 0 {
		return nil, nil, nil
	}
	value, err := p.parser.ParseBytes(fields)
	if err != nil || !parseLabels(&p.metadata, value.Get(metadataMember)) || !parseLabels(&p.parsed, value.Get(parsedMember)) {
		return nil, nil, fmt.Errorf("invalid structured metadata in %.100q", fields)
	}
	return p.metadata, p.parsed, nil
}

func parseFraming(value *fastjson.Value) (row, error) {
	if count := value.Get(trailerMember); count != nil && count.Type() == fastjson.TypeNumber {
		return row{exportedCount: new(count.GetInt64())}, nil
	}
	object := value.GetObject(headerMember)
	if object == nil {
		return row{}, errNotAnEntry
	}
	if version := value.GetInt(headerMember, "version"); version < 1 || version > formatVersion {
		return row{}, fmt.Errorf("the export has version %d; this release reads versions 1 to %d", version, formatVersion)
	}
	decoded := new(header)
	return row{header: decoded}, json.Unmarshal(object.MarshalTo(nil), decoded)
}

// parseLabels overwrites labels, and reports whether value is absent or an object of strings.
func parseLabels(labels *model.Labels, value *fastjson.Value) (isValid bool) {
	previous := *labels
	*labels = previous[:0]
	if value == nil {
		return true
	}
	isValid = value.Type() == fastjson.TypeObject
	value.GetObject().Visit(func(name []byte, value *fastjson.Value) {
		// Most rows repeat the names and some values of the previous one, which then need no allocation.
		var label model.Label
		if index := len(*labels); index < len(previous) {
			label = previous[index]
		}
		if label.Name != string(name) {
			label.Name = string(name)
		}
		if text := value.GetStringBytes(); label.Value != string(text) {
			label.Value = string(text)
		}
		*labels = append(*labels, label)
		isValid = isValid && value.Type() == fastjson.TypeString
	})
	labels.Sort()
	return isValid
}

func formatTime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}
