package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"ringlog/internal/ring/membership"
)

// FinalizeUpgrade raises the cluster version to the newest one that the nodes support.
func (c *Client) FinalizeUpgrade(ctx context.Context) (membership.UpgradeResult, error) {
	return fetchJSON[membership.UpgradeResult](ctx, c, http.MethodPost, "/cluster/finalize-upgrade", nil, nil)
}

// PrintUpgradeResult prints whether the cluster version has changed.
func PrintUpgradeResult(output io.Writer, result membership.UpgradeResult) {
	if result.Version == result.PreviousVersion {
		fmt.Fprintf(output, "The cluster version is already %d, the newest that its nodes support.\n", result.Version)
		return
	}
	fmt.Fprintf(output, "Raised the cluster version from %d to %d. Earlier releases no longer start.\n", result.PreviousVersion, result.Version)
}
