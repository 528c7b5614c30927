package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ringlog/internal/client"
	"ringlog/internal/client/textinput"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// batchRowBytes bounds the rows of a push, which stays below the 1 MiB that nginx accepts by default. It is part of the identity of
// the imported entries: with another value, a repeated import would store some of them again.
const batchRowBytes = 960 << 10

// Import describes an import.
type Import struct {
	Server *client.Client
	// FirstRowNumber omits the pushes that end before that row.
	FirstRowNumber int
	// SkipsVerification omits the comparison with the server's count.
	SkipsVerification bool
	ReportProgress    func(Progress)
}

// ImportResult is the outcome of an import.
type ImportResult struct {
	// OtherLineCount is the number of lines that the server counts beyond the LineCount of the input.
	LineCount, OtherLineCount int64
	// IsVerified is false if the count was skipped, or refused to a token without the scope read.
	IsVerified bool
}

// PushRows stores the rows of exports or of client.OutputJSON, which may be compressed.
//
// The pushes and their idempotency keys depend only on the rows, so a repeated import stores nothing twice. Entries that the server
// rejects do not stop it, and give an error at the end.
func (i Import) PushRows(ctx context.Context, input io.Reader) (ImportResult, error) {
	r := importRun{Import: i, batchRange: model.EmptyTimeRange, pushedRange: model.EmptyTimeRange}
	err := r.pushInput(ctx, input)
	result := ImportResult{LineCount: r.pushedCount - r.rejectedCount, IsVerified: r.pushedCount == 0}
	if r.rejectedCount > 0 {
		err = errors.Join(err, fmt.Errorf("the server rejected %d of %d lines; first cause: %s", r.rejectedCount, r.pushedCount, r.firstCause))
	}
	if err != nil || i.SkipsVerification || result.LineCount == 0 {
		return result, err
	}
	// Every stored stream has a service name.
	selector := fmt.Sprintf(`{%s!=""}`, model.ServiceNameLabel)
	if len(r.commonLabels) > 0 {
		selector = r.commonLabels.String()
	}
	storedCount, err := i.Server.CountEntries(ctx, selector, r.pushedRange.Min, r.pushedRange.Max+1)
	if status.GetCode(err) == status.PermissionDenied {
		return result, nil
	} else if err != nil {
		return result, fmt.Errorf("all pushes were acknowledged, but counting their lines failed: %w", err)
	} else if storedCount < result.LineCount {
		return result, fmt.Errorf("%w: the input has %d lines, but the server counts %d for %s from %s to %s",
			errCountMismatch, result.LineCount, storedCount, selector, formatTime(r.pushedRange.Min), formatTime(r.pushedRange.Max))
	}
	return ImportResult{result.LineCount, storedCount - result.LineCount, true}, nil
}

type importRun struct {
	Import
	parser rowParser

	batch                   client.Batch
	batchRange              model.TimeRange
	batchBytes, batchCount  int
	firstNumber, lastNumber int
	streamLabels            model.Labels

	pushedRange                model.TimeRange
	pushedCount, rejectedCount int64
	firstCause                 string
	// commonLabels are those that all rows have.
	commonLabels model.Labels
	// isInExport is set between a header and its trailer, and exportCount counts the entries there.
	isInExport  bool
	exportCount int64
}

var errIncompleteExport = errors.New("the export lacks its last row, so it is incomplete; importing the complete one will repeat no line")

// pushInput does not push the last batch after an error, since the corrected input would have other rows in it.
func (r *importRun) pushInput(ctx context.Context, input io.Reader) error {
	for line, err := range textinput.ReadLines(input, textinput.Raw) {
		if err == nil {
			err = r.addRow(ctx, line)
		}
		if err != nil {
			return err
		}
	}
	if r.isInExport {
		return errIncompleteExport
	}
	return r.pushBatch(ctx)
}

