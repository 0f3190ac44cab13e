package daemon

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

// settingError is a setting that the daemon cannot use. BindConfig adds its file and line.
type settingError struct {
	// setting is the name of the flag, and element that of the field or list element in the file.
	setting, element string
	cause            error
}

func (err *settingError) Error() string { return err.element + ": " + err.cause.Error() }
func (err *settingError) Unwrap() error { return err.cause }

// WrapSettingError attributes cause to the named setting. It returns nil if cause is nil.
func WrapSettingError(setting string, cause error) error {
	if cause == nil {
		return nil
	}
	return &settingError{setting, setting, cause}
}

// Validator collects the invalid settings of a configuration, so that one run reports them all.
type Validator struct{ problems []error }

// Require records a problem unless isValid.
func (validator *Validator) Require(isValid bool, setting, value, expected string) {
	validator.requireValid(isValid, setting, setting, value, expected)
}

// RequireElements records a problem for each element of a list that is not valid.
func (validator *Validator) RequireElements(isValid func(string) bool, setting string, values []string, expected string) {
	for index, value := range values {
		validator.requireValid(isValid(value), setting, fmt.Sprintf("%s[%d]", setting, index), value, expected)
	}
}

func (validator *Validator) requireValid(isValid bool, setting, element, value, expected string) {
	if !isValid {
		validator.problems = append(validator.problems, &settingError{setting, element, fmt.Errorf("value is %q, expected %s", value, expected)})
	}
}

// RequireControls checks the setting "controls" of a gateway or host.
func (validator *Validator) RequireControls(controls []string) {
	validator.Require(len(controls) > 0, "controls", "", "the cluster endpoint of every control node")
	validator.RequireElements(IsHostPort, "controls", controls, "HOST:PORT")
}

var zonePattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._-]{0,62})?$`)

// RequireZone checks the setting "zone", which may be empty.
func (validator *Validator) RequireZone(zone string) {
	validator.Require(zonePattern.MatchString(zone), "zone", zone, "up to 63 letters, digits, '.', '_' or '-', starting with a letter or digit")
}

// IsHostPort reports whether text is a host name or address with a port other than 0.
func IsHostPort(text string) bool {
	host, portText, splitErr := net.SplitHostPort(text)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	return splitErr == nil && parseErr == nil && port != 0 && host != "" && !strings.ContainsFunc(host, unicode.IsSpace)
}

// Err returns the problems, one on each line, or nil.
func (validator *Validator) Err() error { return errors.Join(validator.problems...) }

// locateSettings adds the file and line to each setting in err that the command line does not override.
func locateSettings(err error, document *configfile.Document, flags *pflag.FlagSet) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var located []error
		for _, part := range joined.Unwrap() {
			located = append(located, locateSettings(part, document, flags))
		}
		return errors.Join(located...)
	}
	if invalid, ok := errors.AsType[*settingError](err); ok && !flags.Changed(invalid.setting) {
		return document.Errorf(invalid.element, "%v", invalid.cause)
	}
	return err
}
