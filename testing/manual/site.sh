# shellcheck shell=bash disable=SC2154,SC2034
# The hosts of a run, and what an operator or a fault does to them.
set -E
trap 'echo "failed in ${FUNCNAME[*]:-main}: $BASH_COMMAND" >&2' ERR

mount -t tmpfs tmpfs /run
printf '127.0.0.1 localhost %s\n' "$(hostname)" >hosts
for n in {1..16}; do echo "192.0.2.$n ctl$n" >>hosts; done
mount --bind hosts /etc/hosts
ip link set lo up
ip link add lan up type bridge
ip address add 192.0.2.100/24 dev lan

# By host: a process in its namespaces, and its cluster file.
declare -A holder cluster_file
last_host=0 last_hypervisor=17 changes=0

on() { nsenter -t "${holder[$1]}" -m -n --wd="$WORK/$1" bash -euo pipefail -c "$2"; }
boot() {
  mkdir -p "$1/files"
  unshare --net --mount sleep infinity &
  holder[$1]=$! cluster_file[$1]=deployment.json
  until [[ $(cat "/proc/$!/comm") == sleep ]]; do sleep 0.01; done
  ip link add "$1" up master lan type veth peer name eth0 netns $!
  on "$1" "ip link set lo up; ip link set eth0 up; ip address add 192.0.2.${1//[a-z]/}/24 dev eth0
    for folder in /run /opt /var/lib /var/log /dev/shm; do mount -t tmpfs tmpfs \$folder; done
    cp -a /etc /run/etc; mount --bind /run/etc /etc"
}

# The names in some lists of the cluster file, and then one node's particulars.
nodes() { jq -r "(${1:-.inputs, .logical, .chassis})[].name" prod/deployment.json; }
about() { jq -r --arg name "$1" "(.inputs, .logical, .chassis)[] | select(.name == \$name) | $2" prod/deployment.json; }
host() { about "$1" .host; }
address() { about "$1" '"\(.host):\(.port)"'; }
hosts() { jq -r '[(.inputs, .logical, .chassis)[].host] | unique[]' prod/deployment.json; }
edit() { jq "$2" "$1" >edited && mv edited "$1"; }

# usage: units VERB NODE...
units() { for node in "${@:2}"; do on "$(host "$node")" "systemctl $1 tern-${node%-*}@$node"; done; }
all_units() { mapfile -t names < <(nodes "${2:-}") && units "$1" "${names[@]}"; }
in_data() { on "$(host "$1")" "cd /var/lib/tern; ${2//NAME/$1}"; }
forget_notes() { for node in "$@"; do on "$(host "$node")" 'rm -rf /dev/shm/*'; done; }
power_off() { units halt "$@" && forget_notes "$@"; }
power_off_all() { mapfile -t names < <(nodes) && power_off "${names[@]}"; }
reboot_all() { power_off_all && all_units start; }

