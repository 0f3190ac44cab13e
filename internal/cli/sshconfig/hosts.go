package sshconfig

import (
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

var (
	// settingPattern splits a line into its keyword and its arguments.
	settingPattern = regexp.MustCompile(`^[\s\x{FEFF}]*(\w+)\s*[\s=](.*)`)
	// argumentPattern matches an argument, whose parts may have quotes, and quotedPattern such a part.
	argumentPattern = regexp.MustCompile(`("[^"]*"|'[^']*'|\S)+`)
	quotedPattern   = regexp.MustCompile(`"([^"]*)"|'([^']*)'`)
)

// hostLine has the patterns of a Host line. A pattern that starts with "!" excludes its names. It is nil for a Match line.
type hostLine []string

// matches takes a name, or a pattern that stands for the names which no narrower pattern matches.
func (line hostLine) matches(name string) (isMatch bool) {
	for _, pattern := range line {
		pattern, isNegated := strings.CutPrefix(pattern, "!")
		if matchPattern(pattern, name) {
			if isNegated {
				return false
			}
			isMatch = true
		}
	}
	return isMatch
}

var literalEscaper = strings.NewReplacer(`\`, `\\`, `[`, `\[`)

func matchPattern(pattern, name string) bool {
	if !hasWildcard(pattern) {
		return pattern == name
	}
	isMatch, _ := path.Match(literalEscaper.Replace(pattern), name) // It is valid after the replacement.
	return isMatch
}

func hasWildcard(pattern string) bool { return strings.ContainsAny(pattern, "*?") }

// setting is a line of the user's that decides which VM a name reaches.
type setting struct {
	// keyword is in lower case. ProxyJump counts as ProxyCommand, since the first of the two applies.
	keyword, value string
	// hosts is the preceding Host line, and conditions are those that precede the Include lines which lead here.
	hosts      hostLine
	conditions []hostLine
}

func (setting setting) appliesTo(name string) bool {
	return setting.hosts.matches(name) && !slices.ContainsFunc(setting.conditions, func(line hostLine) bool { return !line.matches(name) })
}

// isProxyInMatchSection reports whether the setting is a proxy whose names are unknown.
func (setting setting) isProxyInMatchSection() bool {
	isInMatchSection := setting.hosts == nil || slices.ContainsFunc(setting.conditions, func(line hostLine) bool { return line == nil })
	return setting.keyword == "proxycommand" && isInMatchSection
}

// userConfig is what the Host sections of a configuration say, without the managed blocks.
// It omits Match sections, which depend on the command line or run commands.
type userConfig struct {
	home     string
	settings []setting
	// patterns has those of every Host line, without "!".
	patterns []string
	// includes has the absolute patterns of every Include line.
	includes []string
	// isOpen has the files that are being read, by their paths without symbolic links.
	isOpen map[string]bool
}

// readUserConfig reads the file at path, as a part of ~/.ssh/config if that includes it.
func readUserConfig(home, path string) *userConfig {
	read := func(root string) *userConfig {
		config := &userConfig{home: home, isOpen: map[string]bool{}}
		config.readFile(root, nil)
		return config
	}
	config := read(filepath.Join(home, ".ssh", "config"))
	absolutePath, _ := filepath.Abs(path) // Without a working directory, path cannot be read either.
	for _, pattern := range config.includes {
		if isIncluded, _ := filepath.Match(pattern, absolutePath); isIncluded {
			return config
		}
	}
	return read(path)
}

// readFile skips a file that cannot be read, or that includes itself. ssh skips it too, or reports it.
func (config *userConfig) readFile(path string, conditions []hostLine) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || config.isOpen[resolved] {
		return
	}
	if content, err := sizelimit.ReadFile(resolved); err == nil {
		config.isOpen[resolved] = true
		config.parseContent(string(content), conditions)
		delete(config.isOpen, resolved)
	}
}

func (config *userConfig) parseContent(content string, conditions []hostLine) {
	// An empty block still ends the preceding section.
	if emptied, err := replaceBlocks(content, map[block][]string{firstBlock: {""}, lastBlock: {""}}); err == nil {
		content = emptied
	}
	hosts := hostLine{"*"}
	for line := range strings.Lines(content) {
		keyword, arguments := splitLine(line)
		switch keyword {
		case "host":
			hosts = arguments
			for _, pattern := range arguments {
				config.patterns = append(config.patterns, strings.TrimPrefix(pattern, "!"))
			}
		case "match":
			if hosts = nil; len(arguments) == 1 && strings.EqualFold(arguments[0], "all") {
				hosts = hostLine{"*"}
			}
		case "include":
			for _, pattern := range arguments {
				for _, path := range config.listIncludedPaths(pattern) {
					config.readFile(path, append(slices.Clip(conditions), hosts))
				}
			}
		case "hostname", "controlpath", "proxycommand", "proxyjump":
			config.settings = append(config.settings, setting{strings.Replace(keyword, "jump", "command", 1), arguments[0], hosts, conditions})
		}
	}
}

// splitLine returns an empty keyword for a line without an argument.
func splitLine(line string) (keyword string, arguments []string) {
	parts := settingPattern.FindStringSubmatch(line)
	if parts == nil {
		return "", nil
	}
	for _, argument := range argumentPattern.FindAllString(parts[2], -1) {
		if strings.HasPrefix(argument, "#") {
			break
		}
		keyword, arguments = strings.ToLower(parts[1]), append(arguments, quotedPattern.ReplaceAllString(argument, "$1$2"))
	}
	return keyword, arguments
}

func (config *userConfig) listIncludedPaths(pattern string) []string {
	if rest, hasTilde := strings.CutPrefix(pattern, "~/"); hasTilde {
		pattern = filepath.Join(config.home, rest)
	} else if !filepath.IsAbs(pattern) {
		pattern = filepath.Join(config.home, ".ssh", pattern)
	}
	config.includes = append(config.includes, pattern)
	paths, _ := filepath.Glob(pattern) // An invalid pattern matches nothing.
	// Unlike ssh, Glob lets a wildcard match a leading dot, and so an editor's hidden copy of a file.
	return slices.DeleteFunc(paths, func(path string) bool {
		return strings.HasPrefix(filepath.Base(path), ".") && !strings.HasPrefix(filepath.Base(pattern), ".")
	})
}

// findSetting returns the setting that ssh would use for name, or one with an empty value.
func (config *userConfig) findSetting(keyword, name string) setting {
	for _, candidate := range config.settings {
		if candidate.keyword == keyword && candidate.appliesTo(name) {
			return candidate
		}
	}
	return setting{}
}
