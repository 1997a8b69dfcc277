package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.state.Image;
import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drives a machine with operations written as {@code put port acme/web-1 {subnet: 'web'}}, or as
 * JSON.
 */
public final class Driver {
  private static final JsonMapper RELAXED =
      JsonMapper.builder()
          .enable(
              JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_PROPERTY_NAMES)
          .build();

  public final ConfigMachine machine = new ConfigMachine();
  public long now;
  public Group lastGroup;

  public Driver() {
    this(1);
  }

  Driver(long cluster) {
    machine.found(cluster);
  }

  private Driver(Consumer<ConfigMachine> start) {
    start.accept(machine);
  }

  /** An empty cluster whose feature level has not risen. */
  public static Driver ofRelease020() {
    return new Driver(machine -> machine.takeId(1));
  }

  public static Driver atLevel(int level) {
    return new Driver(
        machine -> {
          machine.takeId(1);
          machine.begin(level);
        });
  }

  /**
   * Both tenants also have a router to the external network public, through hv-1, and a port vm.
   */
  public Driver addWayOut() {
    accept("put external_network public {cidr: '203.0.113.0/24', switches: ['hv-1']}");
    for (String tenant : List.of("acme", "bolt")) {
      accept(
          "put router " + tenant + "/edge {external_network: 'public'}",
          "patch subnet " + tenant + "/web {router: 'edge'}",
          "put port " + tenant + "/vm {subnet: 'web', switch: 'hv-2'}");
    }
    return this;
  }

  public static Driver withWayOut() {
    return withTenants().addWayOut();
  }

  public static Driver withTenants() {
    return new Driver().addTenants();
  }

  /** Two switches, and tenants acme and bolt with subnet web on network net. */
  public Driver addTenants() {
    accept(
        "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}",
        "put switch hv-2 {address: 'tcp:h:2', datapath_id: '0000000000000002', tunnel_ip: '172.16.0.2'}");
    for (String tenant : List.of("acme", "bolt")) {
      accept(
          "put tenant " + tenant,
          "put network " + tenant + "/net",
          "put subnet " + tenant + "/web {network: 'net', cidr: '10.0.0.0/24'}");
    }
    return this;
  }

  public static byte[] body(String... lines) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode ops = body.putArray("ops");
    for (String line : lines) {
      ops.add(line.startsWith("{") ? RELAXED.readTree(line) : op(line.split(" ", 4)));
    }
    return Json.MAPPER.writeValueAsBytes(body);
  }

  private static ObjectNode op(String[] words) {
    String[] path = words[2].split("/", -1);
    ObjectNode op = (ObjectNode) RELAXED.readTree(words.length > 3 ? words[3] : "{}");
    op.put("op", words[0]).put("kind", words[1]).put("name", path[path.length - 1]);
    return path.length > 1 ? op.put("tenant", path[0]) : op;
  }

  public Result apply(Command command) {
    ConfigMachine.Applied applied = machine.apply(now, List.of(command.encode()));
    lastGroup = applied.group();
    return applied.results().getFirst();
  }

  public Result submit(Caller caller, Change change) {
    return apply(new Command.Submit(caller, change));
  }

  public Result send(Caller caller, String key, String... ops) {
    try {
      var submit = new Command.Submit(caller, new Change(OperationParser.change(body(ops)), key));
      return explained(submit, apply(submit));
    } catch (Refusal refusal) {
      return new Result.Refused(refusal.problem());
    }
  }

  /** What the API makes of a refusal for a missing name. */
  private Result explained(Command.Submit submit, Result result) {
    if (!(result instanceof Result.Refused(Problem problem)) || problem.missing() == null) {
      return result;
    }
    Access access = machine.accessOf(submit.caller());
    return apply(
        new Command.Refuse(catalog().explain(access, problem, submit.change().ops()), submit));
  }

  public Catalog catalog() {
    return machine.catalog();
  }

  List<View> list(Caller caller, Kind kind, String tenant, String after) {
    Catalog catalog = catalog();
    Access access = machine.accessOf(caller);
    List<View> views = new ArrayList<>();
    catalog
        .list(access, kind, tenant, after)
        .forEachRemaining(item -> views.add(catalog.view(access, item)));
    return views;
  }

  public DryRun dryRun(Caller caller, List<Operation> ops) {
    return machine.dryRun(caller, ops, null);
  }

  public Result.Accepted accept(String... ops) {
    return accepted(send(Caller.OPERATOR, null, ops));
  }

  /** The status and detail of the refusal. */
  public String refuse(String... ops) {
    return refused(send(Caller.OPERATOR, null, ops));
  }

  public static Result.Accepted accepted(Result result) {
    assertThat(result).isInstanceOf(Result.Accepted.class);
    return (Result.Accepted) result;
  }

  public static String refused(Result result) {
    assertThat(result).isInstanceOf(Result.Refused.class);
    Problem problem = ((Result.Refused) result).problem();
    return problem.status() + " " + problem.detail();
  }

  /** Reads a resource named as in {@code port acme/web-1}. */
  public JsonNode get(String resource) {
    ResourceName name = OperationParser.change(body("delete " + resource)).getFirst().target();
    return Json.MAPPER.readTree(machine.get(Caller.OPERATOR, name).toJson());
  }

  public Resource saved(String resource) {
    return machine.resource(
        Caller.OPERATOR, OperationParser.change(body("delete " + resource)).getFirst().target());
  }

  public String field(String resource, String field) {
    return get(resource).path(field).asString("");
  }

  public void settle(Integer... lagging) {
    apply(new Command.Settle(machine.position().group(), List.of(lagging)));
  }

  /** Starts a new cluster from this one's state, as a leader does with a backup. */
  public void restore() {
    HistoryOpening opening = machine.openHistory(true, 1_800_000_000_000L, 0, new Random(1));
    machine.takeId(machine.position().cluster() + 1);
    var _ = machine.begin(opening.level());
    assertThat(machine.startHistory(opening.timeMillis(), true)).isTrue();
  }

  public int key(String resource) {
    return saved(resource).key();
  }

  public byte[] image() {
    return bytes(machine.capture());
  }

  public void reload() {
    load(machine, image());
  }

  /** Another member, which has loaded this one's snapshot. */
  public Driver copy() {
    return new Driver(other -> load(other, image()));
  }

  private static void load(ConfigMachine machine, byte[] image) {
    try {
      machine.load(new ByteArrayInputStream(image));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static byte[] bytes(Image image) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      image.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
