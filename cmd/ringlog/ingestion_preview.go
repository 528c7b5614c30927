package main

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/ingestrules"
)

func newIngestionPreviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preview-ingestion [RULES]",
		Short: "Show what ingestion rules would drop or redact",
		Long: "Apply a YAML list of ingestion rules, or else the tenant's own, to stored lines, and show the effect of each.\n" +
			"It changes nothing. 'ringlog admin tenant set TENANT ingestion_rules=RULES' applies the rules to new pushes.",
		Example:           `  ringlog preview-ingestion "[{action: drop, query: '{app=\"shop\"} |= \"healthz\"'}]" --since 15m`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addClientFlags(command)
	var timeRange rangeFlags
	timeRange.addFlags(command, "1h")
	limit := command.Flags().Int("limit", 1000, "the `number` of the newest lines of each rule's query to examine")
	command.RunE = func(command *cobra.Command, _ []string) error {
		query, err := timeRange.buildRangeQuery("", time.Now())
		if err != nil {
			return err
		}
		server, err := connection.newClient()
		if err != nil {
			return err
		}
		encoded, err := server.PreviewIngestionRules(command.Context(), command.Flags().Arg(0), query, *limit)
		if err != nil {
			return err
		}
		var previews []ingestrules.Preview
		err = json.Unmarshal(encoded, &previews)
		for _, preview := range previews {
			printIngestionPreview(command.OutOrStdout(), preview)
		}
		return err
	}
	return command
}

func printIngestionPreview(output io.Writer, preview ingestrules.Preview) {
	verb := "drops"
	if preview.Rule.Action == ingestrules.Redact {
		verb = "changes"
	}
	fmt.Fprintf(output, "%s: the query selects %d lines (%d bytes); the rule %s %d of the newest %d\n", preview.Rule.Name,
		preview.Selected.LineCount, preview.Selected.ByteCount, verb, preview.AffectedCount, preview.ExaminedCount)
	printText := func(sign string, text *ingestrules.ExampleText) {
		if text != nil {
			fmt.Fprintf(output, "  %s %s\n", sign, client.AppendEscaped(nil, text.Labels+text.Metadata+" "+text.Line))
		}
	}
	for _, example := range preview.Examples {
		printText("-", &example.Pushed)
		printText("+", example.Result)
	}
}
