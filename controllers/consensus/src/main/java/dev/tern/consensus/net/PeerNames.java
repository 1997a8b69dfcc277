package dev.tern.consensus.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;

/**
 * JRaft knows a member by a host and port. It is given the member's name instead, so that the log
 * holds no addresses and a member can move.
 */
public final class PeerNames {
  private PeerNames() {}

  public static PeerId id(String name) {
    return new PeerId(URLEncoder.encode(name, UTF_8), 1);
  }

  public static String name(Endpoint endpoint) {
    return URLDecoder.decode(endpoint.getIp(), UTF_8);
  }

  public static Configuration configuration(Collection<String> names) {
    return new Configuration(names.stream().map(PeerNames::id).toList());
  }

  public static List<String> names(Configuration configuration) {
    return configuration.getPeers().stream().map(id -> name(id.getEndpoint())).sorted().toList();
  }
}
