package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"ringlog/internal/status"
)

// All changes replace one root, so concurrent writers only make each other retry. A Committer therefore forwards new tokens and
// overrides to one node, which commits them in groups. That node is no leader: any node may commit at any time, and does so if
// its call fails. The base version (change_order.go) keeps a late copy of the change from undoing a later one.

// A forwarded change may take baseForwardingTimeout, and forwardingTimeoutPerItem for each of its tenants and tokens.
const (
	baseForwardingTimeout    = 15 * time.Second
	forwardingTimeoutPerItem = 2 * time.Millisecond
)

// tokenConfirmationTimeout bounds the delay of a new token while a partition has no quorum.
const tokenConfirmationTimeout = 3 * time.Second

// ErrNotForwarded is the result of CommitterConfig.Forward if this node should commit the change itself.
var ErrNotForwarded = errors.New("the change was not sent to another node")

// CommitterConfig configures a Committer.
type CommitterConfig struct {
	Registry *Registry
	// HasData is that of Cluster, and ConfirmChanges that of propagation.Service.
	HasData        func(ctx context.Context, tenant string) (bool, error)
	ConfirmChanges func(ctx context.Context) error
	// Forward calls HandleForwardedChange on another node.
	Forward func(ctx context.Context, request []byte) (response []byte, err error)
}

// Committer creates tenants and tokens at a high rate. It is safe for concurrent use.
type Committer struct {
	config CommitterConfig
	// A change of a retention may wait for importExpiries, so other changes do not wait in its queue.
	retentionChanges, otherChanges *changeQueue
}

// NewCommitter returns a Committer, which also commits the cutoffs of config.Registry. It must precede all expiries.
func NewCommitter(config CommitterConfig) *Committer {
	c := &Committer{config, newChangeQueue(config.Registry), newChangeQueue(config.Registry)}
	config.Registry.submitChange = c.submitChange
	return c
}

// CreateTokens is Registry.CreateTokens.
func (c *Committer) CreateTokens(ctx context.Context, requests []TokenRequest) ([]CreatedToken, error) {
	return c.config.Registry.createTokens(ctx, requests, c.submitChange)
}

// MergeOverrides merges each of sections into the overrides of its tenant, in one commit, and confirms that. A shorter retention
// needs isConfirmed, unless its tenant has neither lines nor overrides. Lookups on this node may not see the change yet.
func (c *Committer) MergeOverrides(ctx context.Context, sections Sections, isConfirmed bool) error {
	prepared, err := c.prepareChange(ctx, sections, isConfirmed)
	if err != nil {
		return err
	}
	return c.submitChange(ctx, prepared)
}

// CheckOverrides returns the refusal that MergeOverrides would return, and changes nothing.
func (c *Committer) CheckOverrides(ctx context.Context, sections Sections, isConfirmed bool) error {
	prepared, err := c.prepareChange(ctx, sections, isConfirmed)
	if err != nil {
		return err
	}
	registry := c.config.Registry
	t := &transaction{registryContent: *registry.content.Load(), registry: registry}
	return t.applyChange(prepared, registry.getCurrentTime())
}

func (c *Committer) prepareChange(ctx context.Context, sections Sections, isConfirmed bool) (*change, error) {
	prepared := &change{Overrides: make(map[string]Overrides, len(sections)), IsConfirmed: isConfirmed, BaseVersion: getBaseVersion(ctx)}
	for id, section := range sections {
		if err := c.config.Registry.checkIngestionLimits(id, section); err != nil {
			return nil, err
		}
		prepared.Overrides[string(id)] = section
	}
	return prepared, prepared.findTenantsWithoutData(ctx, c.config.Registry, c.config.HasData)
}

func (c *Committer) forwardChange(ctx context.Context, forwarded *change) (response []byte, _ error) {
	request, err := json.Marshal(forwarded)
	if err != nil {
		return nil, err
	}
	itemCount := len(forwarded.Overrides) + len(forwarded.Tokens)
	ctx, cancel := context.WithTimeout(ctx, baseForwardingTimeout+time.Duration(itemCount)*forwardingTimeoutPerItem)
	defer cancel()
	return c.config.Forward(ctx, request)
}

func (c *Committer) submitChange(ctx context.Context, submitted *change) error {
	switch response, err := c.forwardChange(ctx, submitted); {
	case err == nil && len(response) > 0:
		return status.Errorf(status.Unavailable, "%s", response)
	case err == nil || status.GetCode(err) == status.Conflict || status.GetCode(err) == status.PreconditionFailed:
		return err
	}
	if err := c.commitChange(ctx, submitted); err != nil {
		return err
	}
	return c.confirmChange(ctx, submitted)
}

// HandleForwardedChange commits the change in request. The response is empty, or says why the stored change is not confirmed.
func (c *Committer) HandleForwardedChange(ctx context.Context, request []byte) (response []byte, _ error) {
	var forwarded change
	if err := json.Unmarshal(request, &forwarded); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode a forwarded change: %w", err)
	}
	if err := c.commitChange(ctx, &forwarded); err != nil {
		return nil, err
	}
	if err := c.confirmChange(ctx, &forwarded); err != nil {
		response = []byte(err.Error())
	}
	return response, nil
}

func (c *Committer) commitChange(ctx context.Context, committed *change) error {
	if committed.setsRetention() {
		return c.retentionChanges.commitChange(ctx, committed)
	}
	return c.otherChanges.commitChange(ctx, committed)
}

// confirmChange does not fail for new tokens: the caller would lose the credentials of stored ones, and only a node without the
// bucket needs their confirmation, since Store.VerifyToken looks for an unknown token there.
func (c *Committer) confirmChange(ctx context.Context, committed *change) error {
	if len(committed.Overrides) > 0 {
		return c.config.ConfirmChanges(ctx)
	}
	if len(committed.Tokens) > 0 {
		ctx, cancel := context.WithTimeout(ctx, tokenConfirmationTimeout)
		defer cancel()
		_ = c.config.ConfirmChanges(ctx)
	}
	return nil
}
