package model

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// groupedNumber matches a number whose commas separate thousands.
var groupedNumber = regexp.MustCompile(`^\d{1,3}(,\d{3})+(\.\d*)?$`)

// ParseByteSize parses a size such as "5 MiB", "8.2MB" or "3k", and rounds it down to whole bytes.
func ParseByteSize(text string) (uint64, error) {
	const maxNumberBytes = 400
	size, err := humanize.ParseBytes(text)
	unitName := strings.TrimLeft(text, "0123456789.,")
	number := text[:len(text)-len(unitName)]
	if err != nil || !strings.ContainsAny(number, ".,") {
		return size, err
	}
	if strings.Contains(number, ",") && !groupedNumber.MatchString(number) {
		return 0, fmt.Errorf("the comma in %.40q does not separate thousands; write a decimal point", text)
	}
	// The library multiplies floats and truncates, which makes 8.2MB one byte short.
	unitBytes, err := humanize.ParseBytes("1" + unitName)
	product, isValid := new(big.Rat).SetString(strings.ReplaceAll(number[:min(len(number), maxNumberBytes)], ",", ""))
	if err != nil || !isValid {
		return 0, fmt.Errorf("%.40q is not a size", text)
	}
	product.Mul(product, new(big.Rat).SetUint64(unitBytes))
	return new(big.Int).Quo(product.Num(), product.Denom()).Uint64(), nil
}
