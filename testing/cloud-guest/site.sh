#!/usr/bin/env bash
# What a story of a cloud guest runs on. Sourcing this moves the script into namespaces of its own,
# which have no route out and end with it. There it has a cluster, and hv-1 and hv-2 with mocks behind them.
set -Eeuo pipefail
trap 'echo "FAILED: $BASH_COMMAND" >&2; exit 1' ERR
root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
image=$(realpath -m "${IMAGE:-$root/target/cloud-guest}")
service_ip=192.0.2.254
export TERN_DIR=/run/tern PATH=$root/target/tern/bin:$PATH:/usr/sbin
if [[ $$ != 1 ]]; then
  "$root/tern" --version >/dev/null
  [[ -e $image/disk ]] || "$root/testing/cloud-guest/build" "$image"
  exec unshare --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi

apply() { tern apply --wait -t shop -f - >/dev/null; }
field() { tern get port "shop/$1" -o json | jq -r ".$2"; }
on() { OVS_RUNDIR=/run/$1 OVS_LOGDIR=/run/$1 ip netns exec "$@"; }

# usage: await SECONDS COMMAND...
await() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < end))
    sleep 0.2
  done
}

# usage: hypervisor NUMBER
hypervisor() {
  local name=hv-$1 id
  id=$(printf %016x "$1")
  mkdir "/run/$name"
  ip netns add "$name"
  ip link add "c$1" up master control type veth peer eth0 netns "$name"
  ip link add "u$1" up master underlay type veth peer eth1 netns "$name"
  on "$name" sh -e >/dev/null <<END
cd /run/$name
ovsdb-tool create db
ovsdb-server db --remote=punix:db.sock --pidfile --detach -vconsole:off
ovs-vswitchd --pidfile --detach -vconsole:off --log-file --disable-system-route
ovs-vsctl add-br br-phy -- set bridge br-phy datapath_type=netdev -- add-port br-phy eth1
ip link set eth1 arp off
for device in lo eth0 eth1 br-phy; do ip link set \$device up; done
ip address add 198.18.0.$1/24 dev eth0
ip address add 198.51.100.$1/24 dev br-phy
until ovs-appctl ovs/route/add 198.51.100.0/24 br-phy; do sleep 0.1; done
END
  on "$name" tern-attach --no-tls --datapath-type netdev --datapath-id "$id" \
    --metadata http://198.18.0.254:8775 --metadata-secret /run/secret --resolvers 198.18.0.254 >/dev/null
  apply <<<"{kind: switch, name: $name, address: 'tcp:198.18.0.$1:6653', datapath_id: '$id', tunnel_ip: 198.51.100.$1}"
}

# usage: plug SWITCH DEVICE LABEL
plug() {
  on "$1" ovs-vsctl add-port br-int "$2" -- set interface "$2" external_ids:iface-id="$3"
  ip -n "$1" link set "$2" up
}

# usage: host NAME LABEL MAC ADDRESS     It is a namespace on hv-1.
host() {
  ip netns add "$1"
  ip -n "$1" link add eth0 up address "$3" mtu 1450 type veth peer "$1" netns hv-1
  on "$1" ethtool -K eth0 tx off >/dev/null
  ip -n "$1" address add "$4" dev eth0
  plug hv-1 "$1" "$2"
}

# Applies the manual's example, and gives the compute service what it knows of the instance.
tenant() {
  {
    cat "$root/examples/cloud-guest.yaml"
    echo "- {op: patch, kind: subnet, name: web, service_ip: $service_ip}"
  } | apply
  host outside uplink/public 02:00:00:00:00:01 203.0.113.1/24
  host db "$(field db iface_id)" "$(field db mac)" "$(field db ip)/24"
  local data
  data=/run/compute/$(field vm instance_id)/openstack/latest
  mkdir -p "$data"
  ssh-keygen -q -t ed25519 -N '' -f /run/key
  jq -n --arg id "$(field vm instance_id)" --rawfile key /run/key.pub \
    '{uuid: $id, hostname: "web-1", public_keys: {own: $key}}' >"$data/meta_data.json"
  printf '#cloud-config\nwrite_files: [{path: /etc/greeting, content: hello}]\n' >"$data/user_data"
}

make_disk() {
  cp --sparse=always "$image/disk" /run/disk
  cat >/run/cloud.cfg <<END
datasource_list: [OpenStack]
datasource: {OpenStack: {metadata_urls: ["http://$service_ip"]}}
locale: false
ssh_genkeytypes: [ed25519]
END
  debugfs -w -R 'write /run/cloud.cfg /etc/cloud/cloud.cfg.d/99-tern.cfg' /run/disk &>/dev/null
}

# usage: boot SWITCH [QEMU_OPTION...]
# The user-space datapath needs csum=off. QEMU 7.2 can crash an emulated guest of a round size when it migrates.
boot() {
  ip -n "$1" tuntap add tap0 mode tap
  plug "$1" tap0 "$(field vm iface_id)"
  on "$1" qemu-system-x86_64 -nodefaults -display none -daemonize -accel tcg -smp 2 -m 393224k \
    -kernel "$image/kernel" -initrd "$image/initrd" -append 'root=/dev/vda rw console=ttyS0 quiet mitigations=off' \
    -drive file=/run/disk,format=raw,if=virtio -serial "file:/run/$1/console" -device virtio-rng-pci \
    -smbios 'type=1,product=OpenStack Nova' -monitor "unix:/run/$1/monitor,server,nowait" \
    -netdev tap,id=net,ifname=tap0,script=no,downscript=no \
    -device "virtio-net-pci,netdev=net,romfile=,mac=$(field vm mac),csum=off" "${@:2}"
}

# usage: [AT=ADDRESS] guest COMMAND
guest() {
  on outside ssh -qF /dev/null -i /run/key -o IdentityAgent=none -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10 \
    -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null "debian@${AT:-203.0.113.10}" "$@"
}

monitor() { echo "$1" | socat -t 0.3 - unix:/run/hv-1/monitor; }
migrated() { [[ $(monitor 'info migrate') = *completed* ]]; }

migrate() {
  apply <<<'{op: patch, kind: port, name: vm, migrating_to: hv-2}'
  boot hv-2 -incoming unix:/run/incoming "$@"
  monitor 'migrate -d unix:/run/incoming' >/dev/null
  await 120 migrated
  apply <<<'{op: patch, kind: port, name: vm, switch: hv-2}'
}

mount -t tmpfs run /run
mount -t tmpfs shm /dev/shm
trap '[[ $? = 0 ]] || tail -n 15 /run/hv-?/{console,tern-agent.log} /run/mocks.log >&2' EXIT
ip link set lo up
for bridge in control underlay; do ip link add $bridge up type bridge; done
ip address add 198.18.0.254/24 dev control
echo "$RANDOM$RANDOM" >/run/secret
python3 "$root/testing/hypervisor/mocks.py" 198.18.0.254 8775 53 /run/secret /run/compute &>/run/mocks.log &
tern up --small --inputs 1 --logical 1 --chassis 1 --switches 0 >/dev/null
hypervisor 1
hypervisor 2
tenant
make_disk
