package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

// runAdmitted calls serve with the context of an admitted read request.
func runAdmitted(t *testing.T, s *server, serve func(ctx context.Context) error) error {
	return s.admitRead(false, func(_ http.ResponseWriter, request *http.Request, _ string) error {
		return serve(request.Context())
	})(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), "acme")
}

func TestDetectedFieldsHaveTheNamesAndTypesThatAFilterAccepts(t *testing.T) {
	for _, stages := range []string{"| json", "| json | drop app", "| keep took", `| label_format app="other"`} {
		query, err := logql.Parse(`{app="shop"} ` + stages)
		if err != nil {
			t.Fatal(err)
		}
		processor, sample := query.Log.NewProcessor(), fieldSample{fields: map[string]*detectedField{}}
		processor.ListsRemovedNames = true
		processor.SetStream(model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "shop"}}))
		for _, line := range []string{`{"app":"a","took":0,"size":512,"share":1,"mixed":"1s"}`, `{"took":"250ms","size":"2KB","share":0.5,"mixed":2}`} {
			sample.addEntry(new(processor.Materialize(&model.Entry{Line: []byte(line)})))
		}
		for name, expected := range map[string]fieldType{
			"app_extracted": typeString, "took": typeDuration, "size": typeBytes, "share": typeFloat, "mixed": typeString,
		} {
			if field := sample.fields[name]; field == nil || field.Type != expected {
				t.Errorf("%s: expected the field %s with the type %s, actual %+v", stages, name, expected, field)
			}
		}
	}
}

func TestFieldSampleEndsAtTheQueryDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newAdmissionServer(t)
		err := runAdmitted(t, s, func(ctx context.Context) error {
			time.Sleep(s.QueryTimeout + time.Second)
			_, err := s.sampleFields(ctx, []logql.Entry{{Line: "a=1"}}, "")
			return err
		})
		if status.GetCode(err) != status.Timeout {
			t.Errorf("expected a timeout, actual error %v", err)
		}
	})
}

func TestFieldSampleStaysWithinItsReservation(t *testing.T) {
	entries := make([]logql.Entry, 10)
	for entryIndex := range entries {
		line := []byte(`{"` + strings.Repeat("k", 1000) + `":{"last":1`)
		for index := range 3000 {
			line = fmt.Appendf(line, `,"%d-%d":1`, entryIndex, index)
		}
		entries[entryIndex].Line = string(line) + "}}"
	}
	s := newAdmissionServer(t)
	err := runAdmitted(t, s, func(ctx context.Context) error {
		sample, err := s.sampleFields(ctx, entries, "")
		if err != nil {
			return err
		}
		var nameBytes int64
		for name := range sample.fields {
			nameBytes += int64(len(name))
		}
		if reservedBytes, _ := s.Memory.GetUsage(memory.Aggregate); nameBytes == 0 || nameBytes > reservedBytes {
			t.Errorf("the names take %d bytes, and %d are reserved", nameBytes, reservedBytes)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestQueryTimeoutIncludesTheWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, startTime := newAdmissionServer(t), time.Now()
		time.AfterFunc(s.QueryTimeout/2, memorytest.ExhaustClass(s.Memory, memory.Query, "acme").Release)
		err := runAdmitted(t, s, func(ctx context.Context) error {
			if time.Since(startTime) == 0 {
				t.Error("the request did not wait")
			}
			ctx, cancel := plan.WithQueryDeadline(ctx, s.QueryTimeout)
			defer cancel()
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if elapsed := time.Since(startTime); status.GetCode(err) != status.Timeout || elapsed != s.QueryTimeout {
			t.Errorf("expected a timeout after %s, actual error %v after %s", s.QueryTimeout, err, elapsed)
		}
	})
}

func TestFieldSampleDoesNotWaitForTheMemoryOfItsOwnEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newAdmissionServer(t)
		defer memorytest.ExhaustClass(s.Memory, memory.LogResult, "acme").Release()
		err := runAdmitted(t, s, func(ctx context.Context) error {
			_, err := s.sampleFields(ctx, []logql.Entry{{Line: "a=" + strings.Repeat("x", 500_000)}}, "")
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestDetectedFieldsWithCollidingNamesAreThoseOfTheParser(t *testing.T) {
	stored := model.Entry{Metadata: model.AppendMetadataPair(nil, "pod", "metadata")}
	materialize := func(stages string) *logql.Entry {
		processor := require.Value(logql.Parse(`{app="shop"} ` + stages)).Log.NewProcessor()
		processor.ListsRemovedNames = true
		processor.SetStream(model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "shop"}, {Name: "detected_level", Value: "x"}, {Name: "pod", Value: "a"}}))
		return new(processor.Materialize(&stored))
	}
	for line, parser := range map[string]string{
		`{"app_extracted":"1","app":"2","pod":"3","detected_level":"4"}`: "json", `app=1 app_extracted=2 pod=3 detected_level=4`: "logfmt",
	} {
		stored.Line = []byte(line)
		for _, stages := range []string{"", "| keep app", "| drop pod_extracted", "| " + parser} {
			sample, actual := fieldSample{fields: map[string]*detectedField{}}, model.Labels{}
			sample.addEntry(materialize(stages))
			for _, name := range getFirstKeys(sample.fields, defaultFieldLimit) {
				if field := sample.fields[name]; field.Parsers != nil {
					require.Equal(t, []any{1, parser == "json"}, []any{field.Cardinality, field.JSONPath != nil})
					named := fieldSample{fields: map[string]*detectedField{}, listedName: name, listedValues: map[string]struct{}{}}
					named.addEntry(materialize(stages))
					actual = append(actual, model.Label{Name: name, Value: getFirstKeys(named.listedValues, 1)[0]})
				}
			}
			require.Equal(t, materialize("| "+parser).Parsed, actual)
		}
	}
}
