package usage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringlog/internal/status"
)

func (c *fakeCluster) requestReport(parameters string) (string, error) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	request.URL.RawQuery = parameters
	err := c.startService().serveReport(recorder, request)
	return recorder.Body.String(), err
}

func newClusterWithUsage(t *testing.T) *fakeCluster {
	c := newFakeCluster(t)
	c.measurement = &Measurement{TotalBytes: 100, StoredBytes: 7}
	c.advanceDays(0)
	c.advanceDays(2)
	service := c.startService()
	service.CountRefusedBytes("-2*3", 5)
	requireEqual(t, nil, service.SaveCounters(t.Context()))
	requireEqual(t, nil, service.takeSample(t.Context(), "acme"))
	return c
}

var csvRowsByParameters = map[string]string{
	"end=2027-01-01":                         "2027-01-01,acme,100,7,0,0,true,false\n",
	"start=2027-01-02T05:00:00Z&tenant=acme": "2027-01-02,acme,0,7,0,0,true,false\n2027-01-03,acme,0,7,0,0,false,false\n",
	"tenant=-2*3":                            "2027-01-03,'-2*3,0,0,0,5,false,false\n",
	"tenant=unknown":                         "",
}

func TestReportSelectsDaysAndTenants(t *testing.T) {
	c := newClusterWithUsage(t)
	for parameters, expected := range csvRowsByParameters {
		actual, err := c.requestReport("format=csv&" + parameters)
		requireEqual(t, nil, err)
		requireEqual(t, reportFormats["csv"].header+expected, actual)
	}
	for _, parameters := range []string{"start=yesterday", "start=2027-01-02&end=2027-01-01", "format=xml", "tenant=a,b"} {
		_, err := c.requestReport(parameters)
		requireEqual(t, status.InvalidArgument, status.GetCode(err))
	}
}

func FuzzReportParameters(f *testing.F) {
	for parameters := range csvRowsByParameters {
		f.Add(parameters)
	}
	f.Fuzz(func(t *testing.T, parameters string) {
		if body, err := newClusterWithUsage(t).requestReport(parameters); err != nil {
			requireEqual(t, status.InvalidArgument, status.GetCode(err))
		} else if !json.Valid([]byte(body)) && !strings.HasPrefix(body, reportFormats["csv"].header) {
			t.Errorf("expected JSON or CSV, actual %q", body)
		}
	})
}
