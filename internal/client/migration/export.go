package migration

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/logql"
)

// windowDuration is the length of the ranges that an export reads and verifies one by one.
const windowDuration = int64(24 * time.Hour)

var errCountMismatch = errors.New("the counts differ")

// Export describes an export.
type Export struct {
	Server *client.Client
	// Query has a log query and its range.
	Query client.Query
	// Source names the server and the tenant, and Range is the range as the user gave it. A file is continued only with the same
	// values, and then keeps its start and end.
	Source, Range string
	// SkipsVerification omits the comparison with the server's counts.
	SkipsVerification bool
	ReportProgress    func(Progress)
}

func (e Export) buildHeader(ctx context.Context) (header, error) {
	expression, err := logql.ParseSelectingQuery(e.Query.Expression)
	if err != nil {
		return header{}, fmt.Errorf("cannot export: %w", err)
	}
	// Source may be a token, so the hash is too short to test guesses of it.
	source := fmt.Sprintf("%.3x", sha256.Sum256([]byte(e.Source)))
	built := header{
		Version: importIdentityVersion, selection: selection{source, expression, e.Range},
		Start: time.Unix(0, e.Query.Start).UTC(), End: time.Unix(0, e.Query.End).UTC(),
	}
	err = built.describeSource(ctx, e.Server)
	return built, err
}

// WriteStream writes the export to output, and returns the number of lines.
func (e Export) WriteStream(ctx context.Context, output io.Writer) (lineCount int64, _ error) {
	begun, err := e.buildHeader(ctx)
	if err != nil {
		return 0, err
	}
	writer := exportWriter{Export: e, output: output, header: begun}
	err = writer.writeFrom(ctx, checkpoint{})
	return writer.lineCount, err
}

// checkpoint is a prefix of a file that has all entries before timestamp, and no other. The zero value is the empty file.
type checkpoint struct{ timestamp, byteCount, lineCount int64 }

type exportWriter struct {
	Export
	output               io.Writer
	header               header
	byteCount, lineCount int64
	// verified ends with the last range whose count was right.
	verified          checkpoint
	isSkippingTooSlow bool
	parser            rowParser
}

func (w *exportWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount += int64(count)
	return count, err
}

// writeFrom writes the part of the file that follows start.
func (w *exportWriter) writeFrom(ctx context.Context, start checkpoint) error {
	w.verified, w.byteCount, w.lineCount = start, start.byteCount, start.lineCount
	if start.byteCount == 0 {
		if err := json.NewEncoder(w).Encode(map[string]header{headerMember: w.header}); err != nil {
			return err
		}
		w.verified = checkpoint{timestamp: w.header.Start.UnixNano(), byteCount: w.byteCount}
	}
	end := w.header.End.UnixNano()
	for w.verified.timestamp < end {
		windowStart := w.header.getWindowStart(w.verified.timestamp)
		previousCount := w.lineCount
		err := w.writeRange(ctx, w.verified.timestamp, windowStart+min(windowDuration, end-windowStart))
		if err == nil && w.lineCount == previousCount {
			err = w.skipEmptyWindows(ctx, end)
		}
		if err != nil {
			return err
		}
	}
	return json.NewEncoder(w).Encode(map[string]int64{trailerMember: w.lineCount})
}

func (h *header) getWindowStart(timestamp int64) int64 {
	return timestamp - (timestamp-h.Start.UnixNano())%windowDuration
}

// skipEmptyWindows advances to the window of the next entry, unless the server refuses a range that long.
func (w *exportWriter) skipEmptyWindows(ctx context.Context, end int64) error {
	if end-w.verified.timestamp <= windowDuration || w.isSkippingTooSlow {
		return nil
	}
	next, err := w.Server.QueryRange(ctx, client.Query{Expression: w.header.Query, Start: w.verified.timestamp, End: end, Limit: 1, Forward: true})
	if err != nil {
		w.isSkippingTooSlow = client.IsRetryable(err)
		return ctx.Err()
	}
	if len(next.Entries) > 0 {
		end = min(end, w.header.getWindowStart(next.Entries[0].Timestamp))
	}
	if end <= w.verified.timestamp {
		return nil
	}
	return w.writeRange(ctx, w.verified.timestamp, end)
}

func (w *exportWriter) writeRange(ctx context.Context, start, end int64) error {
	countBefore, err := w.countEntries(ctx, start, end)
	if err != nil {
		return err
	}
	err = w.writeEntries(ctx, start, end)
	writtenCount := w.lineCount - w.verified.lineCount
	if middle, isSplit := client.SplitRange(start, end, err); isSplit && writtenCount == 0 {
		if err := w.writeRange(ctx, start, middle); err != nil {
			return err
		}
		return w.writeRange(ctx, middle, end)
	}
	if err != nil {
		return err
	}
	if !w.SkipsVerification && writtenCount != countBefore {
		// Lines that arrive or expire meanwhile may be written or not.
		countAfter, err := w.countEntries(ctx, start, end)
		if err != nil {
			return err
		}
		if writtenCount < min(countBefore, countAfter) || writtenCount > max(countBefore, countAfter) {
			return fmt.Errorf("%w: from %s to %s, the server returned %d lines but counts %d (--no-verify accepts that)",
				errCountMismatch, formatTime(start), formatTime(end), writtenCount, countAfter)
		}
	}
	w.verified = checkpoint{end, w.byteCount, w.lineCount}
	return nil
}

func (w *exportWriter) writeEntries(ctx context.Context, start, end int64) error {
	server, printer := w.Server.WithStoredBytes(), client.NewLosslessPrinter(w)
	hasIdentities := w.header.Version >= rowIdentityVersion
	var source tenantHash
	if hasIdentities {
		decoded, err := hex.DecodeString(w.header.TenantHash)
		if err != nil || len(decoded) != len(source) {
			return fmt.Errorf("the header has the invalid tenantHash %.40q", w.header.TenantHash)
		}
		server, source = server.WithStoredIdentities(), tenantHash(decoded)
	}
	return server.VisitEntries(ctx, w.header.Query, start, end, func(entries []client.Entry) error {
		if len(entries) == 0 {
			return nil
		}
		for index := 0; hasIdentities && index < len(entries); index++ {
			if err := w.parser.addIdentity(&entries[index], source); err != nil {
				return err
			}
		}
		w.lineCount += int64(len(entries))
		w.ReportProgress(Progress{w.lineCount, entries[len(entries)-1].Timestamp})
		return printer.PrintResult(client.Result{Entries: entries})
	})
}

// countEntries returns 0 without verification.
func (w *exportWriter) countEntries(ctx context.Context, start, end int64) (int64, error) {
	if w.SkipsVerification {
		return 0, nil
	}
	count, err := w.Server.CountEntries(ctx, w.header.Query, start, end)
	if err != nil {
		return 0, fmt.Errorf("count the lines to verify: %w", err)
	}
	return count, nil
}
