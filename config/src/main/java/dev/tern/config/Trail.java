package dev.tern.config;

import static dev.tern.model.Resource.NO_KEY;

import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Tenant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one operation in a tenant will probably read, for {@link Lookahead}. Each step
 * looks up what the steps before it fetched, and touches what that leads to. It must not branch on
 * what it touches, or the processor would wait for it.
 */
final class Trail {
  private final State state;
  private final Store store;
  private final Answers.@Nullable Key answer;
  private final Kind kind;
  private final int tenantTag;
  private final int targetTag;
  private final int switchTag;
  private final int subnetTag;
  private final int groupTag;

  private Holdings holdings;
  private @Nullable Resource tenant;
  private @Nullable Resource target;
  private @Nullable Resource toSwitch;
  private @Nullable Resource subnet;
  private @Nullable Resource group;
  private int fromSwitch;
  private int fromOfport;
  private int groupKey;
  private int portKey;

  /** Takes the key that the operation's port would get, if it is new. */
  Trail(State state, Operation op, Answers.@Nullable Key answer, int portKey) {
    this.state = state;
    this.answer = answer;
    this.portKey = portKey;
    store = state.store;
    holdings = store.holdings(Resource.SYSTEM_TENANT);
    kind = op.target().kind();
    tenantTag = tag(Kind.TENANT, op.target().tenant());
    targetTag = tag(kind, op.target().name());
    switchTag = tag(Kind.SWITCH, op.fields().get(Field.SWITCH));
    subnetTag = tag(Kind.SUBNET, op.fields().get(Field.SUBNET));
    List<String> groups = op.fields().getOr(Field.SECURITY_GROUPS, List.of());
    groupTag = tag(Kind.SECURITY_GROUP, groups.isEmpty() ? null : groups.getFirst());
  }

  /** Follows the trails to their ends, side by side. Returns a number that means nothing. */
  static int follow(Trail[] trails) {
    int read = 0;
    for (Trail trail : trails) {
      read += trail.systemSlots();
    }
    for (Trail trail : trails) {
      read += trail.tenantAndSwitch();
    }
    for (Trail trail : trails) {
      read += trail.theirIndexSlots();
    }
    for (Trail trail : trails) {
      read += trail.theirTables();
    }
    for (Trail trail : trails) {
      read += trail.nameSlots();
    }
    for (Trail trail : trails) {
      read += trail.namedResources();
    }
    for (Trail trail : trails) {
      read += trail.targetsParts();
    }
    for (Trail trail : trails) {
      read += trail.referenceSlots();
    }
    for (Trail trail : trails) {
      read += trail.references();
    }
    for (Trail trail : trails) {
      read += trail.claimTables();
    }
    for (Trail trail : trails) {
      read += trail.claimSlots();
    }
    return read;
  }

  private int systemSlots() {
    return holdings.table(Kind.TENANT).touch(tenantTag)
        + holdings.table(Kind.SWITCH).touch(switchTag)
        + (answer == null ? 0 : state.answers.touch(answer));
  }

  private int tenantAndSwitch() {
    tenant = holdings.table(Kind.TENANT).guess(tenantTag);
    toSwitch = holdings.table(Kind.SWITCH).guess(switchTag);
    return key(tenant) + key(toSwitch);
  }

  private int theirIndexSlots() {
    return name(tenant)
        + name(toSwitch)
        + (tenant instanceof Tenant owner ? owner.quota().ports() : 0)
        + store.touchHoldings(key(tenant))
        + store.ofports.touch(key(toSwitch))
        + state.numbers.lastOfports.touch(key(toSwitch));
  }

  private int theirTables() {
    holdings = store.holdings(key(tenant));
    return holdings.touch() + store.ofports.count(key(toSwitch));
  }

  private int nameSlots() {
    int to = key(toSwitch);
    return holdings.table(kind).touch(targetTag)
        + holdings.table(Kind.SUBNET).touch(subnetTag)
        + holdings.table(Kind.SECURITY_GROUP).touch(groupTag)
        + store.ofports.touch(to, state.numbers.lastOfports.get(to) + 1L);
  }

  private int namedResources() {
    target = holdings.table(kind).guess(targetTag);
    subnet = holdings.table(Kind.SUBNET).guess(subnetTag);
    group = holdings.table(Kind.SECURITY_GROUP).guess(groupTag);
    return kind == Kind.PORT && target != null ? ((Port) target).key() : 0;
  }

  private int targetsParts() {
    int read = name(target) + name(subnet) + name(group) + store.keyed(kind).touch(key(target));
    if (!(target instanceof Port port)) {
      groupKey = key(kind == Kind.SECURITY_GROUP ? target : group);
      return read;
    }
    Port.Binding binding = port.binding();
    portKey = port.key();
    fromSwitch = binding == null ? NO_KEY : binding.switchKey();
    fromOfport = binding == null ? 0 : binding.ofport();
    groupKey = port.securityGroups().isEmpty() ? NO_KEY : port.securityGroups().getFirst();
    return read + store.keyed(Kind.SUBNET).touch(port.subnet());
  }

  private int referenceSlots() {
    int read =
        store.groupUsers.touch(groupKey) + holdings.estimate().touch(groupKey, key(toSwitch));
    if (!(target instanceof Port port)) {
      return read
          + store.keyed(Kind.PORT).touch(portKey)
          + state.numbers.lastOffsets.touch(key(subnet));
    }
    subnet = store.keyed(Kind.SUBNET).get(port.subnet());
    return read
        + store.keyed(Kind.SWITCH).touch(fromSwitch)
        + store.keyed(Kind.SECURITY_GROUP).touch(groupKey)
        + store.ofports.touch(fromSwitch)
        + holdings.estimate().touch(groupKey, fromSwitch);
  }

  private int references() {
    int read = store.groupUsers.count(groupKey) + store.ofports.count(fromSwitch);
    return subnet instanceof Subnet in
        ? read + store.ips.touch(in.key()) + store.macs.touch(in.network())
        : read;
  }

  private int claimTables() {
    int read = store.groupUsers.touch(groupKey, portKey);
    if (target instanceof Port) {
      read +=
          name(subnet)
              + name(store.keyed(Kind.SWITCH).get(fromSwitch))
              + name(store.keyed(Kind.SECURITY_GROUP).get(groupKey))
              + store.ofports.touch(fromSwitch, fromOfport);
    }
    return subnet instanceof Subnet in
        ? read + store.ips.count(in.key()) + store.macs.count(in.network()) + in.cidr().base()
        : read;
  }

  private int claimSlots() {
    if (!(subnet instanceof Subnet in)) {
      return 0;
    }
    if (target instanceof Port port) {
      return store.ips.touch(in.key(), port.ip()) + store.macs.touch(in.network(), port.mac());
    }
    int ip = in.cidr().base() + state.numbers.lastOffsets.get(in.key()) + 1;
    return store.ips.touch(in.key(), ip)
        + store.macs.touch(in.network(), PortAllocator.mac(portKey));
  }

  private static int tag(Kind kind, @Nullable String name) {
    return name == null ? 0 : NameTable.tag(kind, name);
  }

  private static int key(@Nullable Resource resource) {
    return resource == null ? NO_KEY : resource.key();
  }

  private static int name(@Nullable Resource resource) {
    return resource == null ? 0 : resource.name().length();
  }
}
