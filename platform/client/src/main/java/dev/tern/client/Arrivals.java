package dev.tern.client;

import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Collects bodies, and knows when a part of a successful one last arrived. */
final class Arrivals implements BodyHandler<byte[]> {
  private volatile OptionalLong lastNanos = OptionalLong.empty();

  OptionalLong lastNanos() {
    return lastNanos;
  }

  @Override
  public BodySubscriber<byte[]> apply(ResponseInfo head) {
    BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
    return head.statusCode() == 200 ? new Noting(bytes) : bytes;
  }

  private final class Noting implements BodySubscriber<byte[]> {
    private final BodySubscriber<byte[]> bytes;

    Noting(BodySubscriber<byte[]> bytes) {
      this.bytes = bytes;
    }

    @Override
    public void onNext(List<ByteBuffer> part) {
      lastNanos = OptionalLong.of(System.nanoTime());
      bytes.onNext(part);
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return bytes.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      bytes.onSubscribe(subscription);
    }

    @Override
    public void onError(Throwable failure) {
      bytes.onError(failure);
    }

    @Override
    public void onComplete() {
      bytes.onComplete();
    }
  }
}
