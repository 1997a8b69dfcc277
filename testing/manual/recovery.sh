# shellcheck shell=bash disable=SC2154,SC2034
# The procedures of docs/recovery.md. Changes that are saved while the file excused-loss exists may be lost.

input_at() { nodes .inputs | sed -n "$1p"; }

# Steps 1 and 2, and the wait of step 3. Takes the index in the list of inputs.
start_newcomer() {
  local host=ctl$((++last_host)) name=input-$((last_host - 1))
  edit prod/deployment.json ".inputs[$1] = {name: \"$name\", host: \"$host\", port: 8400}"
  operator 'tern certs --cluster prod/deployment.json'
  install_on "$host"
  units start "$name"
  edit prod/cluster.json ".api += [\"https://$host:8400\"]"
  within bash -c "tern members list | grep '$host:8400  *$name'"
}

set_members() {
  as_operator recovery 'members set' 1 "s/input-.* --dir/$(nodes .inputs | xargs) --dir/"
  tell_clients
  copy_cluster_file
}

replace() {
  local old old_host
  old=$(input_at 3) old_host=$(host "$old")
  start_newcomer 2
  set_members
  on "$old_host" "systemctl disable --now tern-input@$old"
  works "replace $old"
  tern audit port shop/p1 | grep put >/dev/null
}

grow() {
  start_newcomer 3
  start_newcomer 4
  set_members
  works 'grow to five'
}

# Two processes under one name. The second is kept, or with an argument the first.
twin() {
  local name old_host old_address
  name=$(input_at 3) old_host=$(host "$name") old_address=$(address "$name")
  units freeze "$name"
  edit prod/deployment.json ".inputs[2].host = \"ctl$((++last_host))\""
  kills='' operator 'tern certs --cluster prod/deployment.json'
  install_on ctl$last_host
  units start "$name"
  within ready "$name"
  tell_clients
  mishap
  on "$old_host" "systemctl thaw tern-input@$name"
  after_mishap
  within bash -c "curl -sm 2 --cacert prod/tls/ca.pem https://$old_address/status | grep 'another process'"
  if [[ ${1:-} ]]; then
    units disable "$name"
    edit prod/deployment.json ".inputs[2].host = \"$old_host\""
    operator 'tern certs --cluster prod/deployment.json'
    tell_clients
    units restart "$name"
  else
    on "$old_host" "systemctl disable --now tern-input@$name"
  fi
  copy_cluster_file
  works "a second process, and the ${1:-second} is kept"
}
twin_keep_first() { twin first; }

issue_token() { token=$(tern token issue --operator "before-$((++changes))" -o json | jq -er .token); }
tokens_are_revoked() {
  curl -so /dev/null -w '%{http_code}' --cacert prod/tls/ca.pem -H "Authorization: Bearer $token" "https://$(address "$(input_at 1)")/v1/tenants" | grep 401
}
new_history() {
  within tokens_are_revoked
  as_operator operations 'token issue'
  works "$1"
}
trust_disk() { addressee=$1 as_operator recovery trust-disk 1 "s/input-1/$1/"; }

# A member waits for proof.
trust() {
  local waiting absent
  waiting=$(input_at 2) absent=$(input_at 3)
  issue_token
  power_off "$absent"
  sleep 2
  touch excused-delay
  power_off "$waiting"
  units start "$waiting"
  within says "$waiting" 'cannot tell'
  trust_disk "$waiting"
  within ready "$waiting"
  in_data "$absent" 'rm -r NAME'
  units start "$absent"
  new_history trust-disk
}

# The disk that is left lacks two seconds of changes.
lose_disks() {
  local each
  issue_token
  touch excused-loss
  sleep 1
  power_off "$(input_at 1)"
  sleep 2
  touch excused-delay
  for each in $(nodes '.inputs[1:]'); do power_off "$each" && in_data "$each" 'rm -r NAME'; done
  rm excused-loss
  all_units start .inputs
  mishap
  after_mishap
  within says "$(input_at 2)" 'have lost their data'
  trust_disk "$(input_at 2)"
  new_history 'most disks are lost'
}

