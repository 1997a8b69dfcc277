# With Nova set up by the manual, the first boot failed

Status: fixed

**Found by** a trial under real Nova.

**How it showed.** The instance went to `ERROR`, and Nova logged "Could not retrieve schema".

**Cause.** os-vif looks for Open vSwitch's database at `tcp:127.0.0.1:6640`, which Neutron's own agent opens and `tern-attach` does not.

**Fix.** The manual sets `[os_vif_ovs] ovsdb_connection`. Opening that port would let every local user rewrite the switch.

**Test.** `test_setups`: `test_novas_settings_in_the_manual_lead_its_plugging_library_to_the_bridge`, with the real os-vif.
