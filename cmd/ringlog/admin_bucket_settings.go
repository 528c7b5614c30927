package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"ringlog/internal/audit"
	"ringlog/internal/bucket"
	"ringlog/internal/storage/backup"
	"ringlog/internal/tenant"
)

// bucketRegistry is the settingsRegistry of --bucket. It does what a node does after a change: it saves an audit entry, and fails
// unless a withdrawal of access applies to every node.
type bucketRegistry struct {
	*tenant.Registry
	store bucket.Bucket
	// action is the audit.Entry.Action of the command.
	action string
}

// runAudited calls change, and saves its entry if it has succeeded.
func (r bucketRegistry) runAudited(ctx context.Context, change func(context.Context) error) error {
	entry := audit.Entry{Actor: "bucket-credentials", Action: r.action, Status: http.StatusOK}
	if err := change(audit.WithEntry(ctx, &entry)); err != nil {
		return err
	}
	return audit.New(audit.Config{Bucket: r.store, Now: time.Now, Logger: slog.New(slog.DiscardHandler)}).SaveEntry(ctx, entry)
}

// checkNodesStopped follows a commit. A running quorum may lack the bucket, and then vouches for the previous settings.
func (r bucketRegistry) checkNodesStopped(ctx context.Context) error {
	if err := backup.CheckReplicasStopped(ctx, r.store); err != nil {
		return fmt.Errorf("the change is stored, and nodes that can read the bucket apply it within %s, but no node has confirmed it; "+
			"repeat the command without --bucket to confirm it: %w", tenant.PropagationTime, err)
	}
	return nil
}

func (r bucketRegistry) CreateTokens(ctx context.Context, requests []tenant.TokenRequest) (created []tenant.CreatedToken, err error) {
	if err := r.runAudited(ctx, func(ctx context.Context) error {
		created, err = r.Registry.CreateTokens(ctx, requests)
		audit.DescribeCreatedTokens(ctx, created)
		return err
	}); err != nil {
		return nil, err
	}
	return created, nil
}

func (r bucketRegistry) RevokeToken(ctx context.Context, id string) error {
	if err := r.runAudited(ctx, func(ctx context.Context) error {
		err := r.Registry.RevokeToken(ctx, id)
		audit.DescribeToken(ctx, r.GetToken(id))
		return err
	}); err != nil {
		return err
	}
	return r.checkNodesStopped(ctx)
}

func (r bucketRegistry) SetAuthMode(ctx context.Context, mode tenant.AuthMode, isConfirmed bool) error {
	if err := r.runAudited(ctx, func(ctx context.Context) error {
		audit.Describe(ctx, "", "mode=%s", mode)
		return r.Registry.SetAuthMode(ctx, mode, isConfirmed)
	}); err != nil || mode != tenant.AuthToken {
		return err
	}
	return r.checkNodesStopped(ctx)
}

func (r bucketRegistry) ConfirmTokens(ctx context.Context) error {
	return r.runAudited(ctx, r.Registry.ConfirmTokens)
}

func (r bucketRegistry) RepairSettings(ctx context.Context, isConfirmed bool) error {
	return r.runAudited(ctx, func(ctx context.Context) error { return r.Registry.RepairSettings(ctx, isConfirmed) })
}