quietly() { "$@" >>logs/operator.log 2>&1 || { tail -5 logs/operator.log >&2 && false; }; }
within() { local end=$((SECONDS + 90)); until "$@" >logs/last 2>&1; do ((SECONDS < end)) || { cat logs/last; return 1; }; sleep 0.3; done; }
status() { tern status -o json | tee logs/status.json | jq -e "$1"; }
healthy() { status '.leader and all(.nodes[]; .healthy) and .lagging_switches == []'; }
ask() { curl -fsm 2 --cacert prod/tls/ca.pem "https://$(address "$1")/$2"; }
ready() { ask "$1" readyz; }
says() { ask "$1" status | grep "$2"; }
leader() { for node in $(nodes .inputs); do ! says "$node" '"leader"[,}]' >/dev/null || echo "$node"; done; }
# Of three members, one misses a change and another stops, so that only this one can be elected.
make_leader() {
  local others other
  mapfile -t others < <(nodes .inputs | grep -vx "$1")
  [[ ${#others[@]} == 2 && $(leader) != "$1" ]] || return 0
  units stop "${others[0]}"
  quietly tern apply -f - <<<"{kind: tenant, name: missed-$SECONDS}"
  units stop "${others[1]}"
  for other in "${others[@]}"; do units start "$other" && within ready "$other"; done
  echo "$(leader) leads"
}
# The alert for a missing layer goes by the least that any input controller counts.
served() {
  local layer node counts
  for layer in logical chassis; do
    counts=$(for node in $(nodes .inputs); do ask "$node" metrics | grep "^tern_input_unserved_${layer}_shards" || true; done)
    echo "$counts"
    [[ -z $counts ]] || grep -q ' 0.0$' <<<"$counts" || return
  done
}
works() {
  within healthy
  within served
  rm -f excused-delay
  changes=$((changes + 1))
  quietly tern apply --wait -f - <<<"{kind: port, tenant: shop, name: p$changes, subnet: web, switch: hv-17}"
  echo "ok, at $SECONDS s: $1"
}

# The block of a page that has these words, for the host with this number. Then any further edits.
block() {
  local n=${3:-1}
  awk -v words="$2" '/^ *```/ { if (open && index(text, words)) { printf "%s", text; exit } open = !open; text = ""; next }
    open { text = text $0 "\n" }' "${pages:-release}/docs/$1.md" |
    sed -E "s/(input|logical|chassis)-0/\1-$((n - 1))/g; ${4:-}" | grep .
}

# Under --kill, a controller of each layer crashes at some moment of the next second.
mishap() {
  [[ $kills ]] || return 0
  local victims layer
  mapfile -t victims < <(leader)
  for layer in .logical .chassis; do
    mapfile -t names < <(nodes $layer)
    victims+=("${names[RANDOM % ${#names[@]}]}")
  done
  moment=0.$((RANDOM % 80 + 10))
  echo "killing ${victims[*]} in $moment s" >>logs/operator.log
  { sleep "$moment" && units kill "${victims[@]}"; } &
  killer=$! moment=0.$((RANDOM % 80 + 10))
}
after_mishap() { [[ -z $kills || -z $killer ]] || { wait "$killer" && killer=''; }; }

# Under --kill the commands are killed too. Given again, they must succeed. One that is for a single member waits until that runs again.
operator() {
  mishap
  if [[ -z $kills ]] || ! (timeout -s KILL "$moment" bash -euc "$1" && :) >>logs/operator.log 2>&1; then
    [[ -z ${addressee:-} ]] || { after_mishap && within ask "$addressee" status; }
    quietly bash -euc "$1"
  fi
  after_mishap
}
as_operator() { local commands && commands=$(block "$@") && operator "$commands"; }

hand_authority() { if [[ -e prod/tls/ca.revoking ]]; then cp prod/tls/ca.revoking "$1/files/ca.pem"; else cp prod/tls/ca.pem "$1/files"; fi; }
hand_over() {
  cp prod/deployment.json "$1/files"
  hand_authority "$1"
  for node in $(nodes); do [[ $(host "$node") != "$1" ]] || cp "prod/tls/$node".{pem,key} "$1/files"; done
}
copy_certificates() { for to in $(hosts); do hand_over "$to" && on "$to" 'install -m 600 -o tern files/*.pem files/*.key /etc/tern/tls/'; done; }
copy_cluster_file() { for to in $(hosts); do hand_over "$to" && on "$to" "install -m 644 files/deployment.json /etc/tern/${cluster_file[$to]}"; done; }
tell_clients() { edit prod/cluster.json ".api = $(jq '[.inputs[] | "https://\(.host):\(.port)"]' prod/deployment.json)"; }
# The caches were made once, for the operator.
caches() { printf %s "s#^(.*)/libexec/make-cache#cp -a $WORK/first/cache-* \\1; cp -a $WORK/release/cache-* \\1#"; }
install_on() {
  boot "$1"
  hand_over "$1"
  on "$1" "$(block operations useradd 1 "s#tern-VERSION[^ ]*#$installed#; $(caches)")"
}
restart_in_turn() {
  local each
  for each in $(nodes "${1:-}"); do
    units restart "$each"
    within ready "$each"
  done
}
