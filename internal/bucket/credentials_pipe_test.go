package bucket

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestCredentialsFileThatIsAPipeIsRefused(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reader.Close() })
	_, err = writer.WriteString("[default]\naws_access_key_id=test\naws_secret_access_key=secret\n")
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	_, err = Open(Config{URL: "s3://logs?endpoint=http://localhost:1", CredentialsFile: fmt.Sprintf("/dev/fd/%d", reader.Fd())})
	if err == nil || !strings.Contains(err.Error(), "is a pipe") {
		t.Errorf("expected an error that names the pipe, actual %v", err)
	}
}
