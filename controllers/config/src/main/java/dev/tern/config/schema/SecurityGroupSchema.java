package dev.tern.config.schema;

import static dev.tern.config.field.Refusal.invalid;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.config.field.ValueType.Word;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress.Family;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.SecurityGroup.Rule;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A security group in the API. */
public final class SecurityGroupSchema extends Schema<SecurityGroup> {
  private static final KindFields<SecurityGroup> FIELDS = new KindFields<>();

  private static final FieldSet<Rule> RULE = new FieldSet<>();
  private static final ValueType<Integer> PORT = ValueType.number(0, Rule.LAST_PORT);
  private static final ValueType<Direction> DIRECTIONS =
      ValueType.choice(
          List.of(
              new Word<>(0, Direction.INGRESS, FeatureLevel.FIRST),
              new Word<>(1, Direction.EGRESS, FeatureLevel.FIRST)));
  private static final ValueType<Family> FAMILIES =
      ValueType.choice(
          List.of(
              new Word<>(0, Family.IPV4, FeatureLevel.REGION),
              new Word<>(1, Family.IPV6, FeatureLevel.REGION)));
  private static final ValueType<Integer> OCTET = ValueType.number(0, 255);

  /** Routing, fragment, authentication and destination options. A switch looks past them. */
  private static final Set<Integer> EXTENSION_HEADERS = Set.of(43, 44, 51, 60);

  static final Field<Direction> DIRECTION =
      RULE.value(8, "direction", DIRECTIONS, Rule::direction).required();
  public static final Field<Family> FAMILY =
      RULE.value(
              17, "family", FAMILIES, rule -> rule.family() == Family.IPV4 ? null : rule.family())
          .since(FeatureLevel.REGION)
          .about("By default that of remote_cidr, or else ipv4. Reads leave ipv4 out.");
  public static final Field<Protocol> PROTOCOL =
      RULE.value(
          9,
          "protocol",
          Protocols.TYPE,
          rule -> rule.protocol().equals(Protocol.ANY) ? null : rule.protocol());
  public static final Field<Integer> PORT_MIN =
      RULE.value(10, "port_min", PORT, rule -> rule.allPorts() ? null : rule.portMin());
  public static final Field<Integer> PORT_MAX =
      RULE.value(11, "port_max", PORT, rule -> rule.allPorts() ? null : rule.portMax());
  public static final Field<Cidr> REMOTE_CIDR =
      RULE.value(12, "remote_cidr", ValueType.ANY_RANGE, Rule::remoteCidr);
  public static final Field<String> REMOTE_GROUP =
      RULE.reference(13, "remote_group", Kind.SECURITY_GROUP, Rule::remoteGroup);
  public static final Field<Integer> ICMP_TYPE =
      RULE.value(
              15, "icmp_type", OCTET, rule -> rule.icmpType() == Rule.ALL ? null : rule.icmpType())
          .since(FeatureLevel.GUESTS);
  public static final Field<Integer> ICMP_CODE =
      RULE.value(
              16, "icmp_code", OCTET, rule -> rule.icmpCode() == Rule.ALL ? null : rule.icmpCode())
          .since(FeatureLevel.GUESTS);

