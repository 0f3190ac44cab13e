package sshconfig

import (
	"fmt"
	"slices"
	"strings"
)

// CheckProxies fails if the managed blocks in the file at path may override a proxy that the user has given to a name
// which leads to host, the argument of their ProxyCommand. The command would reach the blocks' tenant instead of that proxy's.
func CheckProxies(home, path, host string) error {
	config := readUserConfig(home, path, nil)
	return config.checkProxies(config.listNamesOfHost(strings.ToLower(host)))
}

// listNamesOfHost returns host and the patterns of its aliases, in lower case.
func (config *userConfig) listNamesOfHost(host string) []string {
	names := []string{host}
	for _, setting := range config.settings {
		if setting.keyword != "hostname" {
			continue
		}
		prefix, suffix, hasToken := strings.Cut(strings.ToLower(setting.value), hostNameToken)
		if name, hasPrefix := strings.CutPrefix(host, prefix); hasToken && hasPrefix && strings.HasSuffix(name, suffix) {
			names = append(names, strings.TrimSuffix(name, suffix))
		} else if !hasToken && prefix == host {
			for _, pattern := range setting.listPatterns() {
				names = append(names, strings.ToLower(pattern))
			}
		}
	}
	return names
}

// mayMatchAny reports whether a pattern of line has a name in common with one of the patterns in names, apart from case.
func (line hostLine) mayMatchAny(names []string) bool {
	for _, pattern := range line {
		for _, name := range names {
			if _, hasCommonName := intersectPatterns(name, strings.ToLower(pattern)); hasCommonName {
				return true
			}
		}
	}
	return false
}

// checkProxies considers the proxies that may apply to one of the patterns in names.
func (config *userConfig) checkProxies(names []string) error {
	for _, managed := range config.managedProxies {
		isUnaffected := func(line hostLine) bool { return !line.mayMatchAny(names) || !config.takesNameOf(managed, line) }
		for _, proxy := range config.settings[managed.precedingCount:] {
			if proxy.isSpecificProxy() && !slices.ContainsFunc(proxy.hostLines, isUnaffected) {
				return fmt.Errorf("the blocks of config-ssh may override %q in %s; name its hosts in a Host line above every proxy for all hosts, "+
					"or exclude %s and its aliases from its section", proxy.line, proxy.path, allVMs)
			}
		}
	}
	return nil
}

// takesNameOf reports whether managed is the first proxy for a name that line matches.
func (config *userConfig) takesNameOf(managed managedProxy, line hostLine) bool {
	preceding := userConfig{settings: config.settings[:managed.precedingCount]}
	for _, managedPattern := range managed.listPatterns() {
		for _, pattern := range line {
			name, hasCommonName := intersectPatterns(managedPattern, pattern)
			if hasCommonName && managed.appliesTo(name) && line.matches(name) && preceding.findSetting("proxycommand", name).value == "" {
				return true
			}
		}
	}
	return false
}

// listProxyPatterns returns the wildcard patterns that give some names of managedPattern, but not all, a proxy of the user's.
func (config *userConfig) listProxyPatterns(managedPattern string) (patterns []string) {
	for _, proxy := range config.settings {
		if !proxy.isSpecificProxy() {
			continue
		}
		for _, pattern := range slices.Concat(proxy.hostLines...) {
			name, hasCommonName := intersectPatterns(managedPattern, pattern)
			if hasCommonName && hasWildcard(pattern) && isListable(pattern) && !matchPattern(pattern, managedPattern) &&
				proxy.appliesTo(name) && config.findRoute(name).hostToken == "" {
				patterns = append(patterns, pattern)
			}
		}
	}
	return patterns
}

// intersectPatterns returns a pattern that both patterns match as if it were a name, such as "db-*.ovgate" for "db-*"
// and "*.ovgate". It finds one whenever two patterns without "?" have a common name. A negated pattern has none.
func intersectPatterns(first, second string) (common string, exists bool) {
	if strings.HasPrefix(first, "!") || strings.HasPrefix(second, "!") {
		return "", false
	}
	candidates := []string{first, second}
	firstParts, secondParts := strings.Split(first, "*"), strings.Split(second, "*")
	if firstLast, secondLast := len(firstParts)-1, len(secondParts)-1; firstLast > 0 && secondLast > 0 {
		for _, prefix := range []string{firstParts[0], secondParts[0]} {
			for _, suffix := range []string{firstParts[firstLast], secondParts[secondLast]} {
				candidates = append(candidates, strings.Join(slices.Concat([]string{prefix}, firstParts[1:firstLast], secondParts[1:secondLast], []string{suffix}), "*"))
			}
		}
	}
	for _, candidate := range candidates {
		if matchPattern(first, candidate) && matchPattern(second, candidate) {
			return candidate, true
		}
	}
	return "", false
}
