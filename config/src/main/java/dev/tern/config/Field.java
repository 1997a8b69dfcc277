package dev.tern.config;

import static dev.tern.config.Refusal.invalid;
import static dev.tern.config.ValueType.choice;
import static dev.tern.config.ValueType.list;
import static dev.tern.config.ValueType.number;
import static dev.tern.config.ValueType.object;
import static dev.tern.config.ValueType.range;

import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.SwitchAddress;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The API's schema: every field, declared once for parsing, printing and the log. A field's stored
 * id is its place in this file, so new fields go last.
 */
final class Field<T> {
  private static final List<Field<?>> ALL = new ArrayList<>();

  static final Field<String> SUBNET = new Field<>("subnet", ValueType.NAME);
  static final Field<Integer> IP = new Field<>("ip", ValueType.IP);
  static final Field<Long> MAC = new Field<>("mac", ValueType.MAC);
  static final Field<String> SWITCH = new Field<>("switch", ValueType.NAME);
  static final Field<Integer> OFPORT = new Field<>("ofport", number(1, Port.Binding.LAST_OFPORT));
  static final Field<List<String>> SECURITY_GROUPS =
      new Field<>("security_groups", list(ValueType.NAME, Limits.GROUPS_PER_PORT));
  static final Field<Boolean> FILTERED = new Field<>("filtered", ValueType.FLAG);
  static final Field<Boolean> ENABLED = new Field<>("enabled", ValueType.FLAG);

  static final Field<Direction> DIRECTION =
      new Field<>("direction", choice(Direction.INGRESS, Direction.EGRESS));
  static final Field<Protocol> PROTOCOL =
      new Field<>("protocol", choice(Protocol.TCP, Protocol.UDP, Protocol.ICMP));
  static final Field<Integer> PORT_MIN =
      new Field<>("port_min", number(0, SecurityGroup.Rule.LAST_PORT));
  static final Field<Integer> PORT_MAX =
      new Field<>("port_max", number(0, SecurityGroup.Rule.LAST_PORT));
  static final Field<Cidr> REMOTE_CIDR = new Field<>("remote_cidr", range(Literals::cidr));
  static final Field<String> REMOTE_GROUP = new Field<>("remote_group", ValueType.NAME);
  static final ValueType<Fields> RULE =
      object(List.of(DIRECTION, PROTOCOL, PORT_MIN, PORT_MAX, REMOTE_CIDR, REMOTE_GROUP))
          .checked(Field::checkRule);
  static final Field<List<Fields>> RULES = new Field<>("rules", list(RULE, Limits.RULES_PER_GROUP));

  static final Field<String> NETWORK = new Field<>("network", ValueType.NAME);
  static final Field<Cidr> CIDR = new Field<>("cidr", range(Literals::subnetCidr));
  static final Field<Integer> GATEWAY_IP = new Field<>("gateway_ip", ValueType.IP);
  static final Field<String> ROUTER = new Field<>("router", ValueType.NAME);

  static final Field<Cidr> DESTINATION = new Field<>("destination", range(Literals::cidr));
  static final Field<Integer> NEXTHOP = new Field<>("nexthop", ValueType.IP);
  static final ValueType<Fields> ROUTE = object(List.of(DESTINATION, NEXTHOP));
  static final Field<List<Fields>> ROUTES =
      new Field<>("routes", list(ROUTE, Limits.ROUTES_PER_ROUTER).checked(Field::checkRoutes));

  static final Field<SwitchAddress> ADDRESS = new Field<>("address", ValueType.LISTENER);
  static final Field<Long> DATAPATH_ID = new Field<>("datapath_id", ValueType.HEX_ID);
  static final Field<Integer> TUNNEL_IP = new Field<>("tunnel_ip", ValueType.IP);
  static final Field<Long> ADOPT_FROM = new Field<>("adopt_from", ValueType.HEX_ID);

  /** The members of {@link #QUOTA}, in the order of {@link dev.tern.model.Quota}. */
  static final List<Field<Integer>> QUOTAS =
      List.of(
          count("networks"),
          count("routers"),
          count("subnets"),
          count("security_groups"),
          count("ports"));

