package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
	"ringlog/internal/require"
)

func TestClassOfAQuery(t *testing.T) {
	s := newAdmissionServer(t)
	for _, test := range []struct {
		query, parameters string
		expectedClass     admission.Class
		isHeavy           bool
	}{
		{`{app="web"} |= "id"`, "since=10s&limit=10000", admission.ClassNarrow, false},
		{`{app="web"} |= "id"`, "since=15m", admission.ClassSearch, false},
		{`sum(count_over_time({app="web"} |= "id" [1m]))`, "start=1800000000&end=1800007200", admission.ClassSearch, false},
		{`{app=`, "start=yesterday", admission.ClassSearch, false},
		{``, "", admission.ClassSearch, false},
		{`{app="web"} | json | status="500"`, "since=5s", admission.ClassParsing, false},
		{`{app=~"` + strings.Repeat(`\\w{1000}`, 10) + `"}`, "", admission.ClassParsing, false},
		{`sum by (status) (rate({app="web"} | json [1m]))`, "", admission.ClassParsing, true},
		{`{app="web"}`, "limit=50000", admission.ClassLong, false},
		{`{app="web"}`, "since=3h", admission.ClassLong, true},
		{`{app="web"}`, "start=-9223372036854775807", admission.ClassLong, true},
		{`count_over_time({app="web"}[7d])`, "since=1s", admission.ClassLong, true},
	} {
		request := httptest.NewRequest(http.MethodGet, "/?"+test.parameters+"&query="+url.QueryEscape(test.query), nil)
		cost := estimateQueryCost(s.parseParameters(httptest.NewRecorder(), request))
		if class, isHeavy := cost.getClass(), cost.getPriority() == control.PriorityHeavy; class != test.expectedClass || isHeavy != test.isHeavy {
			t.Errorf("%+v: the class is %s, and isHeavy %t", test, class, isHeavy)
		}
	}
}

func TestHandlerGetsTheFormAndPathValuesButNoCredential(t *testing.T) {
	s := newAdmissionServer(t)
	const route = "/label/{name}/values"
	s.queryHandlers[route] = func(writer http.ResponseWriter, request *http.Request, _ string) error {
		writer.Header().Set(cursorHeader, "cursor")
		_, err := fmt.Fprintf(writer, "%q %q %v %s", request.PathValue("name"), request.Form["a"], request.Header, strings.Repeat("x", 300_000))
		return err
	}
	request := httptest.NewRequest(http.MethodPost, "/label/%2F%FF/values?a=%FE", strings.NewReader("a=b%26c"))
	request.SetPathValue("name", "/\xff")
	request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Authorization": {"Bearer secret"}, "Accept": {"1", "2"}}
	recorder := httptest.NewRecorder()
	require.NoError(t, s.newForwardingHandler(route)(recorder, request, "acme"))
	require.Equal(t, `"/\xff" ["b&c" "\xfe"] map[Accept:[1 2]] `+strings.Repeat("x", 300_000), recorder.Body.String())
	require.Equal(t, "cursor", recorder.Header().Get(cursorHeader))
}

func TestLargeFormIsChargedOnce(t *testing.T) {
	s := newAdmissionServer(t)
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("unused="+strings.Repeat("x", 900_000)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	serve := newTestQueryHandler(s, func(http.ResponseWriter, *http.Request, string) error { return nil })
	require.NoError(t, serve(httptest.NewRecorder(), request, "acme"))
}
