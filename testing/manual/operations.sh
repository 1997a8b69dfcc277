# shellcheck shell=bash disable=SC2154,SC2034,SC2004
# The procedures of docs/operations.md, and a hypervisor's from docs/switches.md.

copy_switch_certificate() { hand_authority "hv$1" && cp "prod/tls/hv-$1".{pem,key} "hv$1/files" && on "hv$1" 'cp files/* /etc/openvswitch'; }

# Takes the hypervisor's number. Its Open vSwitch is real, on a datapath of dummy ports.
attach() {
  local edits
  edits="s/17/$1/g; s/0000000000000011/$(printf %016x "$1")/; s#tern-VERSION[^ ]*#$installed#"
  boot "hv$1"
  on "hv$1" 'mkdir -p /run/openvswitch /var/lib/openvswitch; rm -f /etc/openvswitch/{,.}conf.db*; ovsdb-tool create
    ovsdb-server --remote=punix:/run/openvswitch/db.sock --remote=db:Open_vSwitch,Open_vSwitch,manager_options --pidfile --detach \
      --private-key=db:Open_vSwitch,SSL,private_key --certificate=db:Open_vSwitch,SSL,certificate --ca-cert=db:Open_vSwitch,SSL,ca_cert
    ovs-vsctl --no-wait init
    ovs-vswitchd --enable-dummy=override --disable-system --disable-system-route --pidfile --detach' >>"logs/hv-$1.log" 2>&1
  as_operator switches '--switch hv-17' 1 "$edits"
  copy_switch_certificate "$1"
  quietly on "hv$1" "$(block switches tern-attach 1 "$edits")"
  on "hv$1" 'ovs-vsctl br-set-external-id br-int tern-probes off'
  as_operator switches tunnel_ip 1 "$edits"
}

attach_as_first() { pages=first PATH=$WORK/first/bin:$PATH attach "$1"; }

deploy() {
  local kills='' n
  as_operator operations 'tern init' 1 's#^tern#first/bin/tern#'
  for n in 1 2 3; do
    install_on ctl$((++last_host))
    on ctl$n "$(block operations TERN_FOUND $n '/^(tern status|rm)/d')"
  done
  within healthy
  for n in 1 2 3; do on ctl$n "$(block operations TERN_FOUND $n '/^rm/!d')"; done
  tern switches --count 4 --host 192.0.2.100 --plaintext --register >logs/switches.log 2>&1 &
  within tern get switch hv-3
  attach_as_first 17
  quietly tern apply -f first/examples/three-tier.yaml
  [[ $installed != "$archive" ]] || as_operator operations 'token issue'
  works deploy
}

# Takes a removed controller and its host. The hypervisor must then refuse its certificate.
spread_revocations() {
  copy_certificates
  copy_switch_certificate 17
  on hv17 "! openssl verify -CAfile /etc/openvswitch/ca.pem $WORK/$2/files/$1.pem >verdict 2>&1 && grep -q 'excluded subtree' verdict"
}

spread_certificates() {
  copy_certificates
  copy_switch_certificate 17
  mishap
  after_mishap
  within healthy
  restart_in_turn
  works "$1"
}

certificates() {
  local step
  as_operator operations --renew
  spread_certificates renew
  for step in add sign retire; do
    operator "tern certs --cluster prod/deployment.json --replace-authority $step"
    spread_certificates "authority: $step"
  done
}

