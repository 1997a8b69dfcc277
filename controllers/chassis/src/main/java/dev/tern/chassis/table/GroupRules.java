package dev.tern.chassis.table;

import static dev.tern.chassis.table.DesiredTable.digestOf;

import dev.tern.universal.UniversalRule.Shared;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One security group's rules, kept once for all the node's switches that enforce it. */
final class GroupRules {
  final int key;
  final RuleSet rules = new RuleSet();
  private final Set<TenantOnSwitch> hosts = new LinkedHashSet<>(2);
  private final List<TenantOnSwitch> enforcing = new ArrayList<>();
  private final List<TenantOnSwitch> lifting = new ArrayList<>();
  private long digest;
  private long flushedDigest;
  boolean changed;

  GroupRules(int key) {
    this.key = key;
  }

  void add(long id, Shared rule) {
    rules.add(id, rule);
    digest += digestOf(rule.rule());
  }

  void remove(long id) {
    digest -= digestOf(((Shared) rules.remove(id)).rule());
  }

  void enforce(TenantOnSwitch host) {
    enforcing.add(host);
  }

  void lift(TenantOnSwitch host) {
    lifting.add(host);
  }

  /** Hands the hosts their edits, and the caller each host that got one. */
  void flush(Consumer<TenantOnSwitch> edited) {
    changed = false;
    RuleEdit edit = rules.takeEdit();
    if (digest != flushedDigest) {
      for (TenantOnSwitch host : hosts) {
        host.edit(edit, digest - flushedDigest);
        edited.accept(host);
      }
      flushedDigest = digest;
    }
    for (TenantOnSwitch host : lifting) {
      require(hosts.remove(host) && host.groups.remove(this), "did not enforce");
      host.edit(rules.adding().reversed(), -digest);
    }
    for (TenantOnSwitch host : enforcing) {
      require(hosts.add(host) && host.groups.add(this), "already enforced");
      host.edit(rules.adding(), digest);
    }
    lifting.clear();
    enforcing.clear();
  }

  /** The host has left the tenant's span, which takes all its rules at once. */
  void forget(TenantOnSwitch host) {
    hosts.remove(host);
  }

  boolean unused() {
    return hosts.isEmpty();
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalStateException("a switch " + otherwise + " security group " + key);
    }
  }
}
