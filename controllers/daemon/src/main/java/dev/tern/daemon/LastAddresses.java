package dev.tern.daemon;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Looks names up in the background, and gives a name's last addresses if the name server is slow.
 * Java's own cache keeps them too, but has one caller wait for each new answer, however long.
 */
public final class LastAddresses implements InetAddressResolver {
  /** Java finds it as a service. */
  public static final class Provider extends InetAddressResolverProvider {
    @Override
    public InetAddressResolver get(Configuration configuration) {
      return new LastAddresses(configuration.builtinResolver());
    }

    @Override
    public String name() {
      return "tern";
    }
  }

  /** Well under the patience of a probe. */
  private static final long PATIENCE_MILLIS = 100;

  private final InetAddressResolver system;
  private final Map<String, List<InetAddress>> last = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> underWay =
      new ConcurrentHashMap<>();

  LastAddresses(InetAddressResolver system) {
    this.system = system;
  }

  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
      throws UnknownHostException {
    List<InetAddress> known = last.get(host);
    if (known == null) {
      return find(host, policy).stream();
    }
    return underWay.computeIfAbsent(host, _ -> refresh(host, policy, known)).join().stream();
  }

  /** It stays under way until the name server is done, so only its first callers wait. */
  private CompletableFuture<List<InetAddress>> refresh(
      String host, LookupPolicy policy, List<InetAddress> known) {
    var answer = new CompletableFuture<List<InetAddress>>();
    Thread.ofPlatform()
        .name("names")
        .daemon()
        .start(
            () -> {
              List<InetAddress> found = known;
              try {
                found = find(host, policy);
              } catch (UnknownHostException _) {
                // The name server is away, or has forgotten a machine that may still run.
              } finally {
                underWay.remove(host);
                answer.complete(found);
              }
            });
    return answer.completeOnTimeout(known, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private List<InetAddress> find(String host, LookupPolicy policy) throws UnknownHostException {
    List<InetAddress> found = system.lookupByName(host, policy).toList();
    last.put(host, found);
    return found;
  }

  @Override
  public String lookupByAddress(byte[] address) throws UnknownHostException {
    return system.lookupByAddress(address);
  }
}
