package sshconfig

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const byteOrderMark = "\uFEFF"

// block is the name in the markers of a managed part of the file.
type block string

const (
	// firstBlock precedes the user's settings, because ssh keeps the first value of each. lastBlock follows them.
	firstBlock block = "ovgate"
	lastBlock  block = "ovgate-proxy"
)

func (name block) formatBeginMarker() string { return "# BEGIN " + string(name) }
func (name block) formatEndMarker() string   { return "# END " + string(name) }

// findLines returns the range of the block in lines, which is empty if the block is absent.
// It fails unless the markers are absent or form one pair.
func (name block) findLines(lines []string) (begin, end int, err error) {
	begin = -1
	for index, line := range lines {
		marker := strings.TrimSpace(line)
		isBegin, isEnd := strings.HasPrefix(marker+" ", name.formatBeginMarker()+" "), marker == name.formatEndMarker()
		switch {
		case isBegin && begin < 0:
			begin = index
		case isEnd && begin >= 0 && end == 0:
			end = index + 1
		case isBegin || isEnd || begin >= 0 && end == 0 && strings.HasPrefix(marker, firstBlock.formatBeginMarker()):
			return 0, 0, fmt.Errorf("line %d: unexpected marker %q", index+1, marker)
		}
	}
	if begin >= 0 && end == 0 {
		return 0, 0, fmt.Errorf("line %d: the block has no %q", begin+1, name.formatEndMarker())
	}
	return max(begin, 0), end, nil
}

// replaceBlocks returns content with the given lines in its blocks, and without a block that has none.
// The first block moves to the top, and a last block that exists stays where it is. Every other line is kept.
func replaceBlocks(content string, contents map[block][]string) (string, error) {
	if strings.Contains(content, "\x00") {
		return "", errors.New("the file has a NUL byte, as UTF-16 text does, expected UTF-8")
	}
	body := strings.TrimPrefix(content, byteOrderMark)
	prefix, newline := content[:len(content)-len(body)], "\n"
	if line, _, _ := strings.Cut(body, "\n"); strings.HasSuffix(line, "\r") {
		newline = "\r\n"
	}
	lacksFinalNewline := body != "" && !strings.HasSuffix(body, "\n")
	if lacksFinalNewline {
		body += newline
	}
	lines := slices.Collect(strings.Lines(body))
	// Both blocks are checked first, so that an error has the line numbers of content.
	if _, _, err := firstBlock.findLines(lines); err != nil {
		return "", err
	}
	for _, name := range []block{lastBlock, firstBlock} {
		begin, end, err := name.findLines(lines)
		if err != nil {
			return "", err
		}
		if end == 0 && name == lastBlock {
			begin, end = len(lines), len(lines)
		}
		var replacement []string
		if len(contents[name]) > 0 {
			// "Host *" makes the options that follow the block apply to all hosts.
			replacement = slices.Concat([]string{name.formatBeginMarker() + " (written by 'ovgate config-ssh'; changes inside are overwritten)"},
				contents[name], []string{"Host *", name.formatEndMarker()})
		}
		for index := range replacement {
			replacement[index] += newline
		}
		if name == lastBlock && replacement != nil {
			lines = slices.Replace(lines, begin, end, replacement...)
			continue
		}
		var separator []string
		if end > begin && joinsSections(lines[:begin], lines[end:]) {
			separator = []string{"Host *" + newline}
		}
		lines = slices.Concat(replacement, lines[:begin], separator, lines[end:])
	}
	if body = strings.Join(lines, ""); lacksFinalNewline {
		body = strings.TrimSuffix(body, newline)
	}
	return prefix + body, nil
}

// joinsSections reports whether following starts with options for all hosts, which the last section of preceding
// would take if the block between them were removed.
func joinsSections(preceding, following []string) (endsInSection bool) {
	for _, line := range preceding {
		if keyword, arguments := splitLine(line); keyword == "host" || keyword == "match" {
			endsInSection = !slices.Equal(arguments, []string{"*"})
		}
	}
	for _, line := range following {
		if keyword, _ := splitLine(line); keyword != "" {
			return endsInSection && keyword != "host" && keyword != "match"
		}
	}
	return false
}

// RemoveBlocks returns content without the managed blocks.
func RemoveBlocks(content string) (string, error) { return replaceBlocks(content, nil) }
