package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/storage/verify"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	removalPollInterval = 500 * time.Millisecond
	// processingTime bounds each request but a POST: a flush, a compaction or a verification can take hours.
	processingTime = 45 * time.Second
)

// repeatablePosts holds the paths of the POST requests that may be executed twice, and on another node.
var repeatablePosts = []string{"/cluster/finalize-upgrade", "/cluster/flush", "/cluster/publish", "/compact", "/tenants", "/verify"}

// Client calls the operator endpoints of one node.
type Client struct {
	http *client.Client
}

// NewClient returns a Client that sends its requests through httpClient.
func NewClient(httpClient *client.Client) *Client { return &Client{httpClient} }

// newRequest encodes body as JSON unless it is nil or a yamlBody.
// path is under /admin, unless it is under TenantTokensPath.
func newRequest(method, path string, parameters url.Values, body any) (request client.Request, err error) {
	request = client.Request{Method: method, Path: "/admin" + path, ProcessingTime: processingTime}
	if strings.HasPrefix(path, TenantTokensPath) {
		request.Path = path
	}
	if method == http.MethodPost {
		request.ProcessingTime, request.IsUnrepeatable = client.UnlimitedProcessingTime, !slices.Contains(repeatablePosts, path)
	}
	if len(parameters) > 0 {
		request.Path += "?" + parameters.Encode()
	}
	if content, isYAML := body.(yamlBody); isYAML {
		request.Header, request.Body = http.Header{"Content-Type": {"application/yaml"}}, content
	} else if body != nil {
		request.Header = http.Header{"Content-Type": {"application/json"}}
		request.Body, err = json.Marshal(body)
	}
	return request, err
}

// send returns the body of the response.
func (c *Client) send(ctx context.Context, method, path string, parameters url.Values, body any) ([]byte, error) {
	request, err := newRequest(method, path, parameters, body)
	if err != nil {
		return nil, err
	}
	return c.http.Do(ctx, request)
}

// fetchJSON is send for a response in JSON.
func fetchJSON[Response any](ctx context.Context, c *Client, method, path string, parameters url.Values, body any) (response Response, _ error) {
	request, err := newRequest(method, path, parameters, body)
	if err == nil {
		request.Decode = func(body []byte) error { return json.Unmarshal(body, &response) }
		_, err = c.http.Do(ctx, request)
	}
	return response, err
}

func encodeConfirmation(isConfirmed bool) url.Values {
	return url.Values{ConfirmParameter: {strconv.FormatBool(isConfirmed)}}
}

// GetRing returns the ring, and what each node reports.
func (c *Client) GetRing(ctx context.Context) (membership.ClusterStatus, error) {
	return fetchJSON[membership.ClusterStatus](ctx, c, http.MethodGet, "/ring", nil, nil)
}

// OtherNodeParameter names a further node of a removal.
const OtherNodeParameter = "other_node"

// RemoveNode starts the graceful removal of node id. If that or the removal of one of otherIDs is refused, none starts.
func (c *Client) RemoveNode(ctx context.Context, id model.NodeID, otherIDs ...string) error {
	var parameters url.Values
	if len(otherIDs) > 0 {
		parameters = url.Values{OtherNodeParameter: otherIDs}
	}
	_, err := c.send(ctx, http.MethodPost, "/nodes/"+url.PathEscape(string(id))+"/remove", parameters, nil)
	return err
}

// WaitForRemoval returns when a leaving node is removed. It calls report with a description of each poll's result.
func (c *Client) WaitForRemoval(ctx context.Context, id model.NodeID, report func(progress string)) error {
	for {
		cluster, err := c.GetRing(ctx)
		if err != nil && !client.IsRetryable(err) {
			return err
		}
		switch index, isFound := cluster.FindNode(id); {
		case err != nil:
			report(err.Error())
		case !isFound || cluster.Nodes[index].State == ring.StateRemoved:
			return nil
		case cluster.Nodes[index].State != ring.StateLeaving:
			return fmt.Errorf("node %q is %s, not leaving", id, cluster.Nodes[index].State)
		default:
			report(describeRemoval(cluster.Nodes[index], cluster.Recovering))
		}
		if !wait.Sleep(ctx, removalPollInterval) {
			return fmt.Errorf("the removal of node %q continues: %w", id, ctx.Err())
		}
	}
}

// describeRemoval returns what the removal of a leaving node waits for.
func describeRemoval(node membership.NodeStatus, isRecovering bool) string {
	switch {
	case node.ReplicaCount > 0:
		return fmt.Sprintf("%s is a replica of %d partitions", node.ID, node.ReplicaCount)
	case isRecovering && !node.Reachable && node.MayHoldUnflushedData():
		return fmt.Sprintf("the ring was rebuilt, and %s is unreachable and may hold unflushed lines: start it, "+
			"or run 'ringlog admin declare-lost --node %s'", node.ID, node.ID)
	case isRecovering:
		return fmt.Sprintf("the ring was rebuilt, and %s stays until the lines of the former partitions are published", node.ID)
	}
	return fmt.Sprintf("%s has no partitions left, and the controller has yet to record its removal", node.ID)
}

// DeclareNodeLost declares that the disk of a node will not return. Without isConfirmed, it changes nothing, and its
// error states the consequences.
func (c *Client) DeclareNodeLost(ctx context.Context, id model.NodeID, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, "/nodes/"+url.PathEscape(string(id))+"/lost", encodeConfirmation(isConfirmed), nil)
	return err
}

