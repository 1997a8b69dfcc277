package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.Parallel;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.ResourceTables;
import dev.tern.cli.common.TenantOption;
import dev.tern.cli.common.TextTable;
import dev.tern.cli.common.TypedTime;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "audit",
    description = {
      "Show who changed what and when, oldest first.",
      "Each input controller keeps a trail of its own, and this merges them."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern audit port shop/web-1 --since 2d",
      "  tern audit --caller operator:alice --since 2027-01-30 --until 2027-01-31"
    })
public final class AuditCommand implements Runnable {
  private static final Comparator<JsonNode> ORDER =
      Comparator.<JsonNode>comparingLong(item -> item.path("group").asLong())
          .thenComparingInt(item -> item.path("index").asInt());

  private record Gap(Instant from, Instant until) {}

  private record Trail(List<JsonNode> items, List<Gap> gaps) {}

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "KIND",
      completionCandidates = KindName.class,
      description = "${COMPLETION-CANDIDATES}.")
  @Nullable String kindName;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "[TENANT/]NAME",
      description = "The resource.")
  @Nullable String name;

  @Option(
      names = "--caller",
      paramLabel = "WHO",
      description = "Such as operator:alice, compute:nova or tenant:shop.")
  @Nullable String caller;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "A time ago such as 90m or 2d, a date, or a date and time such as 2027-01-31T09:00.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "The same.")
  @Nullable String until;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after this many changes (default: 1000).")
  int limit = 1000;

  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be 1 or more");
    }
    String path = path();
    ApiAccess access = client.access();
    List<UnavailableException> failures = new CopyOnWriteArrayList<>();
    List<Trail> trails =
        Parallel.map(
                IntStream.range(0, access.api().size()).boxed().toList(),
                index -> {
                  try (var api = new TernClient(access.only(index), Duration.ofSeconds(5))) {
                    return Optional.of(read(api, path));
                  } catch (UnavailableException e) {
                    failures.add(e);
                    return Optional.<Trail>empty();
                  }
                })
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (trails.isEmpty()) {
      throw failures.getFirst();
    }
    var merged = new TreeSet<>(ORDER);
    trails.forEach(trail -> merged.addAll(trail.items));
    List<JsonNode> items = merged.stream().limit(limit).toList();
    List<Gap> gaps =
        joined(trails.stream().map(Trail::gaps).reduce(AuditCommand::common).orElseThrow());
    output.print(
        Map.of("items", items, "gaps", gaps, "more", merged.size() > limit),
        out -> print(out, items));
    for (Gap gap : gaps) {
      output.warn(
          "no controller that answered has a whole trail "
              + (gap.from.equals(Instant.EPOCH) ? "before " : "from " + gap.from + " to ")
              + gap.until);
    }
    if (merged.size() > limit) {
      output.warn("there are later changes; raise --limit, or give --since");
    }
  }

  private String path() {
    Map<String, @Nullable String> query = new TreeMap<>();
    Kind kind = kindName == null ? null : KindName.parse(kindName);
    int slash = name == null ? -1 : name.indexOf('/');
    query.put("kind", kind == null ? null : kind.toString());
    query.put(
        "tenant",
        name != null && slash >= 0
            ? name.substring(0, slash)
            : kind == null || kind.inTenant() ? tenant.name : null);
    query.put("name", name == null ? null : name.substring(slash + 1));
    query.put("caller", caller);
    query.put("since", since == null ? null : TypedTime.parse("--since", since).toString());
    query.put("until", until == null ? null : TypedTime.parse("--until", until).toString());
    var path = new StringBuilder("/v1/audit?limit=").append(limit + 1L);
    query.forEach(
        (key, value) ->
            path.append(value == null ? "" : "&" + key + "=" + TernClient.escape(value)));
    return path.toString();
  }

  private Trail read(TernClient api, String path) {
    var trail = new Trail(new ArrayList<>(), new ArrayList<>());
    for (String after = ""; after != null && trail.items.size() <= limit; ) {
      JsonNode page = api.get(path + after);
      page.path("items").forEach(trail.items::add);
      page.path("gaps").forEach(gap -> trail.gaps.add(Json.MAPPER.treeToValue(gap, Gap.class)));
      after = page.has("next") ? "&after=" + page.get("next").asString() : null;
    }
    return trail;
  }

  private static List<Gap> common(List<Gap> some, List<Gap> others) {
    return some.stream()
        .flatMap(
            one ->
                others.stream()
                    .map(
                        other ->
                            new Gap(
                                Collections.max(List.of(one.from, other.from)),
                                Collections.min(List.of(one.until, other.until)))))
        .filter(gap -> !gap.from.isAfter(gap.until))
        .distinct()
        .toList();
  }

  /** In order, with those that meet as one. */
  private static List<Gap> joined(List<Gap> gaps) {
    List<Gap> joined = new ArrayList<>();
    for (Gap gap : gaps.stream().sorted(Comparator.comparing(Gap::from)).toList()) {
      Gap last =
          joined.isEmpty() || gap.from.isAfter(joined.getLast().until) ? gap : joined.removeLast();
      joined.add(new Gap(last.from, Collections.max(List.of(last.until, gap.until))));
    }
    return joined;
  }

  private static void print(PrintWriter out, List<JsonNode> items) {
    var table = new TextTable("TIME", "CALLER", "GROUP", "OP", "RESOURCE", "FIELDS");
    for (JsonNode item : items) {
      JsonNode token = item.path("token");
      if (token.isObject()) {
        table.row(
            item.path("time").asString(),
            item.path("caller").asString(),
            item.path("group"),
            token.path("op").asString(),
            "token " + token.path("id").asString(),
            "holder=" + token.path("holder").asString());
      }
      for (String list : List.of("ops", "also")) {
        for (JsonNode op : item.path(list)) {
          table.row(
              item.path("time").asString(),
              item.path("caller").asString(),
              item.path("group"),
              (list.equals("also") ? "also " : "") + op.path("op").asString(),
              ResourceFinder.nameOf(op),
              fields(op));
        }
      }
    }
    table.print(out);
  }

  private static String fields(JsonNode op) {
    return op.propertyStream()
        .filter(
            field ->
                !List.of("op", "kind", "tenant", "name", "revision", "if_revision")
                    .contains(field.getKey()))
        .map(field -> field.getKey() + "=" + ResourceTables.cell(field.getKey(), field.getValue()))
        .collect(Collectors.joining(" "));
  }
}
