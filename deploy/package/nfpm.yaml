# build.sh sets the variables.
name: ovgate
arch: ${ARCH}
version: ${PACKAGE_VERSION}
version_schema: none
section: net
priority: optional
maintainer: The ovgate authors <maintainers@ovgate.invalid>
homepage: https://github.com/ovgate/ovgate
description: |
  ingress gateway fleet whose sessions survive live migrations
  This package has the client (ovgate), the daemons (ovgated) and the
  simulator (ovgate-sim). It starts, stops and restarts no daemon.
depends: [passwd]
umask: 0o022
contents:
  - {src: "${STAGE}/ovgate*", dst: /usr/bin/, expand: true}
  - {src: deploy/systemd/*.service, dst: /lib/systemd/system/}
  # Not a conffile: a hook that outlasted its ovgated would fail each migration of a domain with an offer.
  - {src: deploy/libvirt/qemu-hook, dst: /etc/libvirt/hooks/qemu.d/ovgate}
  - {src: deploy/monitoring/, dst: /usr/share/ovgate/monitoring/}
  - {src: deploy/guest/, dst: /usr/share/ovgate/guest/}
  - {src: "*.md", dst: /usr/share/doc/ovgate/}
  - {src: docs/*.md, dst: /usr/share/doc/ovgate/}
  - {dst: /etc/ovgate, type: dir}
scripts:
  postinstall: deploy/package/postinstall.sh
deb:
  compression: gzip
