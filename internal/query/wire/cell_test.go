package wire

import (
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

func TestOnlyTheCellOfOneServiceHasAFilter(t *testing.T) {
	api, web := getServiceKeys([]byte("api")), getServiceKeys([]byte("web"))
	expected := model.NewServiceFilter(model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "1"}, {Name: model.ServiceNameLabel, Value: "api"}}))
	if actual := (Cell{Keys: api}).GetServiceFilter(); actual != expected || expected.MayContain(Cell{Keys: web}.GetServiceFilter()) {
		t.Errorf("expected the filter %x only for its service, actual %x", expected, actual)
	}
	for _, keys := range []block.KeyRange{{}, getServiceKeys(nil), {From: api.From}, {To: api.To}, {From: api.From, To: web.To}} {
		if actual := (Cell{Keys: keys}).GetServiceFilter(); actual != 0 {
			t.Errorf("keys %q: expected no filter, actual %x", keys, actual)
		}
	}
}
