package dev.tern.config.schema;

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
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.HealthCheck;
import dev.tern.model.LoadBalancer.Listener;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.SecurityGroup;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A load balancer in the API. {@link BalancedPorts} works out what it repeats of its ports. */
public final class LoadBalancerSchema extends Schema<LoadBalancer> {
  private enum Method {
    TCP,
    HTTP
  }

  private static final KindFields<LoadBalancer> FIELDS = new KindFields<>();
  private static final FieldSet<Listener> LISTENER = new FieldSet<>();
  private static final FieldSet<HealthCheck> CHECK = new FieldSet<>();
  private static final ValueType<Integer> NUMBER =
      ValueType.number(1, SecurityGroup.Rule.LAST_PORT);

  private static final Field<Protocol> PROTOCOL =
      LISTENER.value(0, "protocol", Protocols.WITH_PORTS, Listener::protocol).required();
  private static final Field<Integer> LISTENER_PORT =
      LISTENER.value(1, "port", NUMBER, Listener::port).required();
  private static final Field<Integer> TARGET_PORT =
      LISTENER
          .value(2, "target_port", NUMBER, Listener::targetPort)
          .about("Where the members listen. By default the same as port.");

  private static final Field<Method> METHOD =
      CHECK
          .value(
              0,
              "protocol",
              ValueType.choice(
                  List.of(
                      new Word<>(0, Method.TCP, FeatureLevel.REGION),
                      new Word<>(1, Method.HTTP, FeatureLevel.REGION))),
              check -> check.path().isEmpty() ? Method.TCP : Method.HTTP)
          .about("By default tcp, or http if there is a path.");
  private static final Field<Integer> CHECK_PORT =
      CHECK
          .value(
              1, "port", NUMBER, check -> check.port() == HealthCheck.TARGET ? null : check.port())
          .about("By default the target_port of the first TCP listener.");
  private static final Field<String> PATH =
      CHECK
          .value(2, "path", ValueType.URL_PATH, check -> ifSet(check.path()))
          .about("For http, by default /. A status from 200 to 399 passes.");

