package directory

import (
	"errors"
	"fmt"
	"regexp"
	"sync"

	"connectrpc.com/connect"
)

// namePattern is compiled at its first use, since its counted repetition would delay each start of ovgate.
var namePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
})

// NewError returns an error with a Connect code.
func NewError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// ValidateName checks the name of an object of the given kind. A valid name is safe as a part of
// a key, a file name, a host name pattern and a command argument.
func ValidateName(kind, name string) error {
	if !namePattern().MatchString(name) {
		return NewError(connect.CodeInvalidArgument,
			"%s name %.80q is invalid: expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", kind, name)
	}
	return nil
}

func newNotFoundError(kind, name string) error {
	return NewError(connect.CodeNotFound, "%s %.80q does not exist", kind, name)
}

// nameIndex finds objects by name and then by tenant.
type nameIndex[Value any] map[string]map[string]*Value

func (index nameIndex[Value]) updateName(tenant, name string, value *Value, add bool) {
	if index[name] == nil {
		index[name] = map[string]*Value{}
	}
	if updateIndex(index[name], tenant, value, add); len(index[name]) == 0 {
		delete(index, name)
	}
}

// resolveName returns the named object of tenant. An empty tenant matches every tenant.
func (index nameIndex[Value]) resolveName(kind, tenant, name string) (*Value, error) {
	matches := index[name]
	if value := matches[tenant]; value != nil {
		return value, nil
	}
	if tenant == "" && len(matches) == 1 {
		for _, value := range matches {
			return value, nil
		}
	}
	if tenant == "" {
		return nil, checkMatchCount(kind, name, len(matches))
	}
	return nil, newNotFoundError(kind, name)
}

// checkMatchCount fails unless exactly one tenant has an object with the name.
func checkMatchCount(kind, name string, count int) error {
	switch count {
	case 0:
		return newNotFoundError(kind, name)
	case 1:
		return nil
	}
	return NewError(connect.CodeInvalidArgument, "%s %q exists in %d tenants: select one with --tenant", kind, name, count)
}

// GetErrorMessage returns the text of err without its Connect code.
func GetErrorMessage(err error) string {
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		return connectErr.Message()
	}
	return err.Error()
}
