#!/usr/bin/env bash
# Writes the archives and the Debian package. `make dist` runs it in the repository's root, with
# VERSION, LDFLAGS, DIST, ARCH, CLIENT_PLATFORMS and NFPM set.
set -euo pipefail

mkdir -p "$DIST"
output=$(cd "$DIST" && pwd)
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

# A Debian version starts with a digit, and a hyphen in it would start a revision.
PACKAGE_VERSION=${VERSION#v}
[[ $VERSION == v[0-9]* ]] || PACKAGE_VERSION=0.0.0+$VERSION
export PACKAGE_VERSION=${PACKAGE_VERSION//-/+}

# build_archive OS ARCH PACKAGES [FILE...] leaves the archive's content in $STAGE.
build_archive() {
  local name=ovgate_${PACKAGE_VERSION}_$1_$2
  export STAGE=$staging/$name
  CGO_ENABLED=0 GOOS=$1 GOARCH=$2 go build -trimpath -ldflags "-s -w $LDFLAGS" -o "$STAGE/" "$3"
  cp -R README.md CHANGELOG.md docs "${@:4}" "$STAGE"
  if [[ $1 == windows ]]; then
    rm -f "$output/$name.zip"
    (cd "$staging" && zip -qr "$output/$name.zip" "$name")
  else
    tar -C "$staging" --owner=0 --group=0 -czf "$output/$name.tar.gz" "$name"
  fi
}

build_archive linux "$ARCH" ./cmd/... deploy/systemd deploy/libvirt deploy/monitoring deploy/guest
"$NFPM" package --config deploy/package/nfpm.yaml --packager deb --target "$output/"
for platform in $CLIENT_PLATFORMS; do
  build_archive "${platform%/*}" "${platform#*/}" ./cmd/ovgate
done
cd "$output" && sha256sum ovgate_"$PACKAGE_VERSION"_* >SHA256SUMS
