#!/bin/bash
# Records COMMIT.tar.gz beside this script, with the programs of that release. Run it once for each release, as root:
#
#   unshare --net test/upgrade/testdata/record.sh COMMIT
#
# It needs jq and QEMU. The archive's keys and tokens belong to no real cluster.
set -euo pipefail
commit=$1 output_directory=$(realpath "$(dirname "$0")") work_directory=$(mktemp -d)
fixture=$work_directory/fixture
export PATH=$work_directory/bin:$PATH OVGATE_SIM_DIR=$work_directory/cluster OVGATE_CONFIG=$work_directory/cluster/admin.yaml
trap 'jobs -p | xargs -r kill; ovgate-sim down; rm -rf "$work_directory"' EXIT
git -C "$output_directory/../../.." archive "$commit" | tar -x -C "$work_directory"
cd "$work_directory"
go build -buildvcs=false -o bin/ ./cmd/...
ip link set lo up
mkdir -p "$fixture/listings"

ovgate-sim up --detach --publish --controls 1 --gateways 2 --hosts 3
ovgate-sim vm create web --host host-0
ovgate-sim vm create db --host host-0
ovgate-sim vm migrate db --to host-1
ovgate tenant create acme
ovgate overlay create prod --tenant acme --cidr 10.1.0.0/24 --vni 5001
printf '%s\n' provider_id,name,tenant,overlay,address,host i-1,app,acme,prod,10.1.0.5,host-2 i-2,unplaced,acme,prod,, i-3,deleted,acme,prod,, | ovgate vm import -
ovgate vm delete deleted --tenant acme
ovgate token create --tenant demo --user alice --vm web >"$fixture/member-token"
ovgate token create --tenant acme --user bob --role admin --ttl 876000h >/dev/null
ovgate service create private --tenant acme --overlay prod --port 80 --backend app
ovgate service create public --tenant demo --overlay default --port 7 --backend db
ovgate service publish public --tenant demo --public-port 20001 --allow 203.0.113.0/24 --proxy-protocol
ovgate gateway drain gateway-1

# host-0 has an open connection, and host-2 follows a QEMU process.
ovgate connect web 7 --tenant demo < <(echo open; sleep 20) &
mapfile -t host_flags < <(ovgate-sim node flags host-2)
ovgate-sim node kill host-2
ovgated host "${host_flags[@]}" --api-socket agent.sock &
qemu-system-x86_64 -nodefaults -display none -qmp unix:qmp.sock,server,nowait \
  -netdev tap,id=net,ifname=vnet0,script=no,downscript=no -device virtio-net-pci,netdev=net,mac=52:54:00:12:34:56,romfile= &
qemu_pid=$!
sleep 3
ip link set vnet0 up
ovgated host attach "$(ovgate vm list -o json | jq -r '.[] | select(.name == "app").id')" --api-socket agent.sock \
  --vni 5001 --address 10.1.0.5 --pid "$qemu_pid" --qmp "$PWD/qmp.sock" --tap vnet0 --mac 52:54:00:12:34:56
sleep 3
timeout 60 sh -c 'until ovgate vm list -o json | jq -e ".[] | select(.name == \"app\").state == \"running\"" >/dev/null; do sleep 1; done'

for kind in tenant overlay vm token service host lease; do
  ovgate "$kind" list -o json >"$fixture/listings/$kind.json"
done
ovgate backup "$fixture/backup"
ovgate-sim node flags control-0 | grep -v -e --credentials -e --data-dir >"$fixture/control-flags"
ovgate-sim node kill control-0
cp -r cluster/credentials cluster/data "$fixture"
tar -C "$fixture" -c . | gzip -9 >"$output_directory/$commit.tar.gz"
