package sshconfig

import (
	"maps"
	"os/exec"
	"strconv"
	"strings"
)

// optionsWithValue has the letters of the options of ssh that take a value.
const optionsWithValue = "BDEFIJLOPQRSWbceilmopw"

// TakesNextArgument reports whether word, which has options of ssh, ends with one whose value is the next argument.
func TakesNextArgument(word string) bool {
	return strings.IndexAny(word, optionsWithValue) == len(word)-1
}

// parseOptions returns the number of words in the complete options that start arguments, and the last value of each option's letter.
func parseOptions(arguments []string) (wordCount int, values map[byte]string) {
	values = map[byte]string{}
	for wordCount < len(arguments) {
		word := arguments[wordCount]
		if !strings.HasPrefix(word, "-") || word == "-" || word == "--" {
			break
		}
		index := strings.IndexAny(word, optionsWithValue)
		value := word[index+1:]
		if TakesNextArgument(word) {
			if wordCount+1 == len(arguments) {
				break
			}
			wordCount++
			value = arguments[wordCount]
		}
		if index >= 0 {
			values[word[index]] = value
		}
		wordCount++
	}
	return wordCount, values
}

// parseCommandLine returns the last value of each option's letter, before or after the destination.
func parseCommandLine(arguments []string) map[byte]string {
	wordCount, values := parseOptions(arguments)
	if wordCount < len(arguments) && arguments[wordCount] != "--" {
		_, laterValues := parseOptions(arguments[wordCount+1:])
		maps.Copy(values, laterValues)
	}
	return values
}

// CountAttempts returns the option ConnectionAttempts if the arguments that follow vm name it, or else 0.
func CountAttempts(vm string, arguments []string) (count int) {
	if strings.Contains(strings.ToLower(strings.Join(arguments, " ")), "connectionattempts") {
		count, _ = strconv.Atoi(querySettings(append([]string{vm + HostSuffix}, arguments...)...)["connectionattempts"]) // ssh reports an invalid value.
	}
	return count
}

// querySettings returns the settings that ssh would use with arguments. If ssh refuses the arguments
// there are none, and it does so again in the real run.
func querySettings(arguments ...string) map[string]string {
	settings, _ := queryProgramSettings("ssh", "", arguments)
	return settings
}

// queryProgramSettings runs program in directory, unless that is empty.
func queryProgramSettings(program, directory string, arguments []string) (map[string]string, error) {
	command := exec.Command(program, append([]string{"-G"}, arguments...)...)
	command.Dir = directory
	output, err := command.Output()
	settings := map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), " ")
		settings[name] = value
	}
	return settings, err
}
