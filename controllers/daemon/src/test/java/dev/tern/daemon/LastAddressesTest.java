package dev.tern.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LastAddressesTest {
  private final AtomicInteger questions = new AtomicInteger();
  private volatile CompletableFuture<String> answer =
      CompletableFuture.completedFuture("192.0.2.1");
  private final LastAddresses names =
      new LastAddresses(
          new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
              questions.incrementAndGet();
              return Stream.of(InetAddress.ofLiteral(answer.join()));
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
              throw new UnknownHostException();
            }
          });

  private String find() throws UnknownHostException {
    var found = names.lookupByName("host", LookupPolicy.of(LookupPolicy.IPV4));
    return found.findFirst().orElseThrow().getHostAddress();
  }

  @Test
  void aSilentNameServerHoldsUpNobodyAndALaterMoveIsFollowed() throws UnknownHostException {
    assertThat(find()).isEqualTo("192.0.2.1");
    answer = new CompletableFuture<>();
    for (int i = 0; i < 20; i++) {
      assertThat(find()).isEqualTo("192.0.2.1");
    }
    assertThat(questions).hasValueLessThanOrEqualTo(2);
    answer.complete("192.0.2.2");
    while (!find().equals("192.0.2.2")) {
      Thread.onSpinWait();
    }
  }
}
