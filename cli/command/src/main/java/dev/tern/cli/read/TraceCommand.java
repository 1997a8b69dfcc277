package dev.tern.cli.read;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.KindName;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.cli.common.TenantOption;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import dev.tern.pipeline.trace.Trace;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "trace",
    description = "Follow a packet through the rules, and show what decides its fate.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tern trace acme/web-1 db-1 --tcp 5432",
      "  tern trace acme/web-1 --from 198.51.100.7 --tcp 22    (from outside)",
      "  tern trace acme/web-1 10.0.0.1 --rules    (a ping, with each OpenFlow rule)"
    })
public final class TraceCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "[TENANT/]PORT",
      description = "The port that sends, or with --from receives.")
  String from = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TO",
      description = "An address, or a port of the same tenant.")
  String to = "";

  @Option(names = "--rules", description = "Show every table and rule on the way (operators).")
  boolean rules;

  @Mixin TenantOption tenant = new TenantOption();
  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private final Map<String, String> query = new LinkedHashMap<>();

  @Option(
      names = "--from",
      paramLabel = "IP",
      description =
          "Start at this address outside, and go to the port's floating IP or IPv6 address.")
  void outside(String ip) {
    query.put("from", ip);
  }

  @Option(
      names = {"-6", "--ipv6"},
      description = "Use the ports' IPv6 addresses.")
  void ipv6(boolean unused) {
    query.put("family", "ipv6");
  }

  @Option(names = "--tcp", paramLabel = "N", description = "Open a TCP connection to this port.")
  void tcp(String port) {
    send("tcp", port);
  }

  @Option(names = "--udp", paramLabel = "N", description = "Send UDP to this port.")
  void udp(String port) {
    send("udp", port);
  }

  @Option(names = "--icmp", description = "Send a ping (the default).")
  void icmp(boolean unused) {
    send("icmp", null);
  }

  @Option(names = "--arp", description = "Send an ARP request, or a neighbour solicitation.")
  void arp(boolean unused) {
    send("arp", null);
  }

  @Option(
      names = "--protocol",
      paramLabel = "P",
      description = "Send another IP protocol, by name or number.")
  void protocol(String protocol) {
    send(protocol, null);
  }

  @Option(names = "--src-port", paramLabel = "N", description = "The TCP or UDP source port.")
  void sourcePort(String port) {
    query.put("src_port", port);
  }

  @Option(names = "--src-ip", paramLabel = "IP", description = "Default: the port's own.")
  void sourceIp(String ip) {
    query.put("src_ip", ip);
  }

  @Option(names = "--src-mac", paramLabel = "MAC", description = "Default: the port's own.")
  void sourceMac(String mac) {
    query.put("src_mac", mac);
  }

  @Option(names = "--dst-mac", paramLabel = "MAC", description = "Default: what ARP answers.")
  void destinationMac(String mac) {
    query.put("dst_mac", mac);
  }

  @Option(names = "--ttl", paramLabel = "N", description = "Default: 64.")
  void ttl(String ttl) {
    query.put("ttl", ttl);
  }

  private void send(String protocol, @Nullable String port) {
    query.merge("protocol", protocol, (one, other) -> one + "," + other);
    if (port != null) {
      query.put("dst_port", port);
    }
  }

  @Override
  public void run() {
    if (query.getOrDefault("protocol", "").contains(",")) {
      throw new IllegalArgumentException(
          "give only one of --tcp, --udp, --icmp, --arp and --protocol");
    }
    if (to.isEmpty() != query.containsKey("from")) {
      throw new IllegalArgumentException("give either TO, or --from for a packet from outside");
    }
    try (TernClient api = client.connect()) {
      ResourceName port = new ResourceFinder(api).resolve(Kind.PORT, from, tenant.name);
      String ownTenant = port.tenant() + "/";
      if (!to.isEmpty()) {
        query.put("to", to.startsWith(ownTenant) ? to.substring(ownTenant.length()) : to);
      }
      JsonNode answer =
          api.get(
              KindName.path(Kind.PORT, port.tenant(), port.name())
                  + query.entrySet().stream()
                      .map(each -> each.getKey() + "=" + TernClient.escape(each.getValue()))
                      .collect(Collectors.joining("&", "/trace?", "")));
      output.print(
          answer, out -> print(Json.MAPPER.treeToValue(answer.get("trace"), Trace.class), out));
      if (!answer.path("installed").asBoolean()) {
        output.err().println("Not every switch has confirmed these rules yet; see 'tern status'.");
      }
    }
  }

  private void print(Trace trace, PrintWriter out) {
    for (Trace.Step step : trace.steps()) {
      if (rules && step.table() != null) {
        String rule = step.rule() == null ? "(no rule matches)" : step.rule();
        out.printf("      %s %-10s %s%n", step.host(), step.table(), rule);
      }
      if (step.text() != null && !trace.reason().startsWith(step.text())) {
        out.println("  " + (step.host() == null ? "" : step.host() + ": ") + step.text());
      }
    }
    out.println(trace.verdict() + ": " + trace.reason());
    if (trace.reply() != null) {
      out.println();
      out.println("Its reply:");
      print(trace.reply(), out);
    }
  }
}
