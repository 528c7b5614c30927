package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/model"
)

const (
	// MaxContextCount is the largest number of lines on each side of a match.
	MaxContextCount = 10_000
	// maxContextDistance is how far from a match its context is searched.
	maxContextDistance = int64(24 * time.Hour)
)

// ContextPrinter prints the matches of a log query between their neighbors in the same stream, each line once.
type ContextPrinter struct {
	client  *Client
	printer *Printer
	count   int
	forward bool
	streams map[string]*streamContext
	// lastStream has printed the last line.
	lastStream *streamContext
}

// streamContext is the part of a stream around its last match, in the direction of the query.
type streamContext struct {
	entries []Entry
	// matchEnd follows the index of the last match, and printedEnd that of the last printed entry.
	matchEnd, printedEnd int
}

// NewContextPrinter returns a printer of count lines on each side of the matches of query, which must pass logql.ParseSelectingQuery.
func (c *Client) NewContextPrinter(query Query, count int, printer *Printer) *ContextPrinter {
	return &ContextPrinter{client: c, printer: printer, count: count, forward: query.Forward, streams: map[string]*streamContext{}}
}

// PrintMatches takes the next page of the query's result.
func (p *ContextPrinter) PrintMatches(ctx context.Context, matches []Entry) error {
	for _, match := range matches {
		if err := p.printMatch(ctx, match); err != nil {
			return fmt.Errorf("context of the line of %s at %s: %w", match.Labels, formatTimestamp(match.Timestamp), err)
		}
	}
	return p.printer.PrintResult(Result{})
}

func (p *ContextPrinter) printMatch(ctx context.Context, match Entry) error {
	stream := p.streams[match.Labels.String()]
	if stream == nil {
		stream = new(streamContext)
		p.streams[match.Labels.String()] = stream
	}
	if stream.matchEnd == 0 || stream.entries[stream.matchEnd-1].Timestamp != match.Timestamp {
		if err := p.fetchNeighbors(ctx, stream, match); err != nil {
			return err
		}
	}
	offset := slices.IndexFunc(stream.entries[stream.matchEnd:], func(entry Entry) bool {
		return entry.Timestamp == match.Timestamp && entry.Line == match.Line && hasSameMetadata(entry, match)
	})
	if offset < 0 {
		return errors.New("the line has expired or was deleted during the query")
	}
	stream.matchEnd += offset + 1
	start := max(stream.matchEnd-1-p.count, stream.printedEnd)
	end := min(stream.matchEnd+p.count, len(stream.entries))
	if start >= end {
		return nil
	}
	if p.lastStream != nil && (p.lastStream != stream || stream.printedEnd == 0 || start > stream.printedEnd) {
		p.printer.PrintSeparator()
	}
	p.lastStream, stream.printedEnd = stream, end
	return p.printer.PrintResult(Result{Entries: stream.entries[start:end]})
}

// hasSameMetadata ignores the parsed labels of match, which follow its metadata.
func hasSameMetadata(stored, match Entry) bool {
	return bytes.HasPrefix(match.Fields, bytes.TrimSuffix(stored.Fields, []byte("}")))
}

// fetchNeighbors moves stream to all entries with the timestamp of match, and to more than p.count on each side of those.
func (p *ContextPrinter) fetchNeighbors(ctx context.Context, stream *streamContext, match Entry) error {
	timestamp := match.Timestamp
	leading := Query{Start: max(timestamp-maxContextDistance, 0), End: timestamp, Limit: p.count + 1}
	trailing := Query{Start: timestamp + 1, End: timestamp + maxContextDistance, Limit: p.count + 1, Forward: true}
	names, err := fetchInParts(Query{Expression: match.Labels.String(), Start: leading.Start, End: trailing.End}, func(part Query) ([]string, error) {
		return p.client.ListLabelNames(ctx, part)
	})
	// Empty values exclude the streams that have further labels.
	matchers := match.Labels.Map()
	for _, name := range names {
		matchers[name] = match.Labels.Get(name)
	}
	fetchEntries := func(query Query) (entries []Entry) {
		if query.Expression = model.LabelsFromMap(matchers).String(); err == nil {
			entries, err = fetchInParts(query, func(part Query) (entries []Entry, err error) {
				for page, pageError := range p.client.QueryPages(ctx, part, MaxPageSize) {
					entries, err = append(entries, page.Entries...), pageError
				}
				return entries, err
			})
		}
		return entries
	}
	fetchTies := func(timestamp int64) []Entry {
		return fetchEntries(Query{Start: timestamp, End: timestamp + 1, Forward: p.forward})
	}
	if !p.forward {
		leading, trailing = trailing, leading
	}
	entries := fetchEntries(leading)
	slices.Reverse(entries)
	entries = slices.Concat(entries, fetchTies(timestamp), fetchEntries(trailing))

	// The last printed entry is identified by its timestamp, and its index among the entries with that timestamp.
	printed, printedEnd := stream.entries[:stream.printedEnd], 0
	isPrintedTie := func(entry Entry) bool {
		return len(printed) > 0 && entry.Timestamp == printed[len(printed)-1].Timestamp
	}
	if index := slices.IndexFunc(entries, isPrintedTie); index >= 0 {
		if index == 0 {
			ties := fetchTies(entries[0].Timestamp)
			entries = append(ties, slices.DeleteFunc(entries, isPrintedTie)...)
		}
		printedEnd = min(index+len(printed)-findLastTimestamp(printed), len(entries))
	}
	*stream = streamContext{entries: entries, printedEnd: printedEnd}
	return err
}
