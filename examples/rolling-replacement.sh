#!/bin/sh
# After `./tern up --ovs 4`, as root: runs the three tiers of balanced.yaml, and replaces every
# member of both balancers while a customer keeps calling. It fails if any request does.
# The guests are network namespaces, which are removed at the end. It needs udhcpc and Python.
set -eu
cd "$(dirname "$0")/.."
guests=

vsctl() {
  switch=$1
  shift
  OVS_RUNDIR=${TERN_DIR:-$PWD/.tern}/ovs/$switch ovs-vsctl "$@"
}

change() {
  echo "{tenant: store, $1}" | ./tern apply -f - --wait >/dev/null
}

# boot NAME SUBNET GROUP NUMBER [FIELDS] starts a guest. Its number gives its switch and its MAC.
boot() {
  host=hv-$(($4 % 4)) device=vm$$-$4 mac=52:54:00:00:00:$4
  change "kind: port, name: $1, subnet: $2, security_groups: [$3], switch: $host, mac: '$mac', iface_id: $device, ${5:-}"
  ip netns add "tern-$$-$1"
  guests="$guests $1:$4"
  vsctl "$host" add-port br-int "$device" -- set interface "$device" type=tap external_ids:iface-id="$device"
  ip link set "$device" netns "tern-$$-$1"
  ip -n "tern-$$-$1" link set "$device" name eth0 address "$mac" up
  ./tern get port "store/$1" --wait-up >/dev/null
  ip netns exec "tern-$$-$1" udhcpc -fnq -i eth0 -O mtu -s "$PWD/examples/take-lease.sh" 2>/dev/null
}

# destroy NAME NUMBER
destroy() {
  [ -e "/run/netns/tern-$$-$1" ] || return 0
  ip netns pids "tern-$$-$1" | xargs -r kill
  vsctl "hv-$(($2 % 4))" --if-exists del-port "vm$$-$2"
  ip netns delete "tern-$$-$1"
}

# serve NAME [URL]
serve() {
  ip netns exec "tern-$$-$1" python3 examples/tier.py serve "$@" &
  until ip netns exec "tern-$$-$1" ss -Hltn | grep -q :8080; do sleep 0.1; done
}

# join TIER NUMBER
join() {
  boot "$1-$2" "$1" "$1" "$2"
  if [ "$1" = web ]; then serve "$1-$2" http://10.0.2.100/; else serve "$1-$2" http://10.0.3.10:8080/; fi
  change "op: patch, kind: load_balancer, name: $1, add_members: [$1-$2]"
}

# replace TIER OLD_NUMBER NEW_NUMBER
replace() {
  join "$1" "$3"
  change "op: patch, kind: load_balancer, name: $1, draining_members: [$1-$2]"
  while sleep 0.2 && ip netns exec "tern-$$-$1-$2" ss -Htn sport :8080 | grep -q .; do :; done
  change "op: patch, kind: load_balancer, name: $1, remove_members: [$1-$2]"
  destroy "$1-$2" "$2"
  change "op: delete, kind: port, name: $1-$2"
  echo "$1-$3 has replaced $1-$2"
}

clean_up() {
  for guest in $guests; do destroy "${guest%:*}" "${guest#*:}"; done
  ./tern delete tenant store --cascade >/dev/null
}

./tern apply -f examples/balanced.yaml --wait >/dev/null
trap clean_up EXIT
trap 'exit 1' INT TERM

boot db db db 30 'ip: 10.0.3.10'
serve db
join app 20
join app 21
join web 10
join web 11
boot customer web customers 40
ip netns exec "tern-$$-customer" python3 examples/tier.py call http://10.0.1.100/ &
customer=$!

replace web 10 12
replace web 11 13
replace app 20 22
replace app 21 23
./tern get load-balancers -t store

kill "$customer"
wait "$customer"
