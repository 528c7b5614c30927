package main

import (
	"math"
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/client"
	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
)

const defaultStepCount = 250

// applyDefaultStep returns query with a step of at most window, if the server's limit on steps allows that, so that
// each line is in a window. It moves the start so that the last evaluation is at the end.
func applyDefaultStep(query client.Query, window time.Duration) client.Query {
	duration := time.Duration(query.End - query.Start)
	query.Step = max(time.Second, (duration / defaultStepCount).Truncate(time.Second))
	if window < query.Step && duration/window <= metric.MaxStepCount {
		query.Step = window
	}
	query.Start += int64(duration % query.Step)
	return query
}

// printSeries evaluates a metric query over its range.
func printSeries(command *cobra.Command, server *client.Client, query client.Query, plan *logql.MetricPlan, printer *client.Printer) error {
	steps, window := query, plan.GetShortestWindow()
	if query.Step == 0 {
		steps = applyDefaultStep(query, window)
	}
	result, err := server.QueryRange(command.Context(), steps)
	if fewerSteps := applyDefaultStep(query, math.MaxInt64); query.Step == 0 && fewerSteps.Step > steps.Step && client.IsTooLarge(err) {
		steps = fewerSteps
		result, err = server.QueryRange(command.Context(), steps)
	}
	if err != nil {
		return err
	}
	if steps.Step > window {
		command.PrintErrf("The step of %s exceeds the window of %s, so lines between the windows are not counted.\n", steps.Step, window)
	} else if len(result.Series) == 0 {
		printEmptyResultNotice(command, query)
	}
	return printer.PrintResult(result)
}
