package api

import (
	"encoding/base64"
	"encoding/binary"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/tail"
	"ringlog/internal/query/wire"

	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// Grafana parses a response in one pass, so the members of each object keep the order in which they are written here.

const (
	encodingFlagsHeader  = "X-Loki-Response-Encoding-Flags"
	categorizeLabelsFlag = "categorize-labels"
)

func requestsCategorizedLabels(request *http.Request) bool {
	return slices.Contains(splitHeaderValues(request.Header, encodingFlagsHeader), categorizeLabelsFlag)
}

// writeLabels writes a JSON object in chunks. A parsed label may be as long as its line.
func (s *jsonStream) writeLabels(labels model.Labels) {
	s.writeRaw("{")
	for index, label := range labels {
		if index > 0 {
			s.writeRaw(",")
		}
		s.writeString(label.Name)
		s.writeRaw(":")
		s.writeString(label.Value)
		s.flushFullChunk()
	}
	s.writeRaw("}")
}

// entryGroup is one element of a streams result. It shares the labels of its first entry, since a copy for each group
// could take more memory than the result.
type entryGroup struct {
	labels  labelSets
	entries []*logql.Entry
}

// labelSets holds sorted sets that share no name.
type labelSets [3]model.Labels

// takeFirst removes and returns the label with the least name, or nil if there is none.
func (s *labelSets) takeFirst() *model.Label {
	var least *model.Labels
	for index := range s {
		if len(s[index]) > 0 && (least == nil || s[index][0].Name < (*least)[0].Name) {
			least = &s[index]
		}
	}
	if least == nil {
		return nil
	}
	first := &(*least)[0]
	*least = (*least)[1:]
	return first
}

func (s labelSets) appendUnion(dst model.Labels) model.Labels {
	for label := s.takeFirst(); label != nil; label = s.takeFirst() {
		dst = append(dst, *label)
	}
	return dst
}

// compareLabelSets puts a union after its extensions.
func compareLabelSets(a, b labelSets) int {
	for {
		x, y := a.takeFirst(), b.takeFirst()
		switch {
		case x == nil && y == nil:
			return 0
		case x == nil:
			return 1
		case y == nil:
			return -1
		case x != y && *x != *y:
			return cmp.Or(strings.Compare(x.Name, y.Name), strings.Compare(x.Value, y.Value))
		}
	}
}

// groupEntries groups entries by their stream labels if isCategorized, and otherwise by all their labels. Each group
// keeps the order of entries, and the groups are sorted by their labels.
func groupEntries(entries []logql.Entry, isCategorized bool) []*entryGroup {
	var groups []*entryGroup
	groupsByLabels := map[xxh3.Uint128]*entryGroup{}
	// Entries usually share their label sets, so most are grouped by address. An address implies the length of its set.
	groupsByAddress := map[[2]*model.Label]*entryGroup{}
	// The JSON of parsed labels can take tens of megabytes, so it is hashed in chunks.
	hasher := xxh3.New()
	encoder := jsonStream{output: hasher}
	var union model.Labels
	for index := range entries {
		entry := &entries[index]
		address, hasAddress := [2]*model.Label{getFirstLabel(entry.Stream)}, isCategorized || len(entry.Parsed) == 0
		if !isCategorized {
			address[1] = getFirstLabel(entry.Metadata)
		}
		group := groupsByAddress[address]
		if group == nil || !hasAddress {
			labels := labelSets{entry.Stream}
			if !isCategorized {
				labels = labelSets{entry.Stream, entry.Metadata, entry.Parsed}
			}
			union = labels.appendUnion(union[:0])
			hasher.Reset()
			encoder.writeLabels(union)
			encoder.flush()
			hash := hasher.Sum128()
			if group = groupsByLabels[hash]; group == nil {
				group = &entryGroup{labels: labels}
				groups = append(groups, group)
				groupsByLabels[hash] = group
			}
			if hasAddress {
				groupsByAddress[address] = group
			}
		}
		group.entries = append(group.entries, entry)
	}
	slices.SortFunc(groups, func(a, b *entryGroup) int { return compareLabelSets(a.labels, b.labels) })
	return groups
}

func getFirstLabel(labels model.Labels) *model.Label {
	if len(labels) == 0 {
		return nil
	}
	return &labels[0]
}

func (s *jsonStream) writeStreams(entries []logql.Entry, isCategorized bool) {
	var union model.Labels
	writeArray(s, groupEntries(entries, isCategorized), func(group *entryGroup) {
		s.writeRaw(`{"stream":`)
		union = group.labels.appendUnion(union[:0])
		s.writeLabels(union)
		s.writeRaw(`,"values":`)
		writeArray(s, group.entries, func(entry *logql.Entry) { s.writeEntry(entry, isCategorized) })
		s.writeRaw("}")
	})
}

func (s *jsonStream) writeEntry(entry *logql.Entry, isCategorized bool) {
	s.writeRaw(`["`)
	s.buffer = strconv.AppendInt(s.buffer, entry.Timestamp, 10)
	s.writeRaw(`",`)
	s.writeString(entry.Line)
	if isCategorized {
		s.writeRaw(",{")
		if len(entry.Metadata) > 0 {
			s.writeRaw(`"structuredMetadata":`)
			s.writeLabels(entry.Metadata)
		}
		if len(entry.Parsed) > 0 {
			if len(entry.Metadata) > 0 {
				s.writeRaw(",")
			}
			s.writeRaw(`"parsed":`)
			s.writeLabels(entry.Parsed)
		}
		s.writeRaw("}")
	}
	s.writeRaw("]")
}

func (s *jsonStream) writeEncodingFlags(isCategorized bool) {
	if isCategorized {
		s.writeRaw(`"encodingFlags":["` + categorizeLabelsFlag + `"],`)
	}
}

func (s *jsonStream) writeLogResult(result logs.Result, isCategorized bool) {
	s.beginSuccess()
	s.writeRaw(`{"resultType":"streams",`)
	s.writeEncodingFlags(isCategorized)
	s.writeRaw(`"result":`)
	s.writeStreams(result.Entries, isCategorized)
	s.finishResult(result.Statistics, len(result.Entries))
}

func (s *jsonStream) writeMetricResult(result metrics.Result) {
	s.beginSuccess()
	s.writeRaw(`{"resultType":"` + string(result.Type) + `","result":`)
	if result.Type == logql.ResultScalar {
		s.writePoint(result.Series[0].Points[0])
	} else {
		writeArray(s, result.Series, func(series logql.Series) {
			s.writeRaw(`{"metric":`)
			s.writeLabels(series.Labels)
			if result.Type == logql.ResultVector {
				s.writeRaw(`,"value":`)
				s.writePoint(series.Points[0])
			} else {
				s.writeRaw(`,"values":`)
				writeArray(s, series.Points, s.writePoint)
			}
			s.writeRaw("}")
		})
	}
	s.finishResult(result.Statistics, len(result.Series))
}

func (s *jsonStream) writePoint(point logql.Point) {
	s.writeRaw("[")
	s.buffer = appendSeconds(s.buffer, point.Timestamp)
	s.writeRaw(`,"`)
	s.buffer = strconv.AppendFloat(s.buffer, point.Value, 'f', -1, 64)
	s.writeRaw(`"]`)
}

// appendSeconds appends the exact decimal number of seconds in nanoseconds.
func appendSeconds(dst []byte, nanoseconds int64) []byte {
	magnitude := uint64(nanoseconds)
	if nanoseconds < 0 {
		dst, magnitude = append(dst, '-'), -magnitude
	}
	dst = strconv.AppendUint(dst, magnitude/uint64(time.Second), 10)
	if fraction := magnitude % uint64(time.Second); fraction != 0 {
		dst = bytes.TrimRight(fmt.Appendf(dst, ".%09d", fraction), "0")
	}
	return dst
}

// finishResult writes the stats member and closes the response.
func (s *jsonStream) finishResult(statistics wire.Statistics, returnedCount int) {
	if s.isRestricted {
		statistics = wire.Statistics{ExecutionTime: statistics.ExecutionTime, QueueTime: statistics.QueueTime}
	}
	seconds := max(statistics.ExecutionTime, time.Microsecond).Seconds()
	s.buffer = fmt.Appendf(s.buffer, `,"stats":{"summary":{"bytesProcessedPerSecond":%.0f,"linesProcessedPerSecond":%.0f,`+
		`"totalBytesProcessed":%d,"totalLinesProcessed":%d,"totalEntriesReturned":%d,"execTime":%.6f,"queueTime":%.6f},`+
		`"bucket":{"requests":%d,"bytes":%d}}}}`,
		float64(statistics.ProcessedBytes)/seconds, float64(statistics.ProcessedLines)/seconds,
		statistics.ProcessedBytes, statistics.ProcessedLines, returnedCount, seconds, statistics.QueueTime.Seconds(),
		statistics.BucketRequests, statistics.BucketBytes)
}

func (s *jsonStream) writeTailMessage(message tail.Message, isCategorized, isResumable bool) {
	s.writeRaw("{")
	s.writeEncodingFlags(isCategorized)
	s.writeRaw(`"streams":`)
	s.writeStreams(message.Entries, isCategorized)
	if len(message.Dropped) > 0 {
		s.writeRaw(`,"dropped_entries":`)
		s.writeDroppedEntries(message.Dropped)
	}
	if isResumable {
		s.writeTailPosition(message, isCategorized)
	}
	s.writeRaw("}")
}

// writeTailPosition writes the cursor and the position of message, and its copies in the order in which writeStreams writes entries.
func (s *jsonStream) writeTailPosition(message tail.Message, isCategorized bool) {
	copies := make(map[*logql.Entry]tail.Copy, len(message.Entries))
	for index, stored := range message.Copies {
		copies[&message.Entries[index]] = stored
	}
	var entries []*logql.Entry
	for _, group := range groupEntries(message.Entries, isCategorized) {
		entries = append(entries, group.entries...)
	}
	s.writeRaw(`,"cursor":"` + message.Cursor + `"`)
	s.writeRaw(`,"position":` + strconv.FormatInt(message.Position, 10) + `,"arrivals":`)
	writeArray(s, entries, func(entry *logql.Entry) { s.buffer = strconv.AppendInt(s.buffer, copies[entry].Arrival, 10) })
	identities := make([]byte, 0, 8*len(entries))
	for _, entry := range entries {
		identities = binary.BigEndian.AppendUint64(identities, copies[entry].Identity)
	}
	s.writeRaw(`,"identities":"` + base64.StdEncoding.EncodeToString(identities) + `"`)
}

// writeDroppedEntries writes one array with an element for each timestamp of each stream.
func (s *jsonStream) writeDroppedEntries(streams []tail.DroppedStream) {
	s.writeRaw("[")
	separator := ""
	for _, dropped := range streams {
		for index, timestamp := range dropped.Timestamps {
			s.writeRaw(separator + `{"labels":`)
			s.writeLabels(dropped.Labels)
			s.writeRaw(`,"timestamp":"` + strconv.FormatInt(timestamp, 10))
			if len(dropped.Identities) > 0 {
				s.writeRaw(`","identity":"` + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, dropped.Identities[index])))
			}
			s.writeRaw(`"}`)
			s.flushFullChunk()
			separator = ","
		}
	}
	s.writeRaw("]")
}
