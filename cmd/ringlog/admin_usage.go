package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
	"ringlog/internal/usage"
)

// usageFlags selects rows of usage.
type usageFlags struct {
	tenant, firstDay, lastDay string
	skipsSample               bool
	// defaultDayCount is the length of the range without firstDay.
	defaultDayCount int
}

func addUsageFlags(command *cobra.Command, defaultDayCount int) *usageFlags {
	u := &usageFlags{defaultDayCount: defaultDayCount}
	flags := command.Flags()
	flags.StringVar(&u.tenant, "tenant", "", "only this `tenant`")
	flags.StringVar(&u.firstDay, "from", "", fmt.Sprintf("first UTC `day`, as YYYY-MM-DD (default: a %d-day range)", defaultDayCount))
	flags.StringVar(&u.lastDay, "to", "", "last UTC `day`, inclusive (default today)")
	flags.BoolVar(&u.skipsSample, "no-sample", false, "read today as of its latest sample, instead of taking one")
	return u
}

func (u *usageFlags) readRows(command *cobra.Command, client *admin.Client) ([]usage.Row, error) {
	today := usage.FormatDay(time.Now())
	request := admin.UsageRequest{Tenant: u.tenant, LastDay: cmp.Or(u.lastDay, today)}
	lastDay, err := usage.ParseDay(request.LastDay)
	if err != nil {
		return nil, fmt.Errorf("--to: %w", err)
	}
	request.FirstDay = cmp.Or(u.firstDay, usage.FormatDay(lastDay.AddDate(0, 0, 1-u.defaultDayCount)))
	if _, err := usage.ParseDay(request.FirstDay); err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	if request.FirstDay > request.LastDay {
		return nil, fmt.Errorf("--from %s is after --to %s", request.FirstDay, request.LastDay)
	}
	request.TakesSample = !u.skipsSample && request.FirstDay <= today && today <= request.LastDay
	return client.ReadUsage(command.Context(), request)
}

func newUsageCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show the bytes that each tenant ingested, stored and scanned, by UTC day",
		Long: "Show the bytes that each tenant ingested, stored and scanned, by UTC day.\n" +
			"For a range with today, the cluster first takes a sample: it flushes, and measures the active tenants.",
		Example: "  ringlog admin usage --tenant acme\n  ringlog admin usage --from 2027-01-01 --to 2027-01-31 --csv",
		Args:    cobra.NoArgs,
	}
	selection := addUsageFlags(command, 1)
	isCSV := command.Flags().Bool("csv", false, "print CSV")
	f.addJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		rows, err := selection.readRows(command, client)
		if err == nil && *isCSV {
			return admin.WriteUsageCSV(command.OutOrStdout(), rows)
		}
		return printResult(f, command, admin.PrintUsage, rows, err)
	})
	return command
}

func newSuggestBaselinesCommand(f *adminFlags) *cobra.Command {
	const defaultDayCount, maxFactor = 7, 1000
	command := &cobra.Command{
		Use:   "suggest-baselines",
		Short: "Print baselines that follow from the usage, as a file for 'apply'",
		Long: "Print a baseline for each tenant that ingested anything in a range of days: --factor times the mean rate of its busiest day.\n" +
			"This changes no setting.",
		Example: "  ringlog admin tenant suggest-baselines > baselines.yaml\n  ringlog admin tenant apply baselines.yaml",
		Args:    cobra.NoArgs,
	}
	selection := addUsageFlags(command, defaultDayCount)
	factor := command.Flags().Float64("factor", 2, "`ratio` of the baseline to the mean rate of the busiest day")
	minimum := byteSize(64 << 10)
	command.Flags().Var(&minimum, "min", "lowest baseline, in bytes per second")
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		if isInRange := *factor > 0 && *factor <= maxFactor; !isInRange {
			return fmt.Errorf("--factor %v must be above 0 and at most %d", *factor, maxFactor)
		}
		rows, err := selection.readRows(command, client)
		file := tenant.OverridesFile{Tenants: tenant.Sections{}}
		for id, baseline := range usage.SuggestBaselines(rows, time.Now(), *factor, int64(minimum)) {
			file.Tenants[tenant.ID(id)] = tenant.Overrides{BaselineBytesPerSecond: tenant.Quantity(baseline)}
		}
		if err != nil || f.isJSON {
			return printResult(f, command, nil, file, err)
		}
		return yaml.NewEncoder(command.OutOrStdout()).Encode(file)
	})
	return command
}

func newApplyOverridesCommand(f *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Override limits of many tenants at once",
		Long: "Override limits of many tenants, from a YAML or JSON file with the tenants section of the configuration file.\n" +
			"All of it applies, or none. Overrides that the file does not name are kept. FILE may be - for the standard input.",
		Example: "  echo 'tenants: {acme: {retention: 90d}, beta: {baseline_bytes_per_second: 1MB}}' | ringlog admin tenant apply -",
		Args:    cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("confirm", false, "allow changes that shorten a retention, and so delete lines")
	command.RunE = f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		content, err := readFileOrInput(command, arguments[0])
		if err != nil {
			return err
		}
		file, err := tenant.ParseOverridesFile(content)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		message := fmt.Sprintf("Applied the overrides of %d tenants.", len(file.Tenants))
		return f.reportChange(command, message, client.MergeOverrides(command.Context(), file, *isConfirmed))
	})
	return command
}

func readFileOrInput(command *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(command.InOrStdin())
	}
	return os.ReadFile(path)
}
