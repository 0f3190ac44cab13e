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

// hostLine has the patterns of a Host line. A pattern that starts with "!" excludes its names.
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
	condition
	// path and line locate the setting for its user.
	path, line string
}

// condition is what the preceding Host or Match line requires of a name, with those before the Include lines which lead here.
type condition struct {
	hostLines []hostLine
	// hasMatchLine means that further criteria may depend on the command line, or run commands.
	hasMatchLine bool
}

// addHostLine returns a copy with a further line.
func (outer condition) addHostLine(line hostLine) condition {
	outer.hostLines = append(slices.Clip(outer.hostLines), line)
	return outer
}

// addMatchLine returns a copy with the criteria "host" and "originalhost" of a Match line.
func (outer condition) addMatchLine(arguments []string) condition {
	outer.hasMatchLine = outer.hasMatchLine || len(arguments) > 1 || !strings.EqualFold(arguments[0], "all")
	for index, argument := range arguments[1:] {
		if criterion := strings.ToLower(arguments[index]); criterion == "host" || criterion == "originalhost" {
			// Match ignores case, and the blocks have an alias as it is spelled.
			outer = outer.addHostLine(strings.Split(argument+","+strings.ToLower(argument), ","))
		}
	}
	return outer.addHostLine(hostLine{"*"})
}

// appliesTo is false in every Match section.
func (required condition) appliesTo(name string) bool {
	return !required.hasMatchLine && required.mayApplyTo(name)
}

// mayApplyTo takes the criteria of a Match line other than "host" and "originalhost" for true.
func (required condition) mayApplyTo(name string) bool {
	return len(required.hostLines) > 0 && !slices.ContainsFunc(required.hostLines, func(line hostLine) bool { return !line.matches(name) })
}

// listPatterns returns the patterns of the innermost line.
func (required condition) listPatterns() []string {
	return required.hostLines[len(required.hostLines)-1]
}

// isSpecificProxy reports whether the setting is a proxy that may select another tenant or cluster.
// One for all hosts, such as a company's jump host, cannot reach VM.ovgate.
func (setting setting) isSpecificProxy() bool {
	return setting.keyword == "proxycommand" && !strings.EqualFold(setting.value, "none") && !setting.appliesTo("*.invalid")
}

// managedProxy is a ProxyCommand of the blocks, which follows precedingCount of the user's settings.
type managedProxy struct {
	condition
	precedingCount int
}

// userConfig is what a configuration says. Only managedProxies comes from the managed blocks.
type userConfig struct {
	home           string
	settings       []setting
	managedProxies []managedProxy
	// contents replaces the files with these absolute paths.
	contents map[string]string
	// patterns has those of every Host line, without "!".
	patterns []string
	// includes has the absolute patterns of every Include line.
	includes []string
	// isOpen has the files that are being read, by their paths without symbolic links.
	isOpen map[string]bool
}

// readUserConfig reads the file at path, as a part of ~/.ssh/config if that includes it.
// It takes a file's content from contents, if that has its absolute path.
func readUserConfig(home, path string, contents map[string]string) *userConfig {
	read := func(root string) *userConfig {
		config := &userConfig{home: home, contents: contents, isOpen: map[string]bool{}}
		config.readFile(root, condition{})
		return config
	}
	config := read(filepath.Join(home, ".ssh", "config"))
	absolutePath, _ := filepath.Abs(path) // Without a working directory, path cannot be read either.
	for _, pattern := range config.includes {
		if isIncluded, _ := filepath.Match(pattern, absolutePath); isIncluded {
			return config
		}
	}
	return read(absolutePath)
}

// readFile skips a file that cannot be read, or that includes itself. ssh skips it too, or reports it.
func (config *userConfig) readFile(path string, outer condition) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || config.isOpen[resolved] {
		return
	}
	content, isReplaced := config.contents[path]
	if !isReplaced {
		stored, _ := sizelimit.ReadFile(resolved)
		content = string(stored)
	}
	config.isOpen[resolved] = true
	config.parseContent(path, content, outer)
	delete(config.isOpen, resolved)
}

func (config *userConfig) parseContent(path, content string, outer condition) {
	lines := slices.Collect(strings.Lines(strings.TrimPrefix(content, byteOrderMark)))
	// A block with a damaged marker counts as the user's lines.
	firstBegin, firstEnd, _ := firstBlock.findLines(lines)
	lastBegin, lastEnd, _ := lastBlock.findLines(lines)
	current := outer.addHostLine(hostLine{"*"})
	for index, line := range lines {
		keyword, arguments := splitLine(line)
		switch keyword {
		case "host":
			current = outer.addHostLine(arguments)
		case "match":
			current = outer.addMatchLine(arguments)
		}
		if firstBegin <= index && index < firstEnd || lastBegin <= index && index < lastEnd {
			if keyword == "proxycommand" {
				config.managedProxies = append(config.managedProxies, managedProxy{current, len(config.settings)})
			}
			continue
		}
		switch keyword {
		case "host":
			for _, pattern := range arguments {
				config.patterns = append(config.patterns, strings.TrimPrefix(pattern, "!"))
			}
		case "include":
			for _, pattern := range arguments {
				for _, includedPath := range config.listIncludedPaths(pattern) {
					config.readFile(includedPath, current)
				}
			}
		case "hostname", "controlpath", "proxycommand", "proxyjump":
			config.settings = append(config.settings, setting{strings.Replace(keyword, "jump", "command", 1), arguments[0], current, path, strings.TrimSpace(line)})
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
