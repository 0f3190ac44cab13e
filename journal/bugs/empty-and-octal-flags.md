# `--allow ""` admitted every source, and `--port 0022` meant 18

**Found by** the independent tests of access and of users' reports. An unset shell variable opened a restricted service.

**Cause.** pflag parses an empty value of a list as no element, and integers with Go's base prefixes. The YAML library reads a leading zero as octal too.

**Fix.** `internal/util/strictflag` wraps the flags of a whole command tree, so that a new flag cannot repeat the mistake. `ovgate` refuses an empty value for every list, which replaces the special case of `token create --vm`. Both programs read integer flags as decimal. A configuration file is refused if a leading zero changes a number's value: reading it as decimal would silently move a running node's ports at its upgrade.

**Tests.** `TestMistakesAreOneLineWithACode` and `TestNumbersWithLeadingZerosAreDecimal` in `internal/cli`, and the table of mistakes in `internal/util/configfile`.
