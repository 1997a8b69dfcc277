"""A bare Open vSwitch with the bridge b, in namespaces that end with the program. It needs root."""
import os, subprocess, sys, tempfile

if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv])
folder = tempfile.TemporaryDirectory()
os.environ.update({f"OVS_{kind}DIR": folder.name for kind in ("RUN", "DB", "LOG")}, PATH=os.environ["PATH"] + ":/usr/sbin")
START = "ovs-vswitchd --pidfile --detach -vconsole:off"


def sh(script):
    return subprocess.run(["sh", "-ec", script], check=True, text=True, stdout=subprocess.PIPE).stdout


def start(datapath):
    sh("sysctl -qw net.ipv6.conf.default.disable_ipv6=1 || :; ovsdb-tool create;"
       "ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock --detach --pidfile -vconsole:off; ovs-vsctl --no-wait init;"
       f"{START}; ovs-vsctl add-br b -- set bridge b datapath_type={datapath} fail_mode=secure")
