# The layout of `internal/`

## Problem

`internal/` had 32 flat entries. The list did not show which packages are a daemon's parts, which all nodes share, and which are plumbing. The linter's import rules named packages one by one, so a new package was covered by none.

## Options

| Option | Result |
| --- | --- |
| Keep the flat list, with a table in the docs | The table existed. It did not help the linter, or a reader of the directory listing. |
| Group by role: `protocol`, `cluster`, `net`, `util`, and each daemon with its parts | 12 entries. Only import paths changed. Chosen. |

The import rules now match directories, so a new package falls under its group's rule.

## A wrong guess

The plan put `enrollment` under `cluster`, so that the CLI would import nothing from `control`. The linter refused that at once: `enrollment` creates the store's first token with `control/directory`. It stays in `control`. That refusal also showed that the rewritten rules match. A pattern that matches no file fails silently, so nine of the rules were then tried with a forbidden import each, and all refused it.
