#!/bin/sh
# The part of tern-attach that takes a bridge from OVN, and gives it back.
# shellcheck disable=SC2154

ofctl() {
  ovs-ofctl --timeout=60 -O OpenFlow15 "$@"
}

host_setting() {
  vsctl --if-exists get open_vswitch . "external_ids:$1" | tr -d '"'
}

# usage: rename_setting OLD NEW
rename_setting() {
  value=$(host_setting "$1")
  [ -z "$value" ] || vsctl remove open_vswitch . external_ids "$1" -- set open_vswitch . "external_ids:$2=\"$value\""
}

# usage: having TABLE KEY. Prints the names of the rows with that external id.
having() {
  vsctl --bare --columns=name find "$1" "external_ids:$2!=\"\"" | grep . || true
}

on_bridge() {
  grep -xF "$(vsctl list-ports "$bridge")" || true
}

# usage: edit_each TEMPLATE NAME... Makes one transaction, with each name in the place of NAME.
edit_each() {
  template=$1 && shift
  [ $# = 0 ] || printf '%s\n' "$@" | sed "s|.*|-- $(echo "$template" | sed 's/NAME/\&/g')|" | xargs ovs-vsctl --timeout=60
}

is_ovns() {
  ovn_bridge=$(host_setting ovn-bridge)
  [ -n "$(host_setting ovn-remote)" ] && [ "${ovn_bridge:-br-int}" = "$bridge" ]
}

require_ovn_stopped() {
  ! ss -Hxp | grep -q '"ovn-controller"' || fail "stop ovn-controller first, or it would write its rules again. Nothing was changed"
}

# The three files, as set-ssl takes them.
former_ssl() {
  vsctl --format=csv --data=bare --no-headings --columns=private_key,certificate,ca_cert list ssl
}

# usage: clear_tables LAST
clear_tables() {
  seq -f 'delete table=%g' 0 "$1" | ofctl --bundle add-flows "$bridge" -
  ofctl del-groups "$bridge"
  ofctl del-meters "$bridge"
}

# Without its Geneve option, this host drops what those send that are still OVN's. Their networks' keys mean others here.
remove_ovn() {
  clear_tables 239 # The agent's follow.
  ofctl del-tlv-map "$bridge"
  patches=$({ having port ovn-localnet-port && having port ovn-l2gateway-port; } | on_bridge)
  peers=$(for patch in $patches; do vsctl --if-exists get interface "$patch" options:peer; done | tr -d '"')
  # shellcheck disable=SC2046,SC2086
  edit_each '--if-exists del-port NAME' $(having port ovn-chassis-id | on_bridge) $patches $peers
  # shellcheck disable=SC2046
  edit_each "br-set-external-id $bridge NAME" $(vsctl br-get-external-id "$bridge" | grep -o '^ct-zone-[^=]*')
  # shellcheck disable=SC2046
  edit_each 'remove interface NAME external_ids ovn-installed ovn-installed-ts' $(having interface ovn-installed)
  # Last, so that a run that fails can be repeated. An ovn-controller that starts at the next boot then finds no database.
  rename_setting ovn-remote tern-former-ovn-remote
}

remove_tern() {
  vsctl br-exists "$bridge" || fail "there is no bridge $bridge"
  [ -n "$(vsctl --if-exists get interface tern-tunnel name)" ] || fail "$bridge is not Tern's. Nothing was changed"
  "$bin/tern-agent" stop "$bridge"
  vsctl del-controller "$bridge"
  lift_limits
  for port in "$bridge" $(vsctl list-ports "$bridge"); do ovs-ofctl mod-port "$bridge" "$port" flood 2>/dev/null || true; done
  clear_tables 253 # Guests lose their traffic from here on.
  announce_to_guests
  feeders=$(vsctl list-ports "$bridge" | grep -xE 'tern_[0-9]+' || true)
  # shellcheck disable=SC2086
  edit_each '--if-exists del-port NAME' tern-services $feeders
  for feeder in $feeders; do ip link delete "$feeder" 2>/dev/null || true; done
  ssl=$(host_setting tern-former-ssl)
  [ -z "$ssl" ] || echo "$ssl" | tr , '\n' | xargs -d '\n' ovs-vsctl remove open_vswitch . external_ids tern-former-ssl -- set-ssl
  rename_setting tern-former-ovn-remote ovn-remote
  vsctl clear bridge "$bridge" flood_vlans -- del-port tern-tunnel
  echo "$bridge has no rules now. Start its next controller."
}

lift_limits() {
  # shellcheck disable=SC2046
  edit_each 'set interface NAME ingress_policing_rate=0 ingress_policing_burst=0 ingress_policing_kpkts_rate=0 ingress_policing_kpkts_burst=0 -- remove interface NAME external_ids tern-limits' \
    $(having interface tern-limits | on_bridge)
  for qos in $(vsctl --bare --columns=_uuid find qos 'external_ids:tern-limits!=""'); do
    # shellcheck disable=SC2046
    edit_each 'clear port NAME qos' $(vsctl --bare --columns=name find port qos="$qos" | on_bridge)
  done
}

check_announcements() {
  [ -n "$announce" ] || return 0
  [ -f "$announce" ] || fail "cannot read $announce"
  ! tr -d '\r' <"$announce" | grep -qvxE '([A-Za-z0-9_.:-]+ ([0-9a-f]{2}){14,})?' ||
    fail "$announce is not what 'neutron-tern announcements' prints. Nothing was changed"
}

announce_to_guests() {
  [ -n "$announce" ] || return 0
  vsctl --format=csv --data=bare --no-headings --columns=name,ofport,external_ids find interface 'ofport>0' |
    sed -nE 's/^([^,]*),([0-9]+),(.*[ "])?iface-id=([^ "]*).*/\1 \2 \4/p' |
    awk -v ports="$(vsctl list-ports "$bridge" | xargs)" -v file="$announce" '
      index(" " ports " ", " " $1 " ") { number[$3] = $2 }
      END { while ((getline <file) > 0) { sub(/\r/, ""); if ($1 in number) print "packet-out in_port=controller packet=" $2 " actions=output:" number[$1] } }' |
    ofctl bundle "$bridge" -
}
