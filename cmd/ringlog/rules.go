package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/logql"
	"ringlog/internal/ruler"
)

func newRulesCommand() *cobra.Command {
	since := 24 * time.Hour
	test := &cobra.Command{
		Use:   "test [FILE]",
		Short: "Show when alerting rules would have fired",
		Long: "Evaluate alerting rules over stored lines, at each of their intervals. Nothing is stored or sent.\n" +
			"FILE is a Prometheus rule file or one group, and - is the standard input. The default is the tenant's stored rules.",
		Example: "  ringlog rules test --since 7d alerts.yaml",
		Args:    cobra.MaximumNArgs(1),
	}
	connection := addClientFlags(test)
	test.Flags().Var((*durationFlag)(&since), "since", "length of the period, which ends now")
	test.RunE = func(command *cobra.Command, arguments []string) error {
		if since <= 0 {
			return errors.New("--since must be positive")
		}
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		text, err := readRuleText(command, server, arguments)
		if err != nil {
			return err
		}
		groups, err := ruler.ParseFile(text)
		if err != nil {
			return err
		}
		return replayGroups(command, server, groups, since)
	}
	return newCommandGroup("rules", "Test alerting rules", test)
}

func readRuleText(command *cobra.Command, server *client.Client, arguments []string) ([]byte, error) {
	switch {
	case len(arguments) == 0:
		return server.Do(command.Context(), client.Request{Method: http.MethodGet, Path: ruler.RulesPath})
	case arguments[0] == "-":
		return io.ReadAll(command.InOrStdin())
	}
	return os.ReadFile(arguments[0])
}

// replayGroups continues after a rule that fails, and returns all errors.
func replayGroups(command *cobra.Command, server *client.Client, groups []ruler.Group, since time.Duration) error {
	queryRange := func(expression string, start, end time.Time, step time.Duration) (matrix []logql.Series, _ error) {
		query := client.Query{Expression: expression, Start: start.UnixNano(), End: end.UnixNano(), Step: step}
		result, err := server.QueryRange(command.Context(), query)
		for _, series := range result.Series {
			points := make([]logql.Point, len(series.Samples))
			for index, sample := range series.Samples {
				points[index] = logql.Point(sample)
			}
			matrix = append(matrix, logql.Series{Labels: series.Labels, Points: points})
		}
		return matrix, err
	}
	var results []error
	end := time.Now()
	for _, group := range groups {
		for _, rule := range group.Rules {
			if rule.Alert == "" {
				continue
			}
			name := fmt.Sprintf("alert %q of group %q", rule.Alert, group.Name)
			if firings, err := ruler.ReplayRule(group, rule, end.Add(-since), end, queryRange); err != nil {
				results = append(results, fmt.Errorf("%s: %w", name, err))
			} else {
				results = append(results, printFirings(command.OutOrStdout(), name, firings))
			}
		}
	}
	if len(results) == 0 {
		return errors.New("there is no alerting rule to test")
	}
	return errors.Join(results...)
}

func printFirings(output io.Writer, name string, firings []ruler.Firing) error {
	text := fmt.Appendf(nil, "%s: %s\n", name, english.Plural(len(firings), "firing", ""))
	for _, firing := range firings {
		end := "still firing"
		if !firing.End.IsZero() {
			end = firing.End.UTC().Format(time.RFC3339)
		}
		text = fmt.Appendf(text, "  %s  %-20s  %s\n", firing.Start.UTC().Format(time.RFC3339), end, firing.Labels)
	}
	_, err := output.Write(text)
	return err
}

// urlListFlag is a repeatable tenant.URLList. The node validates it, since the error of a flag would quote a password.
type urlListFlag string

func (f *urlListFlag) Set(text string) error {
	*f = urlListFlag(strings.Trim(string(*f)+","+text, ","))
	return nil
}

func (*urlListFlag) String() string { return "" }

func (*urlListFlag) Type() string { return "URLs" }
