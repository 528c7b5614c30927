package tenant

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// The retention that refuses, hides and deletes lines comes only from the bucket: it is the tenant's override, or else
// its recorded retention. A node's file or default never applies directly. The node records it, which can only lengthen
// a retention, or set that of a tenant without data (recorder.go). Lengthening is commutative and idempotent, so nodes
// with different files converge on the longest, in any order of starts. Only the confirmed commands here shorten.

// unlimitedRetention reaches back before the earliest valid timestamp.
const unlimitedRetention = Duration(200 * 365 * 24 * time.Hour)

// placeholderRetention is unlimited too, and stands for the unknown retentions of a restored copy. A file may have unlimitedRetention.
const placeholderRetention = Duration(199 * 365 * 24 * time.Hour)

// suspension is the reason why the recorded retentions may be too short, and therefore do not apply.
type suspension string

const (
	// suspendedByUpgrade lasts until every node of a cluster that predates the record has recorded its file.
	suspendedByUpgrade suspension = "upgrade"
	// suspendedByRepair also covers the overrides, and lasts until ApplyRetentions.
	suspendedByRepair suspension = "repair"
)

// defaultTenantKey is not a valid tenant ID.
const defaultTenantKey = ""

// retentionTable holds retentions by tenant. That of defaultTenantKey applies to all other tenants.
type retentionTable map[string]Duration

func (t retentionTable) get(tenant string) Duration {
	return cmp.Or(t[tenant], t[defaultTenantKey], unlimitedRetention)
}

// getRetentions returns what the file and the default configure.
func (f *File) getRetentions() retentionTable {
	table := retentionTable{defaultTenantKey: defaultOverrides.Merge(f.Limits).Retention}
	for id, section := range f.Tenants {
		if section.Retention != 0 {
			table[string(id)] = section.Retention
		}
	}
	return table
}

// lengthen returns the table that gives each tenant the longer of its retentions in t and in configured. A tenant that t
// does not name stays unnamed if configured would shorten its retention: whether it has data decides that.
func (t retentionTable) lengthen(configured retentionTable) retentionTable {
	result := make(retentionTable, len(t))
	for tenant, retention := range t {
		result[tenant] = max(retention, configured.get(tenant))
	}
	for tenant, retention := range configured {
		if retention >= t.get(tenant) {
			result[tenant] = retention
		}
	}
	return result
}

// proposal is what the files say about a tenant that has no recorded retention yet.
type proposal struct {
	// Retention is the longest value of any file.
	Retention Duration `json:"retention"`
	// OnlyNode is the node whose file names the tenant. It is empty once a second file does.
	OnlyNode model.NodeID `json:"only_node,omitzero"`
}

// addProposals returns proposed with the values that the file of node configures, and without the tenants that t names.
func (t retentionTable) addProposals(proposed map[string]proposal, node model.NodeID, configured retentionTable) map[string]proposal {
	result := copyMap(proposed)
	for tenant, retention := range configured {
		previous, exists := result[tenant]
		next := proposal{Retention: max(previous.Retention, retention)}
		if !exists || previous.OnlyNode == node {
			next.OnlyNode = node
		}
		result[tenant] = next
	}
	maps.DeleteFunc(result, func(tenant string, _ proposal) bool { return t[tenant] != 0 })
	return result
}

func (c *registryContent) getRecordedRetentions() retentionTable {
	return c.pages[retentionPageIndex].Retentions
}

func (c *registryContent) getOverrides(tenant string) Overrides {
	return c.pages[getPageIndex(tenant)].Overrides[tenant]
}

// getRetention returns the retention that applies to tenant.
func (c *registryContent) getRetention(tenant string) Duration {
	switch c.root.Value.Suspension {
	case "":
		return c.getUnsuspendedRetention(tenant)
	case suspendedByUpgrade:
		return cmp.Or(c.getOverrides(tenant).Retention, unlimitedRetention)
	default:
		return unlimitedRetention
	}
}

// getUnsuspendedRetention returns the retention that applies to tenant once a suspension has ended.
func (c *registryContent) getUnsuspendedRetention(tenant string) Duration {
	return cmp.Or(c.getOverrides(tenant).Retention, c.getRecordedRetentions().get(tenant))
}

// NewUnconfirmedError refuses a change that can delete or expose data. The formatted text states its consequences.
func NewUnconfirmedError(format string, arguments ...any) error {
	return status.Errorf(status.Conflict, "%s. Nothing was changed; to proceed, repeat with --confirm (HTTP: confirm=true)", fmt.Sprintf(format, arguments...))
}

