package sshconfig

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
)

const (
	allVMs = "*" + HostSuffix
	// maxPatternCount keeps a Host line within the 1,024 bytes that libssh reads.
	maxPatternCount = 8
	// quoteExclusion keeps a name with a single quote from the shell. OpenSSH and paramiko read the first
	// pattern, and take the other two as one. Net::SSH does not know quotes, and reads those.
	quoteExclusion = `"!*'*" !*'* !*'*`
)

// route is what the managed blocks set for a name. The zero value sets nothing.
type route struct {
	// hostToken selects the VM in the ProxyCommand.
	hostToken string
}

func (config *userConfig) findHostName(name string) string {
	return strings.ReplaceAll(cmp.Or(config.findSetting("hostname", name).value, name), hostNameToken, name)
}

// findRoute takes a name or a pattern.
func (config *userConfig) findRoute(name string) route {
	isVMName, hasVMHostName := strings.HasSuffix(name, HostSuffix), strings.HasSuffix(strings.ToLower(config.findHostName(name)), HostSuffix)
	proxy := config.findSetting("proxycommand", name)
	hasOwnProxy := proxy.isSpecificProxy() || !isVMName && proxy.value != "" && !strings.EqualFold(proxy.value, "none")
	switch {
	case hasOwnProxy:
	case hasVMHostName:
		return route{hostNameToken}
	case isVMName:
		return route{OriginalHostToken}
	}
	return route{}
}

// section is a Host line of the blocks.
type section struct {
	route
	patterns []string
	// exclusions has the negated patterns, each after a space.
	exclusions string
}

func (next section) canJoin(other section) bool {
	return other.route == next.route && other.exclusions == next.exclusions && len(other.patterns) < maxPatternCount
}

// listSections returns a section for the VMs' names, and for each pattern that has a HostName or a proxy and a route.
func (config *userConfig) listSections() (sections []section) {
	patterns := []string{allVMs}
	for _, setting := range config.settings {
		if setting.keyword != "controlpath" && !setting.hasMatchLine {
			patterns = append(patterns, setting.listPatterns()...)
		}
	}
	overlaps := config.listOverlaps(removeDuplicates(patterns))
	narrowerPatterns := removeDuplicates(slices.Concat(config.patterns, overlaps))
	for _, pattern := range removeDuplicates(slices.Concat(patterns, overlaps)) {
		next := section{route: config.findRoute(pattern), patterns: []string{pattern}}
		if next.route == (route{}) || !isListable(pattern) {
			continue
		}
		if hasWildcard(pattern) {
			excluded := config.listProxyPatterns(pattern)
			for _, narrower := range narrowerPatterns {
				if isListable(narrower) && matchPattern(pattern, narrower) && config.findRoute(narrower) != next.route {
					excluded = append(excluded, narrower)
				}
			}
			for _, other := range removeDuplicates(excluded) {
				next.exclusions += " !" + other
			}
			next.exclusions += " " + quoteExclusion
		}
		if index := slices.IndexFunc(sections, next.canJoin); index >= 0 {
			sections[index].patterns = append(sections[index].patterns, pattern)
		} else {
			sections = append(sections, next)
		}
	}
	return sections
}

// listOverlaps returns the intersections of two patterns, such as "staging-*.ovgate" for "*.ovgate" and "staging-*",
// whose route differs from that of the first. It considers only patterns with exactly one "*".
func (config *userConfig) listOverlaps(patterns []string) (overlaps []string) {
	patterns = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return strings.Count(pattern, "*") != 1 || !isListable(pattern) })
	for _, first := range patterns {
		firstRoute := config.findRoute(first)
		if firstRoute == (route{}) {
			continue
		}
		prefix, suffix, _ := strings.Cut(first, "*")
		for _, second := range patterns {
			secondPrefix, secondSuffix, _ := strings.Cut(second, "*")
			for _, overlap := range []string{prefix + "*" + secondSuffix, secondPrefix + "*" + suffix} {
				if matchPattern(first, overlap) && matchPattern(second, overlap) && config.findRoute(overlap) != firstRoute {
					overlaps = append(overlaps, overlap)
				}
			}
		}
	}
	return overlaps
}

// isListable reports whether pattern is not negated, and needs no quotes in a Host line.
func isListable(pattern string) bool {
	return pattern != "" && !strings.ContainsAny(pattern[:1], "!#") && !strings.ContainsAny(pattern, " \t\r\"'\\")
}

func removeDuplicates(values []string) (unique []string) {
	isSeen := map[string]bool{}
	for _, value := range values {
		if !isSeen[value] {
			unique, isSeen[value] = append(unique, value), true
		}
	}
	return unique
}

// Options are the inputs of the managed blocks.
type Options struct {
	// Home is the directory for which ssh has "~", and Path is that of the file with the blocks.
	Home, Path string
	Command    ConnectCommand
}

// WriteBlocks returns content, which is that of the file at options.Path, with the managed blocks added or replaced.
// It fails if they would override a proxy of the user's.
func WriteBlocks(content string, options Options) (string, error) {
	config, contents := readUserConfig(options.Home, options.Path, nil), map[block][]string{}
	for _, section := range config.listSections() {
		host := "Host " + strings.Join(section.patterns, " ") + section.exclusions
		contents[firstBlock] = append(contents[firstBlock], host, "    ControlPath none")
		// In the last block, the proxy yields to one that the user adds later. It must not yield to a general one.
		proxy := "    ProxyCommand " + options.Command.FormatProxyCommand(section.hostToken)
		if slices.ContainsFunc(section.patterns, func(pattern string) bool { return config.findSetting("proxycommand", pattern).value != "" }) {
			contents[firstBlock] = append(contents[firstBlock], proxy)
		} else {
			contents[lastBlock] = append(contents[lastBlock], host, proxy)
		}
	}
	updated, err := replaceBlocks(content, contents)
	if err != nil {
		return "", err
	}
	absolutePath, _ := filepath.Abs(options.Path) // Without a working directory, the file cannot be written either.
	return updated, readUserConfig(options.Home, options.Path, map[string]string{absolutePath: updated}).checkProxies([]string{"*"})
}

// CheckAlias answers the "Match exec" lines in the block of release 19bcf43, which is in the file at path.
// isAlias means that name has another VM's HostName and no proxy.
func CheckAlias(home, path, name string) (isAlias, hasOwnProxy bool) {
	config := readUserConfig(home, path, nil)
	hostToken := config.findRoute(name).hostToken
	return hostToken == hostNameToken && config.findSetting("hostname", name).value != "", hostToken == ""
}
