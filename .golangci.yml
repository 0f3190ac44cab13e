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
          files: ["**/client/*.go", "**/cmd/ovgate/*.go", "**/internal/cli/**", "!$test"]
          deny:
            - {pkg: go.etcd.io, desc: the client does not import etcd}
            - {pkg: gvisor.dev, desc: the client does not import gVisor}
        decisions:
          files:
            - "**/internal/util/bytequeue/*.go"
            - "**/internal/protocol/frame/*.go"
            - "**/internal/cluster/liveness/*.go"
            - "**/internal/model/*.go"
            - "**/internal/protocol/packet/*.go"
            - "**/internal/protocol/stream/*.go"
            - "**/internal/gateway/session/*.go"
            - "**/internal/gateway/tcp/*.go"
            - "**/internal/util/timerwheel/*.go"
            - "**/internal/control/directory/*.go"
            - "**/internal/gateway/health/*.go"
            - "**/internal/gateway/locator/*.go"
            - "**/internal/gateway/overflow/*.go"
            - "**/internal/gateway/path/*.go"
            - "**/internal/gateway/tenancy/*.go"
            - "**/internal/gateway/transfer/*.go"
            - "**/internal/host/datapath/conntrack/*.go"
            - "**/internal/host/placement/*.go"
            - "**/internal/host/datapath/snoop/*.go"
            - "!$test"
          deny:
            - {pkg: net$, desc: this package does no I/O}
            - {pkg: net/http, desc: this package does no I/O}
            - {pkg: os, desc: this package does no I/O}
            - {pkg: syscall, desc: this package does no I/O}
            - {pkg: golang.org/x/sys, desc: this package does no I/O}
        libraries:
          files: ["**/internal/{cluster,daemon,model,net,protocol,util,version}/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/client, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/cli, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: a shared package imports no daemon and no client}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: a shared package imports no daemon and no client}
        control:
          files: ["**/internal/control/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: daemons meet only over the network}
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/host, desc: daemons meet only over the network}
        host:
          files: ["**/internal/host/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/control, desc: daemons meet only over the network}
            - {pkg: github.com/ovgate/ovgate/internal/gateway, desc: daemons meet only over the network}
        host-parts:
          files: ["**/internal/host/*/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host$, desc: the daemon is above its parts}
        host-datapath:
          files: ["**/internal/host/{datapath,placement,statefile}/**"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host/hypervisor/libvirt, desc: the data path knows no hypervisor}
            - {pkg: github.com/ovgate/ovgate/internal/host/hypervisor/qemu, desc: the data path knows no hypervisor}
            - {pkg: github.com/ovgate/ovgate/internal/cluster/feed, desc: the control plane is never in the data path}
        host-hypervisors:
          files: ["**/internal/host/hypervisor/{libvirt,qemu}/*.go"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/host/datapath$, desc: a hypervisor's events go through the daemon}
        etcd:
          files: ["!**/internal/control/{mirror,store}/**", "!$test"]
          deny:
            - {pkg: go.etcd.io, desc: only the store and its mirror use etcd}
        store:
          files: ["!**/internal/control/**", "!$test"]
          deny:
            - {pkg: github.com/ovgate/ovgate/internal/control/store, desc: only control nodes open the store}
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
