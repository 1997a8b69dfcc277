package dev.tern.agent.services;

import dev.tern.universal.ServedPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What {@code tern-attach} leaves among the bridge's {@code external_ids}. What is not set is
 * empty.
 *
 * @param metadata the compute service's URL
 * @param secret the name of a file
 * @param resolvers each an IP with an optional port, joined by commas
 */
record ServiceSettings(String metadata, String secret, String resolvers) {
  private static final String METADATA = "tern-metadata";
  private static final String SECRET = "tern-metadata-secret";
  private static final String RESOLVERS = "tern-resolvers";

  static ServiceSettings in(Map<String, String> ids) {
    return new ServiceSettings(
        ids.getOrDefault(METADATA, ""),
        ids.getOrDefault(SECRET, ""),
        ids.getOrDefault(RESOLVERS, ""));
  }

  Map<String, String> ids() {
    return Map.of(METADATA, metadata, SECRET, secret, RESOLVERS, resolvers);
  }

  List<InetSocketAddress> resolverAddresses() {
    return Stream.of(resolvers.split(","))
        .filter(each -> !each.isEmpty())
        .map(each -> URI.create("//" + each))
        .map(
            place ->
                new InetSocketAddress(
                    InetAddress.ofLiteral(place.getHost()),
                    place.getPort() < 0 ? ServedPort.DNS : place.getPort()))
        .toList();
  }
}
