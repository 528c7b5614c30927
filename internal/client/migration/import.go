package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"ringlog/internal/client"
	"ringlog/internal/client/textinput"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Import describes an import.
type Import struct {
	Server *client.Client
	// FirstRowNumber omits the pushes of the batches that end before that row.
	FirstRowNumber int
	// SkipsVerification omits the comparison with the stored lines.
	SkipsVerification bool
	ReportProgress    func(Progress)
}

// ImportResult is the outcome of an import.
type ImportResult struct {
	LineCount int64
	// IsVerified means that queries have returned each line as often as the input has it, with its labels and in its order.
	IsVerified bool
	// UnverifiedCause says why the lines could not be read. It is empty if they were, and with SkipsVerification.
	UnverifiedCause string
}

// PushRows stores the rows of exports or of client.OutputJSON, which may be compressed.
//
// An entry's identity depends only on the rows, so a repeated import stores nothing twice. Entries that the server
// rejects, or that fail the verification, do not stop it, and give an error at the end.
func (i Import) PushRows(ctx context.Context, input io.Reader) (ImportResult, error) {
	reader := rangeReader{server: i.Server.WithStoredBytes()}
	r := importRun{Import: i, verifier: verifier{reader: reader, isStopped: i.SkipsVerification}}
	err := r.pushInput(ctx, input)
	if r.rejectedCount > 0 {
		err = errors.Join(err, fmt.Errorf("the server rejected %d of %d lines; first cause: %s", r.rejectedCount, r.pushedCount, r.firstCause))
	}
	err = cmp.Or(err, r.verifier.getError())
	cause := r.verifier.unverifiedCause
	return ImportResult{r.pushedCount - r.rejectedCount, err == nil && cause == "" && !i.SkipsVerification, cause}, err
}

type importRun struct {
	Import
	parser   rowParser
	verifier verifier
	encoder  pushEncoder
	// target is nil until a row has an identity.
	target *tenantHash

	// batch holds the rows from firstNumber to lastNumber, which have batchBytes.
	batch                   []importedEntry
	batchBytes              int
	firstNumber, lastNumber int

	pushedCount, rejectedCount int64
	firstCause                 string
	// export is set between a header and its trailer, and exportCount counts the entries there.
	export      *header
	exportCount int64
	// sectionIndex counts the headers and trailers so far.
	sectionIndex int
	// direction covers the rows without a header since the last of those.
	direction directionDetector
}

// hasImportIdentities reports whether the current rows are stored by pushEncoder.encodeImportPushes.
func (r *importRun) hasImportIdentities() bool {
	return r.export != nil && r.export.Version >= importIdentityVersion
}

func (r *importRun) getIncompleteExportError() error {
	const message = "the export lacks its last row, so it is incomplete; "
	if r.hasImportIdentities() {
		return errors.New(message + "importing the complete one will repeat no line")
	}
	return errors.New(message + "importing the complete one can repeat lines if the source has changed")
}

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
	if r.export != nil {
		return r.getIncompleteExportError()
	}
	if r.sectionIndex == 0 && r.pushedCount == 0 && len(r.batch) == 0 {
		return errors.New("the input has no row, not even the header of an export; the command that writes it may have failed")
	}
	if err := r.direction.checkEnd(); err != nil {
		return err
	}
	return r.pushBatch(ctx, nil)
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
	case r.export != nil && (err != nil && line.IsUnterminated || parsed.header != nil):
		return r.getIncompleteExportError()
	case err != nil:
		return fmt.Errorf("row %d: %w", line.Number, err)
	case parsed.exportedCount != nil && r.export != nil && *parsed.exportedCount != r.exportCount:
		return fmt.Errorf("row %d: the export had %d lines, but now has %d; %s", line.Number, *parsed.exportedCount, r.exportCount, editedFileAdvice)
	case parsed.header != nil, parsed.exportedCount != nil:
		return r.beginSection(ctx, parsed.header)
	}
	return r.addEntry(ctx, parsed, line.Number, len(text))
}

const editedFileAdvice = "to import an edited file, remove its first row"

// beginSection starts the rows of export, or those without a header if that is nil.
func (r *importRun) beginSection(ctx context.Context, export *header) error {
	err := r.direction.checkEnd()
	// The batches of other rows span sections, which is part of their identity.
	if err == nil && (r.hasImportIdentities() || export != nil && export.Version >= importIdentityVersion) {
		err = r.pushBatch(ctx, nil)
	}
	r.export, r.exportCount, r.direction = export, 0, directionDetector{}
	r.sectionIndex++
	return err
}

