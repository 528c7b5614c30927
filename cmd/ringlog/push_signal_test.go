package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/receipt"
)

func TestPushStoresTheRestOfAPipeAfterASignal(t *testing.T) {
	ctx, sendSignal := context.WithCancel(t.Context())
	defer sendSignal()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sendSignal()
		receipt.Issue(writer, request)
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	input, application, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	go func() {
		defer application.Close()
		fmt.Fprintln(application, "a line before the signal")
		<-ctx.Done()
		fmt.Fprintln(application, "a line of the shutdown")
	}()
	command := newRootCommand()
	command.SetArgs([]string{"push", "--quiet", "--url", server.URL})
	command.SetIn(input)
	if err := command.ExecuteContext(ctx); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "pushed 2 lines") {
		t.Errorf("the error is %v, expected the signal after 2 lines", err)
	}
}

func TestPipeThatStaysOpenEndsAfterTheDrainTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		err := runUntilDrained(ctx, io.Discard, func(ctx context.Context) error {
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if expected := time.Hour + drainTimeout; err == nil || time.Since(startTime) != expected {
			t.Errorf("error %v after %s, expected an error after %s", err, time.Since(startTime), expected)
		}
	})
}
