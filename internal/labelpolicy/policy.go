// Package labelpolicy limits a reader to some streams of its tenant. It performs no I/O.
//
// A Policy comes from a token or from a gateway's header. Compile turns the policies of a request into a Restriction,
// which uses two mechanisms that every read already obeys: further matchers in each selector, and, for a union that
// no single selector expresses, a deletion of all other streams. Indexes, summaries, roll-ups and caches therefore
// need no code of their own for it.
package labelpolicy

import (
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Header is the request header in which a gateway sends policies.
const Header = "X-Prom-Label-Policy"

// The limits of one Policy.
const (
	maxSelectorCount = 100
	maxPolicyBytes   = 8 << 10
)

// Policy permits the streams that match any of its selectors. The empty Policy permits all streams.
type Policy []string

// Validate returns an error with the code status.InvalidArgument unless p is within the limits, and each element is
// a selector with at least one matcher.
func (p Policy) Validate() error {
	_, err := p.parseSelectors()
	return err
}

// checkLimits also refuses invalid UTF-8, which JSON would replace.
func (p Policy) checkLimits() error {
	byteCount := 0
	for _, text := range p {
		if !utf8.ValidString(text) {
			return status.Errorf(status.InvalidArgument, "the label policy has %.200q, which is not valid UTF-8", text)
		}
		byteCount += len(text)
	}
	if len(p) > maxSelectorCount || byteCount > maxPolicyBytes {
		return status.Errorf(status.InvalidArgument,
			"the label policy has %d selectors with %d bytes; the limits are %d selectors and %d bytes",
			len(p), byteCount, maxSelectorCount, maxPolicyBytes)
	}
	return nil
}

func (p Policy) parseSelectors() ([]model.Selector, error) {
	if err := p.checkLimits(); err != nil {
		return nil, err
	}
	selectors := make([]model.Selector, len(p))
	for index, text := range p {
		selector, err := syntax.ParseSelector(text)
		if err != nil {
			return nil, status.Errorf(status.InvalidArgument,
				`the label policy has %.200q, expected a stream selector such as {team="red"}: %w`, text, err)
		}
		// A template with an unset variable would otherwise permit every stream.
		if len(selector) == 0 {
			return nil, status.Errorf(status.InvalidArgument,
				"the label policy has the selector {}, which has no matcher")
		}
		selectors[index] = selector
	}
	return selectors, nil
}

// Contains reports whether p provably permits every stream that other permits: each selector of other must have all
// matchers of one selector of p. An invalid policy contains nothing, and is contained only in the empty one.
func (p Policy) Contains(other Policy) bool {
	if len(p) == 0 {
		return true
	}
	permitted, _ := p.parseSelectors()
	requested, _ := other.parseSelectors()
	isPermitted := func(narrow model.Selector) bool {
		return slices.ContainsFunc(permitted, func(wide model.Selector) bool { return len(wide.Without(narrow)) == 0 })
	}
	return len(requested) > 0 && !slices.ContainsFunc(requested, func(s model.Selector) bool { return !isPermitted(s) })
}

// ParseHeader returns the policy of tenantID in the values of Header. Each value is a comma-separated list of
// TENANT:SELECTOR, with a percent-encoded SELECTOR. It leaves the selectors' syntax to Compile, which needs a CPU slot.
func ParseHeader(values []string, tenantID string) (policy Policy, _ error) {
	if len(values) == 0 {
		return nil, nil
	}
	for element := range strings.SplitSeq(strings.Join(values, ","), ",") {
		elementTenant, encoded, hasTenant := strings.Cut(strings.TrimSpace(element), ":")
		text, err := url.PathUnescape(encoded)
		if !hasTenant || err != nil || model.ValidateTenantID(elementTenant) != nil {
			return nil, status.Errorf(status.InvalidArgument, "%s has the element %.200q, expected TENANT:SELECTOR "+
				"with a percent-encoded selector, such as acme:%%7Bteam%%3D%%22red%%22%%7D", Header, element)
		}
		if elementTenant == tenantID {
			policy = append(policy, text)
		}
	}
	// Serving all streams would turn a misspelled tenant into a leak.
	if len(policy) == 0 {
		return nil, status.Errorf(status.PermissionDenied, "%s has no policy for tenant %q", Header, tenantID)
	}
	return policy, policy.checkLimits()
}
