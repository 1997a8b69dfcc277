#!/bin/sh
# After `./tern up --ovs 4`, as root: boots a guest, which gets its address by DHCP and pings the
# outside. The guest and the outside are network namespaces, which are removed at the end.
# It needs udhcpc and ping.
set -eu
cd "$(dirname "$0")/.."
guest=tern-guest-$$ outside=tern-outside-$$

vsctl() {
  switch=$1
  shift
  OVS_RUNDIR=${TERN_DIR:-$PWD/.tern}/ovs/$switch ovs-vsctl "$@"
}

# plug NAMESPACE SWITCH DEVICE LABEL gives a new namespace an interface on a switch.
plug() {
  ip netns add "$1"
  vsctl "$2" add-port br-int "$3" -- set interface "$3" type=tap external_ids:iface-id="$4"
  ip link set "$3" netns "$1"
  ip -n "$1" link set "$3" name eth0
}

unplug() {
  vsctl hv-0 --if-exists del-port "vm$$"
  vsctl hv-3 --if-exists del-port "out$$"
  ip netns delete "$guest"
  ip netns delete "$outside"
}
trap unplug EXIT

field() {
  ./tern get port shop/web-1 -o yaml | sed -n "s/^ *$1: \"\{0,1\}\([^\"]*\).*/\1/p"
}

./tern apply -f examples/three-tier.yaml --wait >/dev/null
./tern apply -f examples/way-out.yaml --wait

plug "$outside" hv-3 "out$$" uplink/public
ip -n "$outside" address add 203.0.113.1/24 dev eth0
ip -n "$outside" link set eth0 up

plug "$guest" hv-0 "vm$$" "$(field iface_id)"
ip -n "$guest" link set eth0 address "$(field mac)" up
./tern get port shop/web-1 --wait-up

# udhcpc's own script would also rewrite this machine's resolv.conf.
ip netns exec "$guest" udhcpc -fnq -i eth0 -O mtu -s "$PWD/examples/take-lease.sh"
ip netns exec "$guest" ping -c 3 203.0.113.1
./tern trace shop/web-1 203.0.113.1
