#!/usr/bin/env python3
"""Spoils the rules that ovs-save keeps, by one that names a meter. Only an agent that adds the meter first lets them back.

It restarts the switch by the steps of ovs-ctl, and the agent dials every 20 ms, as Tern's does, or as often as the argument says.
"""
import socket, sys, threading, time
from bare import START, folder, sh, start

HELLO_AND_METER = bytes.fromhex("0400000800000000 041d002000000000 0000 0001 00000001 0001 0010 00000001 0000000000000000")


def agent():
    while True:
        try:
            with socket.socket(socket.AF_UNIX) as link:
                link.connect(folder.name + "/b.mgmt")
                link.sendall(HELLO_AND_METER)
                while link.recv(99):
                    pass
        except OSError:
            pass
        time.sleep(int((sys.argv + [20])[1]) / 1000)


def rules_return():
    sh("ovs-ofctl -O OpenFlow15 add-meter b meter=1,kbps,band=type=drop,rate=1 2>/dev/null || :;"
       "ovs-ofctl -O OpenFlow15 add-flow b table=9,actions=meter:1; ovs-ofctl add-flow b in_port=1,actions=output:2")
    sh(f"""cd $OVS_RUNDIR; /usr/share/openvswitch/scripts/ovs-save save-flows b >restore
           ovs-appctl exit; while [ -e ovs-vswitchd.pid ]; do sleep 0.1; done
           ovs-vsctl --no-wait set open_vswitch . other_config:flow-restore-wait=true; {START}; sh restore 2>/dev/null
           ovs-vsctl remove open_vswitch . other_config flow-restore-wait""")
    return "output:2" in sh("ovs-ofctl -O OpenFlow15 dump-flows b")


start("netdev")
print("with no agent, the rules return in", sum(rules_return() for _ in range(10)), "of 10 restarts", flush=True)
threading.Thread(target=agent, daemon=True).start()
print("with one, in", sum(rules_return() for _ in range(40)), "of 40")