// DeclarePartitionLost is DeclareNodeLost for all replicas of one partition.
func (c *Client) DeclarePartitionLost(ctx context.Context, id model.PartitionID, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, fmt.Sprintf("/partitions/%d/lost", id), encodeConfirmation(isConfirmed), nil)
	return err
}

// FlushNode returns when everything that the called node held is in the bucket.
func (c *Client) FlushNode(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodPost, "/flush", nil, nil)
	return err
}

// FlushCluster returns when every line that was acknowledged before the call is in the bucket.
func (c *Client) FlushCluster(ctx context.Context) (FlushResult, error) {
	return fetchJSON[FlushResult](ctx, c, http.MethodPost, "/cluster/flush", nil, nil)
}

// PublishCluster returns when the manifests have every line that was acknowledged before the call. It fails unless the node
// belongs to clusterID.
func (c *Client) PublishCluster(ctx context.Context, clusterID string) error {
	_, err := c.send(ctx, http.MethodPost, "/cluster/publish", url.Values{"cluster_id": {clusterID}}, nil)
	return err
}

// GetBucket returns the node's bucket.
func (c *Client) GetBucket(ctx context.Context) (Bucket, error) {
	return fetchJSON[Bucket](ctx, c, http.MethodGet, "/bucket", nil, nil)
}

// Compact returns when all data is flushed and has its final form.
func (c *Client) Compact(ctx context.Context, deletionDelay *time.Duration) error {
	parameters := url.Values{}
	if deletionDelay != nil { // Otherwise the node's --deletion-delay applies.
		parameters.Set("deletion_delay", client.FormatDuration(*deletionDelay))
	}
	_, err := c.send(ctx, http.MethodPost, "/compact", parameters, nil)
	return err
}

// Verify makes the node read every live object of the bucket. id names the call for GetVerifyProgress.
func (c *Client) Verify(ctx context.Context, id string) (verify.Report, error) {
	return fetchJSON[verify.Report](ctx, c, http.MethodPost, "/verify", url.Values{"id": {id}}, nil)
}

// GetVerifyProgress describes the running call of Verify with the given id.
func (c *Client) GetVerifyProgress(ctx context.Context, id string) (verify.Progress, error) {
	return fetchJSON[verify.Progress](ctx, c, http.MethodGet, "/verify/progress", url.Values{"id": {id}}, nil)
}

// AbandonObject discards the lines of a missing or corrupt object. Without isConfirmed, it changes nothing, and its error
// states the consequences.
func (c *Client) AbandonObject(ctx context.Context, key string, isConfirmed bool) error {
	return c.repairObject(ctx, "/objects/abandon", key, isConfirmed)
}

// Rebuild replaces a damaged manifest or ledger. isConfirmed is as for AbandonObject.
func (c *Client) Rebuild(ctx context.Context, key string, isConfirmed bool) error {
	return c.repairObject(ctx, "/objects/rebuild", key, isConfirmed)
}

func (c *Client) repairObject(ctx context.Context, path, key string, isConfirmed bool) error {
	parameters := encodeConfirmation(isConfirmed)
	parameters.Set("key", key)
	_, err := c.send(ctx, http.MethodPost, path, parameters, nil)
	return err
}

// ListTenants returns the default limits, and all tenants.
func (c *Client) ListTenants(ctx context.Context) (TenantList, error) {
	return fetchJSON[TenantList](ctx, c, http.MethodGet, "/tenants", nil, nil)
}

// GetTenant returns the settings of any tenant.
func (c *Client) GetTenant(ctx context.Context, id string) (Tenant, error) {
	return fetchJSON[Tenant](ctx, c, http.MethodGet, "/tenants/"+url.PathEscape(id), nil, nil)
}

// SetLimits overrides limits of a tenant. A change that shortens its retention needs isConfirmed.
func (c *Client) SetLimits(ctx context.Context, id string, changes tenant.Overrides, isConfirmed bool) (Tenant, error) {
	return changeSettings[Tenant](ctx, c, http.MethodPatch, "/tenants/"+url.PathEscape(id), encodeConfirmation(isConfirmed), changes)
}

// UnsetLimits removes the overrides named by keys, or all if there is no key. isConfirmed is as in SetLimits.
func (c *Client) UnsetLimits(ctx context.Context, id string, keys []string, isConfirmed bool) (Tenant, error) {
	parameters := encodeConfirmation(isConfirmed)
	parameters["key"] = keys
	return changeSettings[Tenant](ctx, c, http.MethodDelete, "/tenants/"+url.PathEscape(id), parameters, nil)
}

// CreateTokens is tenant.Registry.CreateTokens.
func (c *Client) CreateTokens(ctx context.Context, requests []tenant.TokenRequest) ([]tenant.CreatedToken, error) {
	if len(requests) == 1 {
		// A node serves only one bulk request at a time.
		created, err := fetchJSON[tenant.CreatedToken](ctx, c, http.MethodPost, "/tokens", nil, requests[0])
		return []tenant.CreatedToken{created}, err
	}
	return fetchJSON[[]tenant.CreatedToken](ctx, c, http.MethodPost, "/tokens/bulk", nil, requests)
}

// ListTokens is tenant.Registry.ListTokens.
func (c *Client) ListTokens(ctx context.Context, tenantID string) ([]tenant.Token, error) {
	parameters := url.Values{}
	if tenantID != "" {
		parameters.Set("tenant", tenantID)
	}
	return fetchJSON[[]tenant.Token](ctx, c, http.MethodGet, "/tokens", parameters, nil)
}

// RevokeToken is tenant.Registry.RevokeToken.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := c.send(ctx, http.MethodDelete, "/tokens/"+url.PathEscape(id), nil, nil)
	return err
}
