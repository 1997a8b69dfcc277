package dev.tern.config;

import static java.util.stream.Collectors.joining;

import dev.tern.config.schema.Operation.Verb;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes that replace a few large resources of one kind again and again, so that the state never
 * grows. Each is a list of operations as a {@link Driver} takes them.
 *
 * @param rejoins whether the tenant also comes to its switches and leaves them in each round
 */
public record Churn(Kind kind, Verb verb, boolean rejoins) {
  private static final String LONG = "x".repeat(60);

  public static Stream<Churn> all() {
    return Stream.of(Kind.values())
        .flatMap(
            kind ->
                Stream.of(Verb.values())
                    .flatMap(
                        verb ->
                            Stream.of(new Churn(kind, verb, false), new Churn(kind, verb, true))));
  }

  /** The first change. Switches hv-0 and hv-1 are to listen at ports 6000 and 6001. */
  public List<String> setUp() {
    var ops = new ArrayList<>(each(2, i -> "put switch hv-" + i + " " + node(i)));
    ops.addAll(
        List.of(
            "put external_network out {cidr: '198.18.0.0/16', switches: ['hv-1']}",
            "put tenant t",
            "put network t/n",
            "put router t/r {"
                + (kind == Kind.FLOATING_IP && !rejoins ? "external_network: 'out'}" : "}"),
            "put subnet t/s {network: 'n', router: 'r', cidr: '10.0.0.0/16', cidr6: 'fd00::/64'}",
            "put port t/vip {subnet: 's'}"));
    ops.addAll(
        each(members(), i -> "put port t/m%d {subnet: 's', switch: %s}".formatted(i, home())));
    ops.addAll(each(count(), i -> "put " + target(i) + " " + fields(i, 0)));
    return ops;
  }

  /** The changes of one round. They are counted from 1. */
  public List<List<String>> round(int round) {
    var changes = new ArrayList<List<String>>();
    if (rejoins) {
      changes.add(List.of("patch port t/m0 {switch: 'hv-0'}"));
      changes.add(List.of("patch port t/m0 {switch: null}"));
    }
    if (verb == Verb.DELETE) {
      changes.add(each(count(), i -> "delete " + target(i)));
    }
    changes.add(
        each(
            count(),
            i ->
                verb == Verb.PATCH
                    ? "patch %s {labels: {round: '%d'}}".formatted(target(i), round)
                    : "put " + target(i) + " " + fields(i, round % 2)));
    return changes;
  }

  private int count() {
    return switch (kind) {
      case SECURITY_GROUP, ROUTER, LOAD_BALANCER, SWITCH -> 2;
      default -> 10;
    };
  }

  private int members() {
    return kind == Kind.LOAD_BALANCER ? 32 : 1;
  }

  private String home() {
    return rejoins ? "null" : "'hv-0'";
  }

  private String target(int i) {
    return kind + " " + (kind.inTenant() ? "t/" : "") + LONG + LONG + i;
  }

  private String fields(int i, int salt) {
    return switch (kind) {
      case SWITCH -> node(2 + i).replace("172.16", "172." + (16 + salt));
      case TENANT -> "{quota: {ports: %d}}".formatted(salt);
      case EXTERNAL_NETWORK -> "{cidr: '198.19.%d.0/24', switches: ['hv-%d']}".formatted(i, salt);
      case NETWORK -> "{mtu: %d}".formatted(1300 + salt);
      case ROUTER -> "{routes: %s}".formatted(routes(100, salt));
      case SUBNET ->
          "{network: 'n', router: 'r', cidr: '10.1.%d.0/24', cidr6: 'fd01:%1$d::/64', dns_domain: '%s.%2$s', dns_servers: %s, host_routes: %s}"
              .formatted(
                  i,
                  LONG,
                  each(5, n -> "'10.9.9." + (1 + n) + "'"),
                  routes(20, salt).replace("10.0.0.9", "10.1." + i + ".9"));
      case SECURITY_GROUP ->
          "{rules: %s}"
              .formatted(
                  each(
                      100,
                      n ->
                          "{direction: 'ingress', protocol: 'gre', remote_cidr: '2001:db8:%d%d::/48'}"
                              .formatted(1 + n, salt)));
      case PORT ->
          "{subnet: 's', switch: %s, hostname: '%s%d', instance_id: '%2$s', project_id: '%2$s', allowed_address_pairs: %s}"
              .formatted(
                  home(), LONG, i, each(10, n -> "{ip: '10.%d.%d.0/24'}".formatted(8 + salt, n)));
      case FLOATING_IP ->
          "{external_network: 'out', port: %s, description: '%d'}"
              .formatted(i == salt && !rejoins ? "'m0'" : null, salt);
      case LOAD_BALANCER ->
          "{port: 'vip', members: %s, listeners: [{protocol: 'tcp', port: %d}], health_check: {path: '/%s'}}"
              .formatted(each(members(), n -> "'m" + n + "'"), 80 + 2 * i + salt, LONG);
    };
  }

  private static String routes(int count, int salt) {
    return IntStream.range(0, count)
        .mapToObj(n -> "{destination: '10.%d.%d.0/24', nexthop: '10.0.0.9'}".formatted(8 + salt, n))
        .collect(joining(",", "[", "]"));
  }

  private static String node(int i) {
    return "{address: 'tcp:127.0.0.1:%d', datapath_id: '%016x', tunnel_ip: '172.16.0.%2$d'}"
        .formatted(6000 + i, i + 1);
  }

  private static List<String> each(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).toList();
  }
}