# Each logical and chassis controller in turn gives way to one on a new host. No other host gets the new file.
renew_nodes() {
  local n layer old new
  for n in 0 1 2; do
    last_host=$((last_host + 1))
    for layer in logical chassis; do
      old=$(nodes ".${layer}[:1]") new=$layer-$((last_host + 10))
      as_operator operations 'node add' 1 "/ add /!d; s/chassis-3/$new/; s/ctl4/ctl$last_host/; s/east/east-$n/"
      [[ $layer == chassis ]] || install_on ctl$last_host
      hand_over ctl$last_host
      on ctl$last_host "$(block operations useradd 1 '/^install/!d')"
      units 'enable --now' "$new"
      local stop=("$(host "$old")" "systemctl disable --now tern-$layer@$old")
      as_operator operations 'node add' 1 "/ drain /!d; s/chassis-0/$old/"
      as_operator operations 'node add' 1 "/ remove /!d; s/chassis-0/$old/"
      on "${stop[@]}"
      spread_revocations "$old" "${stop[0]}"
    done
    works "new nodes on ctl$last_host"
  done
}

# Takes the new nodes' release, if that is another than their host's first.
resize() {
  local old each file=deployment-$((++changes)).json
  old=$(for each in $(nodes '.logical, .chassis'); do echo "$(host "$each") tern-${each%-*}@$each"; done)
  edit prod/deployment.json '(.logical[], .chassis[]) |= (.port += 100 | .name |= (split("-") | "\(.[0])-\(.[1] | tonumber + 3)"))'
  operator 'tern certs --cluster prod/deployment.json'
  copy_certificates
  for each in $(nodes '.logical, .chassis'); do
    on "$(host "$each")" "[ ! -d /opt/tern-NEW ] || echo TERN_HOME=/opt/tern-NEW >>/etc/tern/$each.env
      $(block operations deployment-2 1 "s/logical-3/$each/; s/tern-logical/tern-${each%-*}/; s/deployment-2.json/$file/")"
  done
  mishap
  [[ -z $kills ]] || on "${old%% *}" "systemctl kill $(head -1 <<<"${old#* }")"
  after_mishap
  for each in $(nodes '.logical, .chassis'); do within ready "$each"; done
  within status '.lagging_switches == []'
  while read -r each unit; do on "$each" "systemctl disable --now $unit"; done <<<"$old"
  for each in $(hosts); do cluster_file[$each]=$file; done
  copy_cluster_file
  for each in $(nodes .inputs); do on "$(host "$each")" "echo TERN_CLUSTER=/etc/tern/$file >>/etc/tern/$each.env"; done
  restart_in_turn .inputs
  within operator 'tern certs --cluster prod/deployment.json --revoke-former'
  read -r each unit <<<"$old"
  spread_revocations "${unit#*@}" "$each"
  works resize
}

upgrade_agent() { quietly on "hv${1:-17}" "mkdir -p new && tar -xzf $archive -C new --strip-components=1 && new/bin/tern-attach --name hv-${1:-17}"; }
unpack_beside() { on "$1" "[ -d /opt/tern-NEW ] || { $(block operations tern-NEW 1 "s#tern-NEW-linux[^ ]*#$archive#; $(caches); 4,\$d"); }"; }
upgrade_input() {
  unpack_beside "$(host "$1")"
  on "$(host "$1")" "$(block operations tern-NEW 1 "s/input-0/$1/; 1,3d; /^tern status/d")"
  within healthy
  mishap
  after_mishap
  works "upgrade of $1"
}

# Upgrades the agent and one input controller, which goes back to the old release once.
begin_upgrade() {
  upgrade_agent
  upgrade_input input-0
  on ctl1 'echo TERN_HOME=/opt/tern >>/etc/tern/input-0.env; systemctl restart tern-input@input-0'
  works 'going back'
  upgrade_input input-0
  installed=$archive
}

upgrade() {
  local each level
  upgrade_agent
  for each in $(nodes .inputs); do upgrade_input "$each"; done
  for each in $(hosts); do unpack_beside "$each"; done
  resize
  installed=$archive
  level=$(sed -nE 's/.*\*\*feature level\*\* rises from [0-9]+ to ([0-9]+)\..*/\1/p' release/docs/operations.md)
  within says "$(nodes .inputs | head -1)" "\"feature_level\":${level:?the manual names no feature level},"
  as_operator operations 'token issue'
  works upgrade
}