func (r *importRun) addRow(ctx context.Context, line textinput.Line) error {
	text := bytes.TrimSpace(bytes.TrimPrefix(line.Text, []byte(model.ByteOrderMark)))
	if line.IsTooLong {
		return fmt.Errorf("row %d is longer than %d bytes", line.Number, textinput.MaxLineBytes)
	} else if len(text) == 0 {
		return nil
	}
	parsed, err := r.parser.parseRow(text)
	switch {
	case r.isInExport && (err != nil && line.IsUnterminated || parsed.header != nil):
		return errIncompleteExport
	case err != nil:
		return fmt.Errorf("row %d: %w", line.Number, err)
	case parsed.header != nil:
		r.isInExport, r.exportCount = true, 0
		return nil
	case parsed.exportedCount != nil && r.isInExport && *parsed.exportedCount != r.exportCount:
		return fmt.Errorf("row %d: the export had %d lines, but now has %d; to import an edited file, remove its first row", line.Number, *parsed.exportedCount, r.exportCount)
	case parsed.exportedCount != nil:
		r.isInExport = false
		return nil
	}
	if r.batchBytes+len(text) > batchRowBytes {
		if err := r.pushBatch(ctx); err != nil {
			return err
		}
	}
	r.addEntry(parsed)
	r.firstNumber, r.lastNumber = cmp.Or(r.firstNumber, line.Number), line.Number
	r.batchBytes += len(text)
	return nil
}

func (r *importRun) addEntry(entry row) {
	if r.pushedCount == 0 && r.batchCount == 0 {
		r.commonLabels = slices.Clone(entry.labels)
	}
	if r.batchCount == 0 || !slices.Equal(entry.labels, r.streamLabels) {
		r.streamLabels = append(r.streamLabels[:0], entry.labels...)
		r.batch.StartStream([]byte(entry.labels.String()))
		r.commonLabels = slices.DeleteFunc(r.commonLabels, func(label model.Label) bool { return label.Value == "" || !slices.Contains(entry.labels, label) })
	}
	// A query renames the metadata that has the name of a stream label, including the level.
	for index, pair := range entry.metadata {
		if name, isRenamed := strings.CutSuffix(pair.Name, model.CollisionSuffix); isRenamed && entry.labels.Get(name) != "" && entry.metadata.Get(name) == "" {
			entry.metadata[index].Name = name
		}
	}
	r.batch.AddEntry(entry.timestamp, entry.line, entry.metadata...)
	r.batchRange = r.batchRange.Union(model.TimeRange{Min: entry.timestamp, Max: entry.timestamp})
	r.batchCount++
	r.exportCount++
}

// rejectionPattern matches the response to a push of which the server has stored all but the invalid entries.
var rejectionPattern = regexp.MustCompile(`^400 [^:]*: (\d+) entries rejected, \d+ accepted; first cause: (.*)`)

func (r *importRun) pushBatch(ctx context.Context) error {
	if r.batchCount == 0 {
		return nil
	}
	// Without a key, the server recognizes the entries with a fine clock that an agent or another import has stored. With one, it
	// keeps the entries that equal one of an earlier batch.
	var idempotencyKey string
	if !r.batchRange.Intersect(r.pushedRange).IsEmpty() {
		idempotencyKey = fmt.Sprint("import-", r.pushedCount)
	}
	if body := r.batch.Encode(); r.lastNumber >= r.FirstRowNumber {
		if err := r.Server.Push(ctx, body, idempotencyKey); err != nil {
			match := rejectionPattern.FindStringSubmatch(err.Error())
			if match == nil {
				return fmt.Errorf("push rows %d to %d: %w; repeat the command, or continue with --from-row %d", r.firstNumber, r.lastNumber, err, r.firstNumber)
			}
			count, _ := strconv.ParseInt(match[1], 10, 64) // The pattern matches only digits.
			r.rejectedCount += count
			r.firstCause = cmp.Or(r.firstCause, match[2])
		}
	}
	r.pushedRange = r.pushedRange.Union(r.batchRange)
	r.pushedCount += int64(r.batchCount)
	r.ReportProgress(Progress{r.pushedCount - r.rejectedCount, r.batchRange.Max})
	r.batchRange, r.batchBytes, r.batchCount, r.firstNumber = model.EmptyTimeRange, 0, 0, 0
	return nil
}