# Takes the input controllers whose disks and notes are copied.
copy_disks() {
  local each
  touch excused-delay
  all_units freeze .inputs
  for each in "$@"; do in_data "$each" 'rm -rf copy notes; cp -a NAME copy; cp -a /dev/shm notes'; done
  all_units thaw .inputs
  sleep 5
  works 'copy the disks'
  touch excused-delay
}

# Takes the input controllers that start from their copies.
start_from_copies() {
  local each
  for each in "$@"; do in_data "$each" 'rm -rf newer; mv NAME newer; mv copy NAME'; done
  units start "$@"
  for each in "$@"; do within says "$each" 'has lost saved changes'; done
}

# The log has gone back, and the operator gives the changes up.
go_back() {
  local inputs && mapfile -t inputs < <(nodes .inputs)
  issue_token
  touch excused-loss
  copy_disks "${inputs[@]}"
  power_off "${inputs[@]}"
  rm excused-loss
  start_from_copies "${inputs[@]}"
  trust_disk "$(input_at 2)"
  new_history 'the log has gone back'
}

# The log has gone back, and the operator still has the newer disks.
put_back() {
  local each inputs && mapfile -t inputs < <(nodes .inputs)
  copy_disks "${inputs[@]}"
  power_off "${inputs[@]}"
  touch excused-loss
  start_from_copies "${inputs[@]}"
  power_off "${inputs[@]}"
  rm excused-loss
  for each in "${inputs[@]}"; do in_data "$each" 'rm -r NAME; mv newer NAME'; done
  all_units start .inputs
  mishap
  after_mishap
  within healthy_or_doubted
  ! doubted >/dev/null || trust_disk "$(input_at 2)"
  works 'the newer disks are back'
}
doubted() { says "$(input_at 2)" 'has lost saved changes'; }
healthy_or_doubted() { doubted || { sleep 3 && healthy; }; }

# Machines were rolled back with their memory, and the member that was down has the changes.
go_on_from_absent() {
  local each others && mapfile -t others < <(nodes '.inputs[1:]')
  touch excused-delay
  make_leader "$(input_at 1)"
  copy_disks "${others[@]}"
  sleep 1
  power_off "${others[@]}" "$(input_at 1)"
  for each in "${others[@]}"; do in_data "$each" 'cp -a notes/. /dev/shm'; done
  start_from_copies "${others[@]}"
  units start "$(input_at 1)"
  mishap
  after_mishap
  within healthy
  works 'the absent member had the changes'
}

# Steps 1 to 5. Takes a command that names other machines.
restore_backup() {
  local each first
  issue_token
  touch excused-loss
  as_operator recovery 'tern backup'
  quietly tern apply -f - <<<'{kind: tenant, name: after-the-backup}'
  touch excused-delay
  all_units stop
  rm excused-loss
  for each in $(nodes .inputs); do in_data "$each" 'rm -rf old; mv NAME old'; done
  copy_cluster_file
  ${1:-}
  first=$(input_at 1)
  mv monday.tern "$(host "$first")"
  quietly on "$(host "$first")" "$(block recovery 'tern restore' 1 "s/input-0/$first/g; s/deployment.json/${cluster_file[$(host "$first")]}/")"
  all_units start
  mishap
  after_mishap
  within tokens_are_revoked
  tern get tenants -o json | jq -e 'all(.items[]; .name != "after-the-backup")' >/dev/null
}

restore() {
  restore_backup "$@"
  as_operator recovery 'tern adopt'
  new_history restore
}

other_machines() {
  local n each
  for n in 0 1 2; do edit prod/deployment.json ".inputs[$n].host = \"ctl$((++last_host))\""; done
  kills='' operator 'tern certs --cluster prod/deployment.json'
  for each in $(nodes '.inputs[:3]'); do install_on "$(host "$each")"; done
  tell_clients
  copy_cluster_file
}
restore_elsewhere() { restore other_machines; }

# One switch misses the first adoption, so at the second the switches hold two former clusters' rules.
restore_twice() {
  restore_backup
  operator 'tern adopt --wait hv-0 hv-1 hv-2 hv-3'
  restore
}
