package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"ringlog/internal/admin"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
	"ringlog/internal/storage/backup"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// settingsRegistry is implemented by bucketRegistry on the bucket, and by *admin.Client through a node.
type settingsRegistry interface {
	CreateTokens(ctx context.Context, requests []tenant.TokenRequest) ([]tenant.CreatedToken, error)
	ConfirmTokens(ctx context.Context) error
	ListTokens(ctx context.Context, tenantID string) ([]tenant.Token, error)
	RevokeToken(ctx context.Context, id string) error
	ReadAuthStatus(ctx context.Context) (tenant.AuthStatus, error)
	SetAuthMode(ctx context.Context, mode tenant.AuthMode, isConfirmed bool) error
	RepairSettings(ctx context.Context, isConfirmed bool) error
}

type registryCommand func(*cobra.Command, settingsRegistry, []string) error

// runWithRegistry adapts run to cobra.Command.RunE.
func (f *adminFlags) runWithRegistry(run registryCommand) func(*cobra.Command, []string) error {
	return f.adaptRegistryCommand(run, false)
}

// readWithRegistry is runWithRegistry for a command that changes nothing.
func (f *adminFlags) readWithRegistry(run registryCommand) func(*cobra.Command, []string) error {
	return f.adaptRegistryCommand(run, true)
}

func (f *adminFlags) adaptRegistryCommand(run registryCommand, isReadOnly bool) func(*cobra.Command, []string) error {
	return f.runWithClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		if f.bucket.URL == "" {
			return run(command, client, arguments)
		}
		store, err := f.openBucket(command.Context())
		if err != nil {
			return err
		}
		if err := checkNotMoved(command, store, isReadOnly); err != nil {
			return err
		}
		registry := tenant.NewRegistry(store)
		registry.CheckConversion = func(storedFormat int) error { return checkEarlierReleaseStopped(command, store, storedFormat) }
		readClusterVersion := sync.OnceValues(func() (version.Cluster, error) { return ring.ReadClusterVersion(command.Context(), store) })
		registry.IsFeatureActive = func(feature version.Feature) bool {
			active, err := readClusterVersion()
			return err == nil && active >= feature.Version
		}
		registry.SetExpiryReader(catalog.NewStore(catalog.Config{Bucket: store}).ReadExpiries)
		return run(command, bucketRegistry{registry, store, command.CommandPath()}, arguments)
	})
}

// conversionFlagName is a flag of repair-settings.
const conversionFlagName = "allow-conversion"

// checkEarlierReleaseStopped implements tenant.Registry.CheckConversion. Only the first release runs without settings.
func checkEarlierReleaseStopped(command *cobra.Command, store bucket.Bucket, storedFormat int) error {
	if storedFormat == 0 {
		if isUnbound, err := identity.IsUnbound(command.Context(), store); err != nil || !isUnbound {
			return err
		}
	}
	// Nodes that wait for a repair write no lease, so only the operator knows their release.
	if flag := command.Flags().Lookup(conversionFlagName); flag != nil && flag.Value.String() != "true" {
		return errors.New("the repair would convert the settings of an earlier release, whose waiting nodes could not read them; " +
			"nothing was changed: use that release's command, or pass --" + conversionFlagName + " if the nodes have this release")
	}
	err := backup.CheckLeaseUnchanged(command.Context(), store, backup.LeaseTakeoverTimeout, newReporter(command))
	if errors.Is(err, backup.ErrClusterRunning) {
		return errors.New("nodes of an earlier release run on this bucket, and could not read the change; " +
			"nothing was changed: use that release's command, or upgrade the cluster first")
	}
	if err == nil {
		command.PrintErrln("Warning: a change converts the settings, which nodes of an earlier release cannot read. Upgrade any that wait.")
	}
	return err
}

// reportChange prints message once the nodes have applied a change. With --bucket, they learn of it only by polling.
func (f *adminFlags) reportChange(command *cobra.Command, message string, err error) error {
	if err != nil {
		return err
	}
	if f.bucket.URL != "" && !wait.Sleep(command.Context(), tenant.PropagationTime) {
		return fmt.Errorf("the change is stored, and nodes apply it within %s: %w", tenant.PropagationTime, command.Context().Err())
	}
	command.PrintErrln(message)
	if f.bucket.URL != "" {
		command.PrintErrln("With --bucket, no node has confirmed the change, so one that cannot read the bucket may not apply it. " +
			"Any later change through a node confirms it, even a repetition of this one.")
	}
	return nil
}

func newAuthCommand(f *adminFlags) *cobra.Command {
	get := &cobra.Command{
		Use:   "get",
		Short: "Print the cluster's authentication mode",
		Args:  cobra.NoArgs,
		RunE: f.readWithRegistry(func(command *cobra.Command, registry settingsRegistry, _ []string) error {
			auth, err := registry.ReadAuthStatus(command.Context())
			return printResult(f, command, func(output io.Writer, auth tenant.AuthStatus) { fmt.Fprintln(output, auth.Mode) }, auth, err)
		}),
	}
	var isConfirmed bool
	set := &cobra.Command{
		Use:   "set token|header --confirm",
		Short: "Change the cluster's authentication mode",
		Long: "Change the mode that the cluster's first node recorded in the bucket.\n" +
			"With token, every node requires tokens at once, and a node with --auth=header does not start.\n" +
			"With header, the nodes that have --auth=header trust X-Scope-OrgID.",
		Args: cobra.ExactArgs(1),
		RunE: f.runWithRegistry(func(command *cobra.Command, registry settingsRegistry, arguments []string) error {
			err := registry.SetAuthMode(command.Context(), tenant.AuthMode(arguments[0]), isConfirmed)
			return f.reportChange(command, fmt.Sprintf("The cluster's mode is %s. Start its nodes with --auth=%[1]s.", arguments[0]), err)
		}),
	}
	set.Flags().BoolVar(&isConfirmed, "confirm", false, "make the change; without it, only its consequences are shown")
	group := newCommandGroup("auth", "Show and change whether the cluster requires tokens", get, set)
	f.addBucketFlags(group)
	f.addJSONFlag(get)
	return group
}

func newRepairSettingsCommand(f *adminFlags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "repair-settings",
		Short: "Rewrite the tokens, overrides and retentions after an object under settings/ was lost",
		Long: "Rewrite the settings after an object under settings/ was deleted, corrupted or replaced by an older version.\n" +
			"A node that has run since before the damage writes its own copy, and nothing is lost.\n" +
			"If there is none, pass --bucket and --confirm to rebuild the settings from the objects that remain.",
		Args: cobra.NoArgs,
		RunE: f.runWithRegistry(func(command *cobra.Command, registry settingsRegistry, _ []string) error {
			if err := registry.RepairSettings(command.Context(), isConfirmed); err != nil {
				return err
			}
			auth, err := registry.ReadAuthStatus(command.Context())
			if err != nil {
				return fmt.Errorf("the settings are repaired, but the authentication mode could not be read: %w", err)
			}
			message := fmt.Sprintf("Repaired the settings. The authentication mode is %s.", auth.Mode)
			if auth.HasUnconfirmedTokens {
				message += "\nWarning: " + tenant.TokenConfirmationAdvice + "."
			}
			return f.reportChange(command, message, nil)
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "allow a repair that may lose tokens, revocations and overrides")
	command.Flags().Bool(conversionFlagName, false, "with --bucket: convert the settings of an earlier release, which its nodes cannot read afterwards")
	f.addBucketFlags(command)
	return command
}
