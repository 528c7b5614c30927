package main

import (
	"time"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/tenant"
)

func newAuditCommand(f *adminFlags) *cobra.Command {
	var since tenant.Duration
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Show who changed tenants, tokens, rules, deletions and the ring",
		Example: "  ringlog admin audit --tenant acme --since 30d",
		Args:    cobra.NoArgs,
		RunE: f.runWithClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			selection := encodeChangedFlags(command, map[string]string{"tenant": "tenant", "actor": "actor", "from": "start", "to": "end"})
			if since > 0 {
				selection.Set("start", time.Now().Add(-time.Duration(since)).Format(time.RFC3339))
			}
			listing, err := client.ReadAuditLog(command.Context(), selection)
			return printResult(f, command, admin.PrintAuditLog, listing, err)
		}),
	}
	flags := command.Flags()
	flags.String("tenant", "", "only the entries about this tenant `ID`")
	flags.String("actor", "", "only the entries of this `actor`, such as token:3f9c2a7d41b08e65")
	flags.TextVar(&since, "since", since, "start this `duration` before now, such as 30d")
	flags.String("from", "", "start, as an RFC 3339 `time` (default one day before the end)")
	flags.String("to", "", "end, as an RFC 3339 `time` (default now)")
	command.MarkFlagsMutuallyExclusive("since", "from")
	f.addJSONFlag(command)
	return command
}
