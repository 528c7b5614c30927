package bucket

import "fmt"

// Operation names a method of Bucket, in errors and metrics.
type Operation string

// The operations.
const (
	OperationGet       Operation = "get"
	OperationReadRange Operation = "read_range"
	OperationPut       Operation = "put"
	OperationPutIf     Operation = "put_if"
	OperationList      Operation = "list"
	OperationDelete    Operation = "delete"
)

func (o Operation) isRead() bool {
	return o == OperationGet || o == OperationReadRange || o == OperationList
}

// AnnotateError adds the operation and key to err, unless it is nil.
func (o Operation) AnnotateError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("bucket %s %q: %w", o, key, err)
}
