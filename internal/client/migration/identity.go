package migration

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

// tenantHash identifies a tenant of a Ringlog cluster, whatever the URL and the token.
type tenantHash [8]byte

// fetchTenantHash asks path for the caller's tenant. isRinglog is false if the response does not name one.
func fetchTenantHash(ctx context.Context, server *client.Client, path string) (_ tenantHash, isRinglog bool, _ error) {
	body, err := server.Do(ctx, client.Request{Method: http.MethodGet, Path: path})
	var described struct {
		Tenant    string `json:"tenant"`
		ClusterID string `json:"first_cluster_id"`
	}
	isRinglog = err == nil && json.Unmarshal(body, &described) == nil && described.Tenant != "" && described.ClusterID != ""
	digest := sha256.Sum256([]byte(described.ClusterID + " " + described.Tenant))
	return tenantHash(digest[:]), isRinglog, err
}

// describeSource sets the TenantHash of h, and selects the version with identities, if server is Ringlog.
func (h *header) describeSource(ctx context.Context, server *client.Client) error {
	hash, isRinglog, err := fetchTenantHash(ctx, server, "/loki/api/v1/drilldown-limits")
	if err != nil && client.IsRetryable(err) {
		return fmt.Errorf("ask the server for its tenant: %w", err)
	}
	if isRinglog {
		h.Version, h.TenantHash = rowIdentityVersion, hex.EncodeToString(hash[:])
	}
	return ctx.Err()
}

// convertIdentity turns the identity of an entry in the tenant h into its identity in a file, and back.
//
// The origin of a coarse timestamp is a hash of its push, which two tenants can share although their entries are
// different events. XOR with h separates those. An entry still has one identity in all files, whichever tenants it has
// been copied through, and gets its original identity back in its own tenant. The origins up to model.LevelCount and
// the fine timestamps identify an event in any tenant.
func (h tenantHash) convertIdentity(identity model.StoredIdentity, timestamp int64) model.StoredIdentity {
	if !isFineTimestamp(timestamp) && identity.Origin > uint64(model.LevelCount) {
		identity.Origin ^= binary.BigEndian.Uint64(h[:])
	}
	return identity
}

// addIdentity rewrites the fields of entry, which a client with WithStoredIdentities has read from the tenant source, to
// the members of a row.
func (p *rowParser) addIdentity(entry *client.Entry, source tenantHash) error {
	metadata, parsed, err := p.parseFields(entry.Fields)
	if err != nil {
		return err
	}
	identity, isValid := model.ParseStoredIdentity(parsed.Get(model.StoredIdentityName))
	if !isValid {
		return errors.New("the server has returned a line without its identity; upgrade all its nodes")
	}
	// The importing tenant applies its own exemptions.
	if origin, err := strconv.ParseUint(parsed.Get(model.PushedOriginName), 16, 64); err == nil {
		identity.Origin = origin
	}
	p.storedMetadata = p.storedMetadata[:0]
	for _, pair := range parsed {
		if name, isStored := strings.CutPrefix(pair.Name, model.StoredMetadataPrefix); isStored {
			p.storedMetadata = append(p.storedMetadata, model.Label{Name: name, Value: pair.Value})
		}
	}
	fields := append(make([]byte, 0, len(entry.Fields)), `{"`+metadataMember+`":`...)
	fields = client.AppendJSONLabels(fields, metadata)
	if !slices.Equal(p.storedMetadata, omitLevel(metadata)) {
		fields = client.AppendJSONLabels(append(fields, `,"`+storedMetadataMember+`":`...), p.storedMetadata)
	}
	parsed = slices.DeleteFunc(parsed, func(label model.Label) bool { return strings.HasPrefix(label.Name, "#") })
	if len(parsed) > 0 {
		fields = client.AppendJSONLabels(append(fields, `,"`+parsedMember+`":`...), parsed)
	}
	entry.Fields = fmt.Appendf(fields, `,"%s":"%s"}`, identityMember, source.convertIdentity(identity, entry.Timestamp))
	return nil
}

// omitLevel returns a copy of metadata without the pair that a query adds.
func omitLevel(metadata model.Labels) model.Labels {
	return slices.DeleteFunc(slices.Clone(metadata), func(pair model.Label) bool { return pair.Name == model.DetectedLevelLabel })
}

// setIdentity makes e the push of parsed, which has an identity, into the tenant target.
func (e *importedEntry) setIdentity(parsed row, target tenantHash) {
	identity := target.convertIdentity(*parsed.identity, e.timestamp)
	e.identity, e.metadata = &identity, omitLevel(parsed.metadata)
	if parsed.hasStoredMetadata {
		e.metadata = slices.Clone(parsed.storedMetadata)
	}
	e.metadata = append(e.metadata, model.Label{Name: model.PushedIdentityName, Value: identity.String()})
	if e.level != noLevel {
		e.metadata = append(e.metadata, model.Label{Name: model.DetectedLevelLabel, Value: e.level.String()})
	}
}
