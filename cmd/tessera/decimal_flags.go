package main

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag in base 10. Package pflag would read "010" as 8.
type decimalValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// requireDecimalFlags applies decimalValue to the integer flags of command and its descendants.
func requireDecimalFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if typeName := strings.TrimRight(flag.Value.Type(), "0123456789"); typeName == "int" || typeName == "uint" {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalFlags(subcommand)
	}
}
