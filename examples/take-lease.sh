#!/bin/sh
# udhcpc calls this for the guests of the examples.
[ "$1" = bound ] || exit 0
ip link set "${interface:?}" mtu "${mtu:?}"
ip address add "${ip:?}/${mask:?}" dev "$interface"
ip route add default via "${router:?}"
