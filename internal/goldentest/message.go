package goldentest

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
)

// RequireMessage is RequireCodec for a message between nodes. It gives every exported field of a Message a value of its
// own, and fails the test if the key of a field follows from its Go name, which a refactoring could change unnoticed.
//
// A field with the tag `since:"N"` belongs to cluster version N. It is zero in the file name, and set in the file name.vN.
func RequireMessage[Message any](t *testing.T, name string) {
	t.Helper()
	for clusterVersion := 1; clusterVersion != 0; {
		filler := &messageFiller{t: t, clusterVersion: clusterVersion}
		var message Message
		filler.fillValue(reflect.ValueOf(&message).Elem())
		if clusterVersion == 1 {
			requireFilledMessage(t, name, message)
		} else {
			requireFilledMessage(t, fmt.Sprint(name, ".v", clusterVersion), message)
		}
		clusterVersion = filler.nextClusterVersion
	}
}

func requireFilledMessage[Message any](t *testing.T, name string, message Message) {
	t.Helper()
	encoder, _ := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode() // The options are valid.
	RequireCodec(t, name, message,
		func(message Message) ([]byte, error) { return encoder.Marshal(message) },
		func(data []byte) (decoded Message, err error) { return decoded, envelope.UnmarshalCBOR(data, &decoded) })
}

type messageFiller struct {
	t          *testing.T
	valueCount int64
	// nextClusterVersion is the least version of a field that clusterVersion lacks, or 0.
	clusterVersion, nextClusterVersion int
}

func (f *messageFiller) fillValue(value reflect.Value) {
	const maxNumber = 127 // It fits every integer type.
	f.valueCount++
	number := 1 + f.valueCount%maxNumber
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(fmt.Sprint("text", number))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		f.fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		f.fillValue(value.Index(0))
	case reflect.Array:
		for index := range value.Len() {
			f.fillValue(value.Index(index))
		}
	case reflect.Map:
		key := reflect.New(value.Type().Key()).Elem()
		element := reflect.New(value.Type().Elem()).Elem()
		f.fillValue(key)
		f.fillValue(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case reflect.Struct:
		f.fillStruct(value)
	default:
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

func (f *messageFiller) fillStruct(value reflect.Value) {
	if value.Type() == reflect.TypeFor[time.Time]() {
		value.Set(reflect.ValueOf(time.Unix(f.valueCount, 1).UTC()))
		return
	}
	options, _ := value.Type().FieldByName("_")
	for field, fieldValue := range value.Fields() {
		key := field.Tag.Get("cbor")
		if key == "" {
			key = field.Tag.Get("json")
		}
		if !field.IsExported() || key == "-" {
			continue
		}
		if since, _ := strconv.Atoi(field.Tag.Get("since")); since > f.clusterVersion {
			f.nextClusterVersion = min(since, cmp.Or(f.nextClusterVersion, since))
			continue
		}
		if key == "" && !field.Anonymous && options.Tag.Get("cbor") != ",toarray" {
			f.t.Errorf("field %s of %s has no explicit key", field.Name, value.Type())
		}
		f.fillValue(fieldValue)
	}
}
