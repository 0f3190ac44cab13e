// Package strictflag corrects two readings of pflag: it takes a number with a leading zero for
// octal, and an empty value of a list for no element, which often means "no restriction".
package strictflag

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int[0-9]*$`)
	leadingZeroPattern = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)
)

type decimalValue struct{ pflag.Value }

func (value decimalValue) Set(text string) error {
	return value.Value.Set(leadingZeroPattern.ReplaceAllString(text, "$1$2"))
}

type nonEmptyValue struct{ pflag.Value }

func (value nonEmptyValue) Set(text string) error {
	if strings.TrimSpace(text) == "" {
		return errors.New("the value is empty")
	}
	return value.Value.Set(text)
}

// UseDecimalIntegers applies to the flags of root and its subcommands.
func UseDecimalIntegers(root *cobra.Command) {
	visitFlags(root, func(flag *pflag.Flag) {
		if integerTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
}

// RefuseEmptyLists applies to the flags of root and its subcommands.
func RefuseEmptyLists(root *cobra.Command) {
	visitFlags(root, func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			// The help omits the default "[]" only for pflag's own types.
			flag.Value, flag.DefValue = nonEmptyValue{flag.Value}, strings.TrimPrefix(flag.DefValue, "[]")
		}
	})
}

func visitFlags(command *cobra.Command, visit func(*pflag.Flag)) {
	command.Flags().VisitAll(visit)
	command.PersistentFlags().VisitAll(visit)
	for _, child := range command.Commands() {
		visitFlags(child, visit)
	}
}