  public static final Field<List<Fields>> RULES =
      FIELDS
          .objects(
              14,
              "rules",
              RULE,
              Limits.RULES_PER_GROUP,
              SecurityGroup::rules,
              SecurityGroupSchema::checkRule,
              _ -> {})
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval(Rule::covers));

  public static final Field<List<Fields>> ADD_RULES =
      FIELDS.edit(58, "add_rules", RULES).about("Rules to append, unless the group has them.");
  static final Field<List<Fields>> REMOVE_RULES =
      FIELDS.edit(59, "remove_rules", RULES).about("Rules to take out first. Each must be there.");

  static final SecurityGroupSchema INSTANCE = new SecurityGroupSchema();

  private SecurityGroupSchema() {
    super(SecurityGroup.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.OWN, Loss.byDeletion());
    demandProtocol(PORT_MIN, Protocol::hasPorts);
    demandProtocol(PORT_MAX, Protocol::hasPorts);
    demandProtocol(ICMP_TYPE, Protocol.ICMP::equals).add(Protocol.ICMPV6.number());
    RULE.demandOf(ICMP_CODE).putArray("required").add(ICMP_TYPE.name());
    RULE.demandOf(REMOTE_CIDR).putObject("not").putArray("required").add(REMOTE_GROUP.name());
  }

  private static ArrayNode demandProtocol(Field<?> of, Predicate<Protocol> fits) {
    ObjectNode demand = RULE.demandOf(of);
    demand.putArray("required").add(PROTOCOL.name());
    var allowed = demand.putObject("properties").putObject(PROTOCOL.name()).putArray("enum");
    Protocol.NAMES.keySet().stream()
        .sorted()
        .map(Protocol::new)
        .filter(fits)
        .forEach(protocol -> allowed.add(protocol.toString()).add(protocol.number()));
    return allowed;
  }

  @Override
  public SecurityGroup build(Written it) {
    List<Rule> rules = new ArrayList<>();
    for (Fields rule : it.fields().getOr(RULES, List.of())) {
      String remote = rule.get(REMOTE_GROUP);
      rules.add(
          new Rule(
              rule.require(DIRECTION),
              family(rule),
              protocol(rule),
              rule.getOr(PORT_MIN, rule.getOr(PORT_MAX, 0)),
              rule.getOr(PORT_MAX, rule.getOr(PORT_MIN, Rule.LAST_PORT)),
              rule.get(REMOTE_CIDR),
              remote == null
                  ? Resource.NO_KEY
                  : it.keyOf("rules[" + rules.size() + "].remote_group", REMOTE_GROUP, remote),
              rule.getOr(ICMP_TYPE, Rule.ALL),
              rule.getOr(ICMP_CODE, Rule.ALL)));
    }
    return new SecurityGroup(it.tenant(), it.key(), it.name(), it.revision(), List.copyOf(rules));
  }

  @Override
  List<Claim> claims(SecurityGroup group, Resources others) {
    return List.of();
  }

  /** Carries out {@code remove_rules} and {@code add_rules}, if the fields have them. */
  @Override
  public Fields edited(Fields group, Fields given) {
    if (group.get(ADD_RULES) == null && group.get(REMOVE_RULES) == null) {
      return group;
    }
    EditedRules rules = EditedRules.of(group.getOr(RULES, List.of()));
    List<Fields> unwanted = group.getOr(REMOVE_RULES, List.of());
    for (int i = 0; i < unwanted.size(); i++) {
      if (!rules.has(unwanted.get(i))) {
        throw new Refusal(Problem.Code.NOT_FOUND, "the group has no such rule")
            .in("[" + i + "]")
            .in(REMOVE_RULES);
      }
    }
    unwanted.forEach(rules::drop);
    group.getOr(ADD_RULES, List.of()).forEach(rules::appendIfNew);
    if (rules.size() > Limits.RULES_PER_GROUP) {
      throw new Refusal(
              Problem.Code.TOO_LARGE,
              "the group would have "
                  + rules.size()
                  + " rules, and the limit is "
                  + Limits.RULES_PER_GROUP)
          .in(ADD_RULES);
    }
    return group.with(ADD_RULES, null).with(REMOVE_RULES, null).with(RULES, rules);
  }

  /** One spelling for all the ways to write a rule. */
  static Fields spelledOut(Fields rule) {
    int min = rule.getOr(PORT_MIN, rule.getOr(PORT_MAX, 0));
    int max = rule.getOr(PORT_MAX, rule.getOr(PORT_MIN, Rule.LAST_PORT));
    return rule.only(-1)
        .with(PORT_MIN, min)
        .with(PORT_MAX, max)
        .with(FAMILY, family(rule))
        .with(PROTOCOL, protocol(rule));
  }

  private static Family family(Fields rule) {
    Cidr remote = rule.get(REMOTE_CIDR);
    return rule.getOr(FAMILY, remote == null ? Family.IPV4 : remote.family());
  }

  private static Protocol protocol(Fields rule) {
    Protocol given = rule.getOr(PROTOCOL, Protocol.ANY);
    return given.equals(Protocol.ICMPV6) && family(rule) == Family.IPV6 ? Protocol.ICMP : given;
  }

  private static void checkRule(Fields rule) {
    rule.require(DIRECTION);
    Protocol protocol = protocol(rule);
    Cidr remote = rule.get(REMOTE_CIDR);
    if (remote != null && remote.family() != family(rule)) {
      throw invalid(remote + " is not of the rule's family").in(REMOTE_CIDR);
    }
    if (family(rule) == Family.IPV6 && EXTENSION_HEADERS.contains(protocol.number())) {
      throw invalid(
              "in IPv6, " + protocol + " is an extension header; name the protocol that follows it")
          .in(PROTOCOL);
    }
    Integer min = rule.get(PORT_MIN);
    Integer max = rule.get(PORT_MAX);
    if ((min != null || max != null) && !protocol.hasPorts()) {
      throw invalid("ports need a protocol of tcp or udp").in(min != null ? PORT_MIN : PORT_MAX);
    }
    if (rule.get(ICMP_TYPE) != null && !protocol.equals(Protocol.ICMP)) {
      throw invalid("needs a protocol of icmp").in(ICMP_TYPE);
    }
    if (rule.get(ICMP_CODE) != null && rule.get(ICMP_TYPE) == null) {
      throw invalid("needs an icmp_type").in(ICMP_CODE);
    }
    if (min != null && max != null && min > max) {
      throw invalid(min + " is above port_max, " + max).in(PORT_MIN);
    }
    if (rule.get(REMOTE_CIDR) != null && rule.get(REMOTE_GROUP) != null) {
      throw invalid("a rule has remote_cidr or remote_group, not both").in(REMOTE_GROUP);
    }
  }
}
