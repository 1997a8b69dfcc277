package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TextTable;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "quota",
    description = {
      "Show what a tenant uses and may use, or set its quotas.",
      "A quota below today's use deletes nothing; it only stops growth."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern quota shop",
      "  tern quota shop ports=500 networks=10",
      "  tern quota shop ports=none"
    })
public final class QuotaCommand implements Runnable {
  /** One kind's line. The limit is the cluster's own, which holds whatever the quota is. */
  record Use(int used, @Nullable Integer quota, int limit) {}

  @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant.")
  String tenant = "";

  @Parameters(
      index = "1..*",
      paramLabel = "KIND=COUNT",
      description = "New quotas; 'none' removes one. Operators only.")
  Map<String, String> quotas = Map.of();

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    ResourceName name = ResourceName.ofTenant(tenant);
    ObjectNode patch = ResourceFinder.op("patch", name);
    ObjectNode wanted = patch.putObject("quota");
    quotas.forEach((kind, count) -> wanted.put(member(KindName.parse(kind)), count(count)));
    try (TernClient api = client.connect()) {
      ResourceFinder catalog = new ResourceFinder(api);
      JsonNode saved =
          (quotas.isEmpty()
                  ? catalog.get(name)
                  : api.change(List.of(patch)).path("resources").path(0))
              .path("quota");
      Map<String, Use> uses = new LinkedHashMap<>();
      for (Kind kind : Arrays.stream(Kind.values()).filter(Kind::inTenant).toList()) {
        JsonNode quota = saved.get(member(kind));
        uses.put(
            member(kind),
            new Use(
                catalog.list(kind, tenant).size(),
                quota == null ? null : quota.asInt(),
                kind.limit(FeatureLevel.TOP)));
      }
      output.print(
          uses,
          out -> {
            TextTable table = new TextTable("KIND", "USED", "QUOTA", "LIMIT");
            uses.forEach(
                (kind, use) ->
                    table.row(kind, use.used, use.quota == null ? "none" : use.quota, use.limit));
            table.print(out);
          });
    }
  }

  private static String member(Kind kind) {
    if (!kind.inTenant()) {
      throw new IllegalArgumentException("there is no quota of " + kind.collection());
    }
    return kind.plural();
  }

  private static @Nullable Integer count(String text) {
    if (text.equalsIgnoreCase("none")) {
      return null;
    }
    if (!text.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException("'" + text + "' is not a count or 'none'");
    }
    return Integer.valueOf(text);
  }
}