func (r *importRun) addEntry(ctx context.Context, parsed row, rowNumber, rowBytes int) error {
	var previous importedEntry
	if len(r.batch) > 0 {
		previous = r.batch[len(r.batch)-1]
	}
	entry := newImportedEntry(parsed, previous.stream, r.sectionIndex)
	if parsed.identity != nil {
		if err := r.identifyTarget(ctx); err != nil {
			return err
		}
		entry.setIdentity(parsed, *r.target)
	}
	isBatchFull := r.batchBytes+rowBytes > maxPushBytes
	if r.hasImportIdentities() {
		if entry.timestamp < previous.timestamp {
			return fmt.Errorf("row %d is older than the previous one; %s", rowNumber, editedFileAdvice)
		}
		isBatchFull = isBatchFull && entry.timestamp > previous.timestamp
	} else if r.export == nil {
		r.direction.addEntry(&entry)
	}
	if isBatchFull {
		if err := r.direction.checkPrefix(); err != nil {
			return err
		}
		if err := r.pushBatch(ctx, &entry); err != nil {
			return err
		}
	}
	r.batch, r.batchBytes = append(r.batch, entry), r.batchBytes+rowBytes
	r.firstNumber, r.lastNumber = cmp.Or(r.firstNumber, rowNumber), rowNumber
	r.exportCount++
	return nil
}

// identifyTarget sets r.target.
func (r *importRun) identifyTarget(ctx context.Context) error {
	if r.target != nil {
		return nil
	}
	hash, isRinglog, err := fetchTenantHash(ctx, r.Server, client.ImportPath)
	if code := status.GetCode(err); !isRinglog && (err == nil || code == status.NotFound || code == http.StatusMethodNotAllowed) {
		return fmt.Errorf("GET %s names no tenant; %s", client.ImportPath, unknownPathAdvice)
	} else if err != nil {
		return fmt.Errorf("ask the server for its tenant: %w", err)
	}
	r.target = &hash
	return nil
}

const unknownPathAdvice = "a node has an earlier release than this command, or a proxy does not pass that path: " +
	"upgrade all nodes, or add the path to the proxy"

// encodeBatch returns no request for a batch that ends before FirstRowNumber.
func (r *importRun) encodeBatch() (requests []client.Request) {
	var identified, others []importedEntry
	for _, entry := range r.batch {
		if entry.identity != nil {
			identified = append(identified, entry)
		} else {
			others = append(others, entry)
		}
	}
	isSkipped := r.lastNumber < r.FirstRowNumber
	// The keys of encodeLokiPush depend on the skipped batches too.
	if len(others) > 0 && !r.hasImportIdentities() {
		requests = append(requests, r.encoder.encodeLokiPush(others))
	} else if len(others) > 0 && !isSkipped {
		requests = r.encoder.encodeImportPushes(others, cmp.Or(r.export.TenantHash, r.export.Source))
	}
	if isSkipped {
		return nil
	}
	return append(requests, r.encoder.encodeIdentifiedPushes(identified)...)
}

// pushBatch stores and verifies r.batch. next is the entry that follows it, or nil.
func (r *importRun) pushBatch(ctx context.Context, next *importedEntry) error {
	if len(r.batch) == 0 {
		return nil
	}
	for _, request := range r.encodeBatch() {
		if err := r.sendPush(ctx, request); err != nil {
			return fmt.Errorf("push rows %d to %d: %w; repeat the command, or continue with --from-row %d", r.firstNumber, r.lastNumber, err, r.firstNumber)
		}
	}
	r.verifier.verifyBatch(ctx, r.batch, next)
	r.pushedCount += int64(len(r.batch))
	r.ReportProgress(Progress{r.pushedCount - r.rejectedCount, getTimeRange(r.batch).Max})
	r.batch, r.batchBytes, r.firstNumber = r.batch[:0], 0, 0
	return nil
}

// rejectionPattern matches the response to a push of which the server has stored all but the invalid entries.
var rejectionPattern = regexp.MustCompile(`^400 [^:]*: (\d+) entries rejected, \d+ accepted; first cause: (.*)`)

func (r *importRun) sendPush(ctx context.Context, request client.Request) error {
	_, err := r.Server.Do(ctx, request)
	if err == nil {
		return nil
	} else if status.GetCode(err) == status.NotFound {
		return fmt.Errorf("POST %s: %w; %s", request.Path, err, unknownPathAdvice)
	}
	match := rejectionPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	count, _ := strconv.ParseInt(match[1], 10, 64) // The pattern matches only digits.
	r.rejectedCount += count
	r.firstCause = cmp.Or(r.firstCause, match[2])
	return nil
}
