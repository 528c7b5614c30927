package client

import (
	"context"
	"fmt"
	"regexp"

	"ringlog/internal/model"
)

// streamChecker detects a server that ignores X-Loki-Response-Encoding-Flags, and returns parsed fields and structured metadata
// among the labels of the stream. Nothing in such a response separates them.
type streamChecker struct {
	client *Client
	// expression is a result of logql.ParseSelectingQuery.
	expression string
	// streams holds the formatted labels of the last listing of streams.
	streams map[string]bool
}

// checkLabels fails unless each of the sorted entries has fields, or the labels of a stream that the server lists.
func (s *streamChecker) checkLabels(ctx context.Context, entries []Entry) error {
	for _, entry := range entries {
		if len(entry.Fields) > len("{}") || s.streams[entry.Labels.String()] {
			continue
		}
		if err := s.listStreams(ctx, entry.Timestamp, entries[len(entries)-1].Timestamp+1); err != nil {
			return fmt.Errorf("list the streams, since the server does not mark which labels of a line are those of its stream: %w", err)
		}
		if !s.streams[entry.Labels.String()] {
			return fmt.Errorf("the server returned the labels %.1000s, which are those of no stream: it does not separate parsed fields and structured "+
				"metadata from them; remove the parsers from the query, or use a server that supports categorize-labels", entry.Labels)
		}
	}
	return nil
}

func (s *streamChecker) listStreams(ctx context.Context, start, end int64) error {
	streams, err := s.client.ListSeries(ctx, Query{Expression: selectorPattern.FindString(s.expression), Start: start, End: end})
	s.streams = map[string]bool{}
	for _, labels := range streams {
		s.streams[model.LabelsFromMap(labels).String()] = true
	}
	return err
}

// selectorPattern matches the selector at the start of a valid log query. Its quoted values may contain braces.
var selectorPattern = regexp.MustCompile(`^\{(?:"(?:\\.|[^"\\])*"|\x60[^\x60]*\x60|[^"\x60}])*\}`)
