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
        decisions:
          files:
            - "**/internal/bytequeue/*.go"
            - "**/internal/frame/*.go"
            - "**/internal/liveness/*.go"
            - "**/internal/model/*.go"
            - "**/internal/packet/*.go"
            - "**/internal/gateway/session/*.go"
            - "**/internal/tcp/*.go"
            - "**/internal/timerwheel/*.go"
            - "**/internal/control/directory/*.go"
            - "**/internal/gateway/locator/*.go"
            - "**/internal/gateway/path/*.go"
            - "**/internal/host/conntrack/*.go"
            - "**/internal/host/placement/*.go"
            - "**/internal/host/snoop/*.go"
            - "!$test"
          deny:
            - {pkg: net$, desc: this package does no I/O}
            - {pkg: net/http, desc: this package does no I/O}
            - {pkg: os, desc: this package does no I/O}
            - {pkg: syscall, desc: this package does no I/O}
            - {pkg: golang.org/x/sys, desc: this package does no I/O}
        libraries:
          files:
            - "**/internal/**"
            - "!**/internal/broker/**"
            - "!**/internal/cli/**"
            - "!**/internal/control/**"
            - "!**/internal/gateway/**"
            - "!**/internal/host/**"
            - "!**/internal/sim/**"
            - "!$test"
          deny:
            - {pkg: github.com/ovgate/ovgate/client, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/broker, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/cli, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: a shared package imports no daemon and no client}
        control:
          files:
            - "**/internal/broker/**"
            - "**/internal/control/**"
            - "**/internal/store/**"
            - "!$test"
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: daemons meet only over the network}
        gateway:
          files:
            - "**/internal/gateway/**"
            - "!$test"
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/broker, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/store, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: daemons meet only over the network}
        host:
          files:
            - "**/internal/host/**"
            - "!$test"
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/broker, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/store, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: daemons meet only over the network}
        host-parts:
          files: ["**/internal/host/*/*.go", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host$, desc: the daemon is above its parts}
        host-datapath:
          files: ["**/internal/host/{datapath,placement,statefile,conntrack,snoop,tap}/*.go"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host/libvirt, desc: the data path knows no hypervisor}
            - {pkg: github.com/ovgate/ovgate/internal/host/qemu, desc: the data path knows no hypervisor}
            - {pkg: github.com/ovgate/ovgate/internal/feed, desc: the control plane is never in the data path}
        host-hypervisors:
          files: ["**/internal/host/{libvirt,qemu}/*.go"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host/datapath, desc: a hypervisor's events go through the daemon}
        etcd:
          files:
            - "!**/internal/store/**"
            - "!**/internal/control/mirror/**"
            - "!$test"
          deny:
            - {pkg: go.etcd.io, desc: only the store and its mirror use etcd}
        store:
          files: ["!**/internal/control/**", "!**/internal/store/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/store, desc: only control nodes open the store}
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
