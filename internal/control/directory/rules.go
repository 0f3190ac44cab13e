package directory

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	// ServicePrefix precedes a service's name in a target and in a rule.
	ServicePrefix = "service/"
	maxRuleCount  = 64
)

// rulePattern is compiled at its first use, since its counted repetition would delay each start of ovgate.
var rulePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(service/)?[A-Za-z0-9*][A-Za-z0-9*._-]{0,62}:[0-9]{1,5}(-[0-9]{1,5})?$`)
})

// rule is an element of Token.Allow.
type rule struct {
	pattern             string
	firstPort, lastPort int
}

// parseRule takes a text that validateRule has accepted.
func parseRule(text string) (parsed rule) {
	pattern, ports, _ := strings.Cut(text, ":")
	first, last, isRange := strings.Cut(ports, "-")
	if !isRange {
		last = first
	}
	parsed.pattern = pattern
	parsed.firstPort, _ = strconv.Atoi(first)
	parsed.lastPort, _ = strconv.Atoi(last)
	return parsed
}

func validateRule(text string) error {
	if parsed := parseRule(text); !rulePattern().MatchString(text) || parsed.firstPort < 1 || parsed.firstPort > parsed.lastPort || parsed.lastPort > math.MaxUint16 {
		return NewError(connect.CodeInvalidArgument,
			"rule %.80q is invalid: expected [service/]PATTERN:PORT[-PORT], with a name in which * matches any text, and ascending ports from 1 to %d", text, math.MaxUint16)
	}
	return nil
}

// matchesTarget ignores case only for a VM, as the lookups do. If target is itself a pattern, the rule matches all that it does.
func (r rule) matchesTarget(target string) bool {
	isService := strings.HasPrefix(target, ServicePrefix)
	if isService != strings.HasPrefix(r.pattern, ServicePrefix) {
		return false
	} else if isService {
		return matchesPattern(r.pattern, target)
	}
	return matchesPattern(strings.ToLower(r.pattern), strings.ToLower(target))
}

// matchesPattern is path.Match for a pattern whose only metacharacter is *. Listings call it for every
// name while they hold the directory's lock, and path.Match takes quadratic time on a repetitive name.
func matchesPattern(pattern, name string) bool {
	literal, pattern, hasWildcard := strings.Cut(pattern, "*")
	name, isMatch := strings.CutPrefix(name, literal)
	if !hasWildcard {
		return isMatch && name == ""
	}
	for isMatch {
		if literal, pattern, hasWildcard = strings.Cut(pattern, "*"); !hasWildcard {
			return strings.HasSuffix(name, literal)
		}
		_, name, isMatch = strings.Cut(name, literal)
	}
	return false
}

// SplitRestrictions separates the VMs' names from the rules in CreateTokenRequest.Vms.
func SplitRestrictions(restrictions []string) (vms, rules []string) {
	for _, text := range restrictions {
		if strings.Contains(text, ":") {
			rules = append(rules, text)
		} else {
			vms = append(vms, text)
		}
	}
	return vms, rules
}

// IsRestricted reports whether the token may reach only some targets of its tenant.
func (caller Caller) IsRestricted() bool { return len(caller.Vms)+len(caller.Allow) > 0 }

func (caller Caller) listsVM(name string) bool {
	return slices.ContainsFunc(caller.Vms, func(listed string) bool {
		return listed == name || caller.IgnoresVmCase && strings.EqualFold(listed, name)
	})
}

// AllowsVM reports whether the token may reach any port of the named VM. It cannot see the other VMs.
func (caller Caller) AllowsVM(name string) bool {
	return !caller.IsRestricted() || caller.listsVM(name) ||
		slices.ContainsFunc(caller.Allow, func(text string) bool { return parseRule(text).matchesTarget(name) })
}

// allowsPorts reports whether the token may reach every port from firstPort to lastPort of target.
func (caller Caller) allowsPorts(target string, firstPort, lastPort int) bool {
	if !caller.IsRestricted() || caller.listsVM(target) {
		return true
	}
	var matches []rule
	for _, text := range caller.Allow {
		if parsed := parseRule(text); parsed.matchesTarget(target) {
			matches = append(matches, parsed)
		}
	}
	slices.SortFunc(matches, func(a, b rule) int { return a.firstPort - b.firstPort })
	for _, match := range matches {
		if match.firstPort <= firstPort {
			firstPort = max(firstPort, match.lastPort+1)
		}
	}
	return firstPort > lastPort
}

// Authorize fails unless the token may connect to port of target, which is a VM's name or service/NAME.
func (caller Caller) Authorize(target string, port uint32) error {
	if !caller.allowsPorts(target, int(port), int(port)) {
		return NewError(connect.CodePermissionDenied, "the token does not allow port %d of %.80q, but only %.200s", port, target, caller.describeRestrictions())
	}
	return nil
}

// Covers reports whether the caller may reach everything that token may. It compares neither roles nor tenants.
func (caller Caller) Covers(token *ovgatev1.Token) bool {
	return !caller.IsRestricted() || Caller{token}.IsRestricted() &&
		!slices.ContainsFunc(token.Vms, func(name string) bool { return !caller.allowsPorts(name, 1, math.MaxUint16) }) &&
		!slices.ContainsFunc(token.Allow, func(text string) bool {
			parsed := parseRule(text)
			return !caller.allowsPorts(parsed.pattern, parsed.firstPort, parsed.lastPort)
		})
}

// CheckDelegation fails unless the restrictions of a new token are valid, and within those of the caller.
func (caller Caller) CheckDelegation(token *ovgatev1.Token) error {
	err := validateRestrictions(token)
	if err == nil && !caller.Covers(token) {
		return NewError(connect.CodePermissionDenied, "the new token would allow more than this one, which allows only %.200s", caller.describeRestrictions())
	}
	return err
}

func validateRestrictions(token *ovgatev1.Token) (err error) {
	switch {
	case len(token.Vms) > 0 && token.Role != RoleMember:
		return NewError(connect.CodeInvalidArgument, "role is %s, but only a member's token can be limited to VMs", token.Role)
	case len(token.Vms) > maxListLength:
		return NewError(connect.CodeInvalidArgument, "vms has %d names, expected at most %d", len(token.Vms), maxListLength)
	case len(token.Allow) > 0 && token.Role == RoleOperator:
		return NewError(connect.CodeInvalidArgument, "role is %s, but only a member's or an admin's token can have rules", token.Role)
	case len(token.Allow) > maxRuleCount:
		return NewError(connect.CodeInvalidArgument, "the token has %d rules, expected at most %d", len(token.Allow), maxRuleCount)
	}
	for _, name := range token.Vms {
		err = cmp.Or(err, ValidateName("VM", name))
	}
	for _, text := range token.Allow {
		err = cmp.Or(err, validateRule(text))
	}
	return err
}

func (caller Caller) describeRestrictions() string {
	return strings.Join(slices.Concat(caller.Vms, caller.Allow), ", ")
}
