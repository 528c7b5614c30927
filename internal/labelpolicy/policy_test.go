package labelpolicy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

// labelValues has the characters that a union of values must escape, and bytes that are not UTF-8.
var labelValues = []string{"", "x", "y", "x|y", "(.)", "\xff", "\uFFFD"}

func generatePolicy(random *rand.Rand) (policy labelpolicy.Policy) {
	for range 1 + random.IntN(3) {
		var matchers []string
		for range 1 + random.IntN(2) {
			operator, value := "=", labelValues[random.IntN(len(labelValues))]
			if random.IntN(3) == 0 {
				operator, value = []string{"!=", "=~", "!~"}[random.IntN(3)], labelValues[random.IntN(5)]
			}
			matchers = append(matchers, fmt.Sprintf("%c%s%q", 'a'+random.IntN(2), operator, value))
		}
		policy = append(policy, "{"+strings.Join(matchers, ",")+"}")
	}
	return policy
}

func isPermitted(policy labelpolicy.Policy, key model.StreamKey) bool {
	return slices.ContainsFunc(policy,
		func(text string) bool { return require.Value(logql.ParseSelector(text)).Matches(key) })
}

func TestCompileAndContainsAgreeWithEvaluatingEachSelector(t *testing.T) {
	exactUnionCount, containedCount := 0, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, second := generatePolicy(random), generatePolicy(random)
		restriction := require.Value(labelpolicy.Compile(first, nil, second))
		exclusions, isContained := require.Value(logql.CompileDeletions(restriction.Exclusions)), first.Contains(second)
		// Workers get the matchers as text.
		matchers := require.Value(logql.ParseSelector(logql.NewSelectorQuery(restriction.Matchers).Text))
		for _, a := range labelValues {
			for _, b := range labelValues {
				labels := model.Labels{{Name: "a", Value: a}, {Name: "b", Value: b}}
				key := model.AppendStreamKey(nil,
					slices.DeleteFunc(labels, func(l model.Label) bool { return l.Value == "" }))
				expected := isPermitted(first, key) && isPermitted(second, key)
				if actual := matchers.Matches(key) && !exclusions.Contains(key, &model.Entry{}); actual != expected {
					t.Fatalf("seed %d: %q and %q permit a=%q, b=%q: expected %t, actual %t", seed, first, second, a, b,
						expected, actual)
				}
				if isContained && isPermitted(second, key) && !expected {
					t.Fatalf("seed %d: %q does not contain %q, which permits a=%q, b=%q", seed, first, second, a, b)
				}
			}
		}
		if len(first) > 1 && len(exclusions) == 0 {
			exactUnionCount++
		}
		if isContained {
			containedCount++
		}
	}
	if exactUnionCount == 0 || containedCount == 0 {
		t.Errorf("the seeds have %d unions without an exclusion and %d contained policies, expected some of each",
			exactUnionCount, containedCount)
	}
}

func TestUnionOfValuesNeedsNoExclusion(t *testing.T) {
	restriction := require.Value(
		labelpolicy.Compile(labelpolicy.Policy{`{env="prod", team="red"}`, `{team="blue", env="prod"}`}),
	)
	require.Equal(t, `{env="prod", team=~"red|blue"}`, logql.NewSelectorQuery(restriction.Matchers).Text)
	require.Equal(t, 0, len(restriction.Exclusions))
}

func TestOnlyTheEmptyPolicyContainsTheEmptyPolicy(t *testing.T) {
	require.Equal(t, false, labelpolicy.Policy{`{a="x"}`}.Contains(nil))
	require.Equal(t, false, labelpolicy.Policy{`{a="x"}`}.Contains(labelpolicy.Policy{`{a="x"}`, `{`}))
	require.Equal(t, true, labelpolicy.Policy(nil).Contains(nil))
}

func TestParseHeader(t *testing.T) {
	const red, dev = "acme:%7Bteam%3D%22red%22%7D", "acme:%7Benv=~%22dev.+%22%2C%20a=%22:%22%7D"
	both := labelpolicy.Policy{`{team="red"}`, `{env=~"dev.+", a=":"}`}
	for _, values := range [][]string{{red, dev}, {red + ", " + dev}, {red, "other:%7B%7D," + dev}} {
		require.Equal(t, both, require.Value(labelpolicy.ParseHeader(values, "acme")))
	}
	for value, expected := range map[string]string{
		"":                                 "400 X-Prom-Label-Policy has the element",
		red + ",":                          "expected TENANT:SELECTOR",
		`{team="a:b"}`:                     "expected TENANT:SELECTOR",
		`acme:{team="red",env="a"}`:        "expected TENANT:SELECTOR",
		"acme:%7":                          "percent-encoded",
		"acme:":                            "expected a stream selector",
		"acme:%7B%7D":                      "has no matcher",
		`acme:{team="red"} |= "a"`:         "expected a stream selector",
		`acme:{team!="%FF"}`:               "not valid UTF-8",
		"other:%7Ba%3D%22b%22%7D":          `403 X-Prom-Label-Policy has no policy for tenant "acme"`,
		strings.Repeat(red+",", 100) + red: "101 selectors",
	} {
		policy, err := labelpolicy.ParseHeader([]string{value}, "acme")
		if err == nil {
			_, err = labelpolicy.Compile(policy)
		}
		if err == nil || !strings.Contains(fmt.Sprint(int(status.GetCode(err)), " ", err), expected) {
			t.Errorf("the header %.100q: expected an error with %q, actual %v", value, expected, err)
		}
	}
}

func TestRewriterBoundsTheAddedText(t *testing.T) {
	restriction := require.Value(labelpolicy.Compile(labelpolicy.Policy{`{a="` + strings.Repeat("x", 8000) + `"}`}))
	query := strings.Repeat(`rate({b="y"}[1m]) + `, 9) + "1"
	if _, err := logql.ParseRestricted(query, restriction); err == nil ||
		!strings.Contains(err.Error(), "fewer selectors") {
		t.Errorf("expected a refusal of 9 selectors with 8,000 added bytes each, actual %v", err)
	}
}
