package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/client/textinput"
	"ringlog/internal/model"
)

const (
	stdinPath = "-"
	eraseLine = "\r\x1b[K"
)

func newPushCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "push [FILE...]",
		Short: "Push the lines of files or of standard input",
		Long: `Push stores each line of each FILE, or of standard input if there is no FILE or FILE is "-".

Queries return the lines in their order, including repeated and empty lines. The timestamp of a line is the time
at which it was read. Input may be compressed with gzip, bzip2, xz, zstd or lz4. It is refused unless it is text in the
encoding of its byte order mark or of --encoding. A line that is too long is skipped and reported, with exit status 1.

The lines of a file have the labels job (the file's name without its extension) and filename (its path). Those of
standard input have job="stdin". --label adds to these or replaces them; an empty value removes one.`,
		Example: `  ringlog push app.log old.log.gz
  ringlog push --label app=checkout --label env=prod events.jsonl
  journalctl -f | ringlog push --tenant acme --label job=journal`,
	}
	flags := addClientFlags(command)
	labelFlags := command.Flags().StringArrayP("label", "l", nil, "stream label as `NAME=VALUE`; may be repeated")
	encodingName := command.Flags().String("encoding", "utf-8", "`NAME` of the encoding of input without a byte order mark, or raw for any bytes")
	isQuiet := command.Flags().BoolP("quiet", "q", false, "print no progress and no summary")
	command.RunE = func(command *cobra.Command, paths []string) error {
		labels, err := parseLabelFlags(*labelFlags)
		if err != nil {
			return err
		}
		if len(paths) == 0 {
			paths = []string{stdinPath}
		}
		encoding, err := textinput.ParseEncoding(*encodingName)
		if err != nil {
			return err
		}
		for _, path := range paths {
			if err := checkInput(command, path, encoding); err != nil {
				return fmt.Errorf("%s: %w; nothing was pushed", getInputName(path), err)
			}
		}
		server, err := flags.newClient()
		if err != nil {
			return err
		}
		progress := command.ErrOrStderr()
		if *isQuiet {
			progress = io.Discard
		}
		skippedCount := 0
		for _, path := range paths {
			report := &pushReport{name: getInputName(path), progress: progress, warnings: command.ErrOrStderr()}
			if err := pushFile(command, server, path, encoding, getFileLabels(path, labels), report); err != nil {
				return err
			}
			skippedCount += report.skippedCount
		}
		if skippedCount > 0 {
			return fmt.Errorf("skipped %s; all other lines are stored", english.Plural(skippedCount, "line", ""))
		}
		return nil
	}
	return command
}

func parseLabelFlags(flags []string) (map[string]string, error) {
	labels := map[string]string{}
	for _, flag := range flags {
		name, value, hasValue := strings.Cut(flag, "=")
		if !hasValue || !model.IsValidLabelName(name) {
			return nil, fmt.Errorf("invalid --label %q: expected NAME=VALUE, where NAME matches %s", flag, model.LabelNamePattern)
		}
		labels[name] = value
	}
	return labels, nil
}

func getInputName(path string) string {
	if path == stdinPath {
		return "standard input"
	}
	return string(client.AppendEscaped(nil, path))
}

// checkInput finds a mistyped path or a file that is not text before anything is pushed, so that the corrected command
// repeats no line. A pipe cannot be read twice, so it is checked while it is pushed.
func checkInput(command *cobra.Command, path string, encoding textinput.Encoding) error {
	if path == stdinPath {
		if file, isFile := command.InOrStdin().(*os.File); isFile {
			return checkText(command.Context(), file, encoding)
		}
		return nil
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("it is a directory: name the files in it, as in %s", filepath.Join(path, "*.log"))
	case !info.Mode().IsRegular():
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return checkText(command.Context(), file, encoding)
}

// checkText reads the rest of a regular file without changing its offset.
func checkText(ctx context.Context, file *os.File, encoding textinput.Encoding) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	for _, err := range textinput.ReadLines(io.NewSectionReader(file, offset, info.Size()-offset), encoding) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func getFileLabels(path string, overrides map[string]string) model.Labels {
	labels := map[string]string{"job": "stdin"}
	if path != stdinPath {
		path = strings.ToValidUTF8(path, "\uFFFD")
		name := textinput.TrimCompressionExtension(filepath.Base(path))
		labels = map[string]string{"job": cmp.Or(strings.TrimSuffix(name, filepath.Ext(name)), name), "filename": path}
	}
	maps.Copy(labels, overrides)
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return model.LabelsFromMap(labels)
}

func pushFile(command *cobra.Command, server *client.Client, path string, encoding textinput.Encoding, labels model.Labels, report *pushReport) error {
	input := command.InOrStdin()
	if path != stdinPath {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	} else if isTerminal(input) {
		fmt.Fprintln(report.progress, "Reading lines from the terminal; end with Ctrl-D.")
	}
	report.hasStatusLine = isTerminal(report.progress) && !isTerminal(input)
	lines := textinput.ReadLines(input, encoding)
	pushLines := func(ctx context.Context) error { return server.PushLines(ctx, lines, labels, report) }
	var err error
	if isPipe(input) {
		lines = omitInterruptedLine(command.Context(), lines)
		err = runUntilDrained(command.Context(), report.progress, pushLines)
	} else {
		err = pushLines(command.Context())
	}
	report.setStatusLine("")
	if err != nil {
		return fmt.Errorf("%s: %s, then: %w", report.name, report.formatTotals(), err)
	}
	fmt.Fprintf(report.progress, "%s: %s to %s\n", report.name, report.formatTotals(), labels)
	return nil
}

// pushReport is the client.LineObserver of one input.
type pushReport struct {
	name               string
	progress, warnings io.Writer
	hasStatusLine      bool

	lineCount, byteCount, skippedCount int
}

func (r *pushReport) AddStored(lineCount, byteCount int) {
	r.lineCount += lineCount
	r.byteCount += byteCount
	r.setStatusLine(r.formatTotals())
}

func (r *pushReport) AddSkipped(lineNumber int, cause string) {
	r.skippedCount++
	r.setStatusLine("")
	fmt.Fprintf(r.warnings, "%s: skipped line %d: %s\n", r.name, lineNumber, cause)
}

func (r *pushReport) setStatusLine(text string) {
	if r.hasStatusLine {
		fmt.Fprint(r.progress, eraseLine, text)
	}
}

func (r *pushReport) formatTotals() string {
	return fmt.Sprintf("pushed %s (%s)", formatLineCount(int64(r.lineCount)), humanize.Bytes(uint64(r.byteCount)))
}