// checkNotShortened returns an error that describes those of tenants whose retention is shorter in after than in before,
// now or after a suspension.
func checkNotShortened(before, after *registryContent, tenants []string) error {
	const maxDescribedTenants = 10
	var changes []string
	for _, tenant := range tenants {
		name := fmt.Sprintf("tenant %q", tenant)
		if tenant == defaultTenantKey {
			name = "all tenants without their own"
		}
		if before.getOverrides(tenant).StreamRetention != after.getOverrides(tenant).StreamRetention {
			changes = append(changes, "of any stream of "+name+" that the change of retention_stream gives a shorter period")
		}
		previous, next := before.getRetention(tenant), after.getRetention(tenant)
		if next >= previous {
			previous, next = before.getUnsuspendedRetention(tenant), after.getUnsuspendedRetention(tenant)
		}
		if next < previous {
			changes = append(changes, fmt.Sprintf("of %s from %s to %s", name, previous, next))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	if len(changes) > maxDescribedTenants {
		changes = append(changes[:maxDescribedTenants], fmt.Sprintf("and of %d more tenants", len(changes)-maxDescribedTenants))
	}
	return NewUnconfirmedError("this shortens the retention %s, which deletes the older lines", strings.Join(changes, ", "))
}

// admitShortening is startCancelPeriods with isConfirmed, and otherwise checkNotShortened.
func (t *transaction) admitShortening(before *registryContent, tenants []string, isConfirmed bool) error {
	if !isConfirmed {
		return checkNotShortened(before, &t.registryContent, tenants)
	}
	t.startCancelPeriods(before, tenants, t.registry.getCurrentTime())
	t.acceptLateCopies(before, tenants)
	return nil
}

// UpdateOverrides replaces the overrides of tenant, which take precedence over the configuration file, with the result
// of modify. modify may be called several times, and must be idempotent. A shorter retention needs isConfirmed.
// keys names the values that modify sets or removes; the default is all.
func (r *Registry) UpdateOverrides(ctx context.Context, tenant string, isConfirmed bool, modify func(Overrides) (Overrides, error), keys ...string) error {
	if err := model.ValidateTenantID(tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	if len(keys) == 0 {
		keys = overrideKeys
	}
	return r.update(ctx, func(t *transaction) error {
		before := t.registryContent
		next, err := modify(before.getOverrides(tenant))
		previous, exists := before.pages[getPageIndex(tenant)].Overrides[tenant]
		if err := cmp.Or(err, t.checkUnchangedSince(getBaseVersion(ctx), tenant, previous.listDifferentKeys(next)...)); err != nil {
			return err
		}
		if t.recordChange(tenant, keys...); next == previous && exists == (next != Overrides{}) {
			return nil
		}
		overrides := t.editPage(getPageIndex(tenant)).Overrides
		if next == (Overrides{}) {
			delete(overrides, tenant)
		} else {
			overrides[tenant] = next
		}
		return t.admitShortening(&before, []string{tenant}, isConfirmed)
	})
}

// ApplyRetentions replaces the recorded retentions by those of this node's file, and ends any suspension. If that
// shortens a retention, it needs isConfirmed.
func (s *Store) ApplyRetentions(ctx context.Context, isConfirmed bool) error {
	configured, err := s.waitForFileRetentions(ctx)
	if err != nil {
		return err
	}
	return s.update(ctx, func(t *transaction) error {
		before := t.registryContent
		isAltered := t.root.Value.Suspension != "" || !maps.Equal(t.getRecordedRetentions(), configured)
		if err := t.admitRootChange(ctx, &t.root.Value.RetentionsVersion, "the recorded retentions", isAltered); err != nil {
			return err
		}
		t.editPage(retentionPageIndex).Retentions = configured
		t.root.Value.Suspension = ""
		named := copyMap(before.getRecordedRetentions())
		maps.Copy(named, configured)
		return t.admitShortening(&before, slices.Sorted(maps.Keys(named)), isConfirmed)
	})
}

// waitForFileRetentions returns the retentions of the file on disk, once pollFile has loaded them.
func (s *Store) waitForFileRetentions(ctx context.Context) (retentionTable, error) {
	const maxPollCount = 5
	for range maxPollCount {
		loaded := s.file.Load().getRetentions()
		if s.config.FilePath == "" {
			return loaded, nil
		}
		content, err := os.ReadFile(s.config.FilePath)
		var file File
		if err == nil {
			file, err = s.parseFile(content)
		}
		if err != nil {
			return nil, status.Errorf(status.Conflict, "configuration file %s: %w", s.config.FilePath, err)
		}
		if maps.Equal(file.getRetentions(), loaded) {
			return loaded, nil
		}
		if !wait.Sleep(ctx, filePollInterval) {
			return nil, context.Cause(ctx)
		}
	}
	return nil, status.Errorf(status.Conflict, "the node has not loaded the retentions of %s: the file is empty or keeps changing", s.config.FilePath)
}

// ReadRetention reads from the bucket the age from which all entries of tenant may be removed. That is its longest
// retention, or unlimited during a cancel period. Expire nothing after an error, and call RecordCutoff before a commit.
func (s *Store) ReadRetention(ctx context.Context, tenant string) (time.Duration, error) {
	if err := s.recordFile(ctx); err != nil {
		return 0, err
	}
	if err := s.Refresh(ctx); err != nil {
		return 0, err
	}
	content := s.content.Load()
	retention := content.getRetentionPolicy(tenant).getLongestPeriod()
	if content.isCancelable(tenant, s.getCurrentTime()) {
		return time.Duration(unlimitedRetention), nil
	}
	if s.isFileDeferred() && content.getOverrides(tenant).Retention == 0 {
		return max(retention, time.Duration(s.file.Load().getRetentions().get(tenant))), nil
	}
	return retention, nil
}

// GetCachedRetention returns the longest retention of tenant in the node's copy, on which no expiry may rest.
func (s *Store) GetCachedRetention(tenant string) time.Duration {
	return s.GetRetentionPolicy(tenant).getLongestPeriod()
}
