version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    errcheck:
      exclude-functions: [crypto/rand.Read]
    depguard:
      rules:
        model:
          files: ["**/internal/model/*.go"]
          deny:
            - {pkg: github.com/ovgate/ovgate, desc: model imports no other package of the project}
        client:
          files: ["**/client/*.go", "**/cmd/ovgate/*.go", "**/internal/cli/*.go", "!$test"]
          deny:
            - {pkg: go.etcd.io, desc: the client does not import etcd}
            - {pkg: gvisor.dev, desc: the client does not import gVisor}
        simulator:
          files: ["!**/internal/sim/**", "!**/cmd/ovgate-sim/**", "!**/test/**", "!**/bench/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/sim, desc: no daemon imports the simulator}
        promises:
          files: ["**/test/promises/**"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal, desc: the independent check uses public interfaces only}
  exclusions:
    generated: lax
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