  public static final Field<String> PORT =
      FIELDS
          .reference(0, "port", Kind.PORT, balancer -> balancer.address().port())
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byLeaving())
          .required()
          .about(
              "An unbound port, which holds the address. Balancers with different listeners may share it.");

  public static final Field<List<Fields>> LISTENERS =
      FIELDS
          .objects(
              1,
              "listeners",
              LISTENER,
              Limits.LISTENERS,
              LoadBalancer::listeners,
              LoadBalancerSchema::checkListener,
              LoadBalancerSchema::checkListeners)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval());

  public static final Field<List<String>> MEMBERS =
      FIELDS
          .references(
              2, "members", Kind.PORT, LoadBalancer.SLOTS, balancer -> keys(balancer, _ -> true))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.byRemoval())
          .about("Ports on the same network.");

  static final Field<Fields> HEALTH_CHECK =
      FIELDS
          .object(3, "health_check", CHECK, LoadBalancer::check)
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .noColumn()
          .about("Each member's hypervisor tries it once a second.");

  static final Field<List<String>> DRAINING_MEMBERS =
      FIELDS
          .references(
              8,
              "draining_members",
              Kind.PORT,
              LoadBalancer.SLOTS,
              balancer -> keys(balancer, Member::draining))
          .is(Dependants.NONE, Allocation.GIVEN, Loss.never())
          .sparse()
          .noColumn()
          .about("Members to hold down, so that their connections can end before they leave.");

  static final Field<List<String>> DOWN_MEMBERS =
      FIELDS
          .references(
              4,
              "down_members",
              Kind.PORT,
              LoadBalancer.SLOTS,
              balancer -> keys(balancer, Member::down))
          .is(Dependants.NONE, Allocation.CHOSEN, Loss.never())
          .derived()
          .about(
              "Those that are unbound, disabled, draining, on an unreachable switch, or not passing the check. They get no new connections while another is up.");

  public static final Field<List<String>> ADD_MEMBERS =
      FIELDS.edit(5, "add_members", MEMBERS).about("Ports to append, unless they are members.");

  public static final Field<List<String>> REMOVE_MEMBERS =
      FIELDS
          .edit(6, "remove_members", MEMBERS)
          .about("Members to take out first. Each must be there.");

  public static final Field<List<String>> FOUND_DOWN =
      FIELDS
          .edit(7, "found_down", DOWN_MEMBERS)
          .operatorsOnly()
          .about("How Tern itself sets down_members, as members fail and return.");

  /** On a port: the numbers that balancers answer at its address, or lead to it. */
  private static final Unique NUMBERS =
      new Unique(LISTENERS, value -> spell(value) + " of this address");

  private static final Unique TARGETS =
      new Unique(MEMBERS, value -> spell(value) + " of one of them");

  static final Unique PLACES = new Unique(PORT, Long::toString);

  static final LoadBalancerSchema INSTANCE = new LoadBalancerSchema();

  private LoadBalancerSchema() {
    super(LoadBalancer.class, FIELDS, Referrers.FOLLOW_FIELDS, Keys.OWN, Loss.byDeletion());
  }

  /** A member that drains may leave, but not stay and stop draining. */
  @Override
  boolean givesNothingBeside(Field<?> field, LoadBalancer old, LoadBalancer now) {
    return field.equals(DRAINING_MEMBERS)
        && Collections.disjoint(
            keys(old, Member::draining), keys(now, member -> !member.draining()));
  }

  @Override
  public LoadBalancer build(Written it) {
    List<Listener> listeners =
        it.fields().getOr(LISTENERS, List.of()).stream()
            .map(LoadBalancerSchema::listener)
            .distinct()
            .toList();
    Fields given = it.fields().get(HEALTH_CHECK);
    HealthCheck check = given == null ? null : healthCheck(given, it, listeners);
    var ports = new BalancedPorts(it);
    return new LoadBalancer(
        it.tenant(),
        it.key(),
        it.name(),
        it.revision(),
        ports.address(),
        ports.holder.securityGroups(),
        ports.holder.enabled(),
        listeners,
        ports.members(check),
        check);
  }

  /** A patch to TCP need not clear the path that there was. */
  private static HealthCheck healthCheck(Fields given, Written it, List<Listener> listeners) {
    String path = given.get(PATH);
    boolean http = given.getOr(METHOD, path == null ? Method.TCP : Method.HTTP) == Method.HTTP;
    HealthCheck old = it.before() instanceof LoadBalancer before ? before.check() : null;
    if (!http && path != null && (old == null || !old.path().equals(path))) {
      throw Refusal.invalid("needs a protocol of http").in(PATH).in(HEALTH_CHECK);
    }
    if (given.get(CHECK_PORT) == null
        && listeners.stream().noneMatch(each -> each.protocol().equals(Protocol.TCP))) {
      throw Refusal.invalid("is required, since no listener is for TCP")
          .in(CHECK_PORT)
          .in(HEALTH_CHECK);
    }
    return new HealthCheck(
        given.getOr(CHECK_PORT, HealthCheck.TARGET), http ? given.getOr(PATH, "/") : "");
  }

  private static Listener listener(Fields given) {
    int port = given.require(LISTENER_PORT);
    return new Listener(given.require(PROTOCOL), port, given.getOr(TARGET_PORT, port));
  }

  private static void checkListener(Fields given) {
    if (!listener(given).protocol().hasPorts()) {
      throw Refusal.invalid("must be tcp or udp").in(PROTOCOL);
    }
  }

  /** A reply shows only the target port, so that must tell which listener was called. */
  private static void checkListeners(List<Fields> given) {
    List<Listener> all = given.stream().map(LoadBalancerSchema::listener).toList();
    for (int i = 0; i < all.size(); i++) {
      Listener one = all.get(i);
      for (Listener other : all.subList(0, i)) {
        boolean samePort = one.port() == other.port();
        if (one.protocol().equals(other.protocol())
            && samePort != (one.targetPort() == other.targetPort())) {
          throw Refusal.invalid("an earlier listener for " + one.protocol() + " has the same")
              .in(samePort ? LISTENER_PORT : TARGET_PORT)
              .in("[" + i + "]");
        }
      }
    }
  }

  /** A member that leaves is no longer draining. */
  @Override
  public Fields edited(Fields written, Fields given) {
    Fields balancer = withMembersEdited(written);
    Set<String> members = Set.copyOf(balancer.getOr(MEMBERS, List.of()));
    requireAmong(members, given, DRAINING_MEMBERS);
    return balancer.with(
        DRAINING_MEMBERS,
        balancer.getOr(DRAINING_MEMBERS, List.of()).stream().filter(members::contains).toList());
  }

  private static void requireAmong(Set<String> members, Fields fields, Field<List<String>> field) {
    List<String> names = fields.getOr(field, List.of());
    for (int i = 0; i < names.size(); i++) {
      if (!members.contains(names.get(i))) {
        throw new Refusal(Problem.Code.NOT_FOUND, names.get(i) + " is not a member")
            .in("[" + i + "]")
            .in(field);
      }
    }
  }

  private static Fields withMembersEdited(Fields balancer) {
    if (balancer.get(ADD_MEMBERS) == null && balancer.get(REMOVE_MEMBERS) == null) {
      return balancer;
    }
    var members = new LinkedHashSet<>(balancer.getOr(MEMBERS, List.of()));
    requireAmong(members, balancer, REMOVE_MEMBERS);
    balancer.getOr(REMOVE_MEMBERS, List.of()).forEach(members::remove);
    members.addAll(balancer.getOr(ADD_MEMBERS, List.of()));
    if (members.size() > LoadBalancer.SLOTS) {
      throw new Refusal(
              Problem.Code.TOO_LARGE,
              "the balancer would have "
                  + members.size()
                  + " members, and the limit is "
                  + LoadBalancer.SLOTS)
          .in(ADD_MEMBERS);
    }
    return balancer
        .with(ADD_MEMBERS, null)
        .with(REMOVE_MEMBERS, null)
        .with(MEMBERS, List.copyOf(members));
  }

  @Override
  List<Claim> claims(LoadBalancer balancer, Resources others) {
    List<Claim> claims = BalancedPorts.places(balancer);
    for (Listener each : balancer.listeners()) {
      claims.add(NUMBERS.claim(balancer.address().port(), number(each.protocol(), each.port())));
      for (Member member : balancer.members()) {
        claims.add(TARGETS.claim(member.end().port(), number(each.protocol(), each.targetPort())));
      }
    }
    return claims;
  }

  private static int number(Protocol protocol, int port) {
    return protocol.number() << Short.SIZE | port;
  }

  private static String spell(long number) {
    return new Protocol((int) number >> Short.SIZE) + " port " + (number & 0xffff);
  }

  private static List<Integer> keys(LoadBalancer balancer, Predicate<Member> wanted) {
    List<Integer> keys = new ArrayList<>();
    for (Member member : balancer.members()) {
      if (wanted.test(member)) {
        keys.add(member.end().port());
      }
    }
    return keys;
  }
}