  static final Field<Fields> QUOTA = new Field<>("quota", object(List.copyOf(QUOTAS)));

  static final Field<String> IFACE_ID =
      new Field<>("iface_id", ValueType.IFACE_ID, FeatureLevel.IDENTITY);
  static final Field<SwitchAddress> OVSDB =
      new Field<>("ovsdb", ValueType.LISTENER, FeatureLevel.IDENTITY);

  /** A write may hold these two, to no effect, so that what was read can be written back. */
  static final Field<Boolean> UP = new Field<>("up", ValueType.FLAG, FeatureLevel.IDENTITY);

  static final Field<Boolean> BY_NUMBER =
      new Field<>("by_number", ValueType.FLAG, FeatureLevel.IDENTITY);

  private static final List<Field<?>> OF_PORT =
      List.of(
          SUBNET,
          IP,
          MAC,
          SWITCH,
          OFPORT,
          IFACE_ID,
          SECURITY_GROUPS,
          FILTERED,
          ENABLED,
          UP,
          BY_NUMBER);

  private final int id;
  private final String name;
  private final ValueType<T> type;
  private final int level;

  private Field(String name, ValueType<T> type) {
    this(name, type, FeatureLevel.FIRST);
  }

  private Field(String name, ValueType<T> type, int level) {
    this.level = level;
    this.id = ALL.size();
    this.name = name;
    this.type = type;
    ALL.add(this);
  }

  static Field<?> withId(int id) {
    return ALL.get(id);
  }

  /** A kind's fields, in the order that they are printed. */
  static List<Field<?>> of(Kind kind) {
    return switch (kind) {
      case SWITCH -> List.of(ADDRESS, OVSDB, DATAPATH_ID, TUNNEL_IP, ADOPT_FROM);
      case TENANT -> List.of(QUOTA);
      case NETWORK -> List.of();
      case ROUTER -> List.of(ROUTES);
      case SUBNET -> List.of(NETWORK, CIDR, GATEWAY_IP, ROUTER);
      case SECURITY_GROUP -> List.of(RULES);
      case PORT -> OF_PORT;
    };
  }

  static List<Field<?>> requiredOf(Kind kind) {
    return switch (kind) {
      case SWITCH -> List.of(ADDRESS, DATAPATH_ID, TUNNEL_IP);
      case SUBNET -> List.of(NETWORK, CIDR);
      case PORT -> List.of(SUBNET);
      case TENANT, NETWORK, ROUTER, SECURITY_GROUP -> List.of();
    };
  }

  long bit() {
    return 1L << id;
  }

  String name() {
    return name;
  }

  /** The {@link FeatureLevel} that brought the field. */
  int level() {
    return level;
  }

  ValueType<T> type() {
    return type;
  }

  private static Field<Integer> count(String name) {
    return new Field<>(name, number(0, Integer.MAX_VALUE));
  }

  private static Fields checkRule(Fields rule) {
    rule.require(DIRECTION);
    Protocol protocol = rule.get(PROTOCOL);
    Integer min = rule.get(PORT_MIN);
    Integer max = rule.get(PORT_MAX);
    if ((min != null || max != null) && protocol != Protocol.TCP && protocol != Protocol.UDP) {
      throw invalid("ports need a protocol of tcp or udp").in(min != null ? PORT_MIN : PORT_MAX);
    }
    if (min != null && max != null && min > max) {
      throw invalid(min + " is above port_max, " + max).in(PORT_MIN);
    }
    if (rule.get(REMOTE_CIDR) != null && rule.get(REMOTE_GROUP) != null) {
      throw invalid("a rule has remote_cidr or remote_group, not both").in(REMOTE_GROUP);
    }
    return rule;
  }

  private static List<Fields> checkRoutes(List<Fields> routes) {
    Set<Cidr> destinations = new HashSet<>();
    for (int i = 0; i < routes.size(); i++) {
      try {
        Cidr destination = routes.get(i).require(DESTINATION);
        routes.get(i).require(NEXTHOP);
        if (!destinations.add(destination)) {
          throw invalid("an earlier route already goes to " + destination).in(DESTINATION);
        }
      } catch (Refusal refusal) {
        throw refusal.in("[" + i + "]");
      }
    }
    return routes;
  }
}
